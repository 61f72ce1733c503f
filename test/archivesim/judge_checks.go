package archivesim

// This file has the checks. They go by the objects, the copies and what is said to stores, viewers and operators.

import (
	"slices"
	"time"

	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/worker"
	"lockstep/internal/control/catalog"
)

// checkDeletion is called before an object is deleted.
func (j *judge) checkDeletion(p *packager, c *channel, n int) {
	r := p.region
	wanted, owed, _ := j.wanted(j.log.newest(), r, c)
	j.require(!j.promised[r.n][c.n].has(n), "%s deleted span %d of channel %d early", p.name, n, c.n)
	j.require(!p.keptSinceSync[c.n].has(n), "%s deleted span %d of channel %d, which a rule has kept since it last asked the log", p.name, n, c.n)
	j.require(!owed.has(n), "%s deleted span %d of channel %d, which the catalog says that it owes", p.name, n, c.n)
	j.require(!j.log.revisions[p.synced].state.Suspended, "%s deleted span %d while deleting was suspended", p.name, n)
	j.require(claimed(j.log.state(), r, p.archive) || len(j.log.state().Regions[r.name].Archives) > 7,
		"%s deleted span %d from an archive that the catalog does not know as its region's", p.name, n)
	for _, other := range j.present() {
		kept := other != r && j.promised[other.n][c.n].has(n) && r.mounted.channels[c.n].whole().has(n)
		hadIt := other.mounted.channels[c.n].index.has(n) || j.destroyed[other.n][c.n].has(n)
		j.require(!kept || hadIt, "%s deleted span %d of channel %d, which %s keeps longer and has never had", p.name, n, c.n, other.name)
	}
	j.deletedAt[r.n][c.n][n] = j.log.newest()
	if wanted.has(n) {
		j.note("a deletion lands after a rule that would have kept it")
		j.destroyed[r.n][c.n] |= one(n)
		j.unseen[r.n][c.n] |= one(n)
	}
}

// revisionOf returns the first revision of the log with some terms.
func (j *judge) revisionOf(terms catalog.Terms) int {
	n, _ := slices.BinarySearchFunc(j.log.revisions, terms, func(r *revision, t catalog.Terms) int {
		if r.state.Mark < t.Mark || r.state.Serial < t.Serial {
			return -1
		}
		return 1
	})
	return n
}

// hasOrHad reports whether a region has a span, or lost it in a way that was not known at a revision.
func (j *judge) hasOrHad(r *region, c *channel, n, revision int) bool {
	return r.mounted.channels[c.n].whole().has(n) || j.deletedAt[r.n][c.n][n] >= revision
}

// checkReport is called when a report leaves a packager that has just found its archive to be the same.
func (j *judge) checkReport(r *region, c *channel, report reconcile.Report) {
	doubtful := c.spans(report.Held) &^ r.mounted.channels[c.n].whole() &^ j.unseen[r.n][c.n]
	if doubtful == 0 {
		return
	}
	revision := j.revisionOf(report.Terms)
	wanted, _, _ := j.wanted(revision, r, c)
	for n := range (doubtful & wanted).all {
		j.require(j.hasOrHad(r, c, n, revision), "%s reported span %d of channel %d, which it lacks", r.name, n, c.n)
	}
}

// checkFreeing is called before a store frees a copy. The two regions that keep the span longest, up to a day, by the
// newest terms that the store has heard, must each have an archive to stand for them.
func (j *judge) checkFreeing(s *store, c *channel, n int) {
	revision := 0
	for _, report := range s.reports[c.n] {
		revision = max(revision, j.revisionOf(catalog.Terms{Mark: catalog.Time(report.Terms.Mark), Serial: report.Terms.Serial}))
	}
	var asked, held []time.Duration
	for _, r := range j.regions {
		wanted, _, duty := j.wanted(revision, r, c)
		if !wanted.has(n) {
			continue
		}
		asked = append(asked, -min(duty.Keeps, day)) // so that the longest sorts first
		if j.hasOrHad(r, c, n, revision) || j.destroyed[r.n][c.n].has(n) {
			held = append(held, -min(duty.Keeps, day))
		}
	}
	slices.Sort(asked)
	slices.Sort(held)
	needed := min(len(asked), 2)
	j.require(revision > 0 && len(held) >= needed && slices.Equal(asked[:needed], held[:needed]),
		"a store freed span %d of channel %d, which is wanted for %v and archived for %v", n, c.n, asked, held)
}

// checkCatchUp is called after a region has come to owe more. It must have had whatever of that another region could give.
func (j *judge) checkCatchUp(command catalog.CatchUp) {
	r := j.regions[slices.IndexFunc(j.regions, func(r *region) bool { return r.name == command.Region })]
	for _, c := range j.channels {
		_, before, _ := j.wanted(j.log.newest()-1, r, c)
		_, after, _ := j.wanted(j.log.newest(), r, c)
		var elsewhere, damaged spans
		for _, other := range j.present() {
			elsewhere, damaged = elsewhere|other.mounted.channels[c.n].whole(), damaged|j.destroyed[other.n][c.n]
		}
		lacking := after &^ before & elsewhere &^ damaged &^ r.mounted.channels[c.n].whole()
		for _, p := range r.packagers {
			knew := p.knewDecided(c, command.Serial)
			for n := range lacking.all {
				if slotOf(n+1) > knew || j.writtenAt[c.n][n] >= knew { // it may have been on its way
					lacking &^= one(n)
				}
			}
		}
		j.require(lacking == 0, "%s has caught up without spans %v of channel %d", r.name, lacking, c.n)
	}
}

// checkAnswers sees that nothing which a region has promised is said to have expired, or left out of playlists.
func (j *judge) checkAnswers() {
	for _, c := range j.channels {
		var promised spans
		for _, r := range j.regions {
			promised |= j.promised[r.n][c.n]
		}
		terms := j.log.terms(j.log.newest(), c)
		oldest := promised &^ (promised << 1) // of each run
		for n := range oldest.all {
			answer := reconcile.Explain(c.Grid, terms, max(slotOf(n), c.Channel.First))
			j.require(answer != reconcile.Expired, "span %d of channel %d is promised, and its loss would pass for expiry", n, c.n)
		}
		hidden := promised &^ c.spans(reconcile.Offered(c.Grid, terms).Intersect(reconcile.Unexpired(c.Grid, terms)))
		j.require(hidden == 0, "spans %v of channel %d are promised, and not offered", hidden, c.n)
	}
}

// checkAlarm sees that no loss is reported of a span to which nothing has been done.
func (j *judge) checkAlarm(p *packager, c *channel, status worker.Status) {
	if len(status.Lost) > 0 {
		j.note("a loss is reported")
		unharmed := c.spans(status.Lost) &^ j.harmed[p.region.n][c.n]
		j.require(unharmed == 0 || status.MayHaveExpired, "%s says that spans %v of channel %d are lost, with no fault", p.name, unharmed, c.n)
	}
}

// checkSettled is called long after the last fault. keptLately is what was kept two spans ago.
func (j *judge) checkSettled(keptLately [maxRegions][maxChannels]spans) {
	if j.violation != nil {
		return
	}
	for _, c := range j.channels {
		old := j.decided(c) & between(0, j.span()-1)
		j.require(j.stored(c)&old == 0, "the stores still have spans %v of channel %d", j.stored(c)&old, c.n)
		var anywhere spans
		for _, r := range j.present() {
			anywhere |= r.mounted.channels[c.n].whole()
		}
		for _, r := range j.present() {
			j.checkArchive(r, c, old, anywhere, keptLately[r.n][c.n])
		}
	}
}

func (j *judge) checkArchive(r *region, c *channel, old, anywhere, keptLately spans) {
	o, record := r.mounted.channels[c.n], j.log.state().Regions[r.name]
	surplus, uncopied := o.present()&^keptLately, old&j.kept[r.n][c.n]&anywhere&^o.whole()
	j.require(surplus == 0, "%s still has spans %v of channel %d, which nothing keeps", r.name, surplus, c.n)
	j.require(uncopied == 0, "%s has not copied spans %v of channel %d", r.name, uncopied, c.n)
	j.require(o.banned&c.takenDown == 0, "%s still has the bytes of spans %v of channel %d", r.name, o.banned&c.takenDown, c.n)
	j.require(record.CaughtUp >= record.Behind, "%s has not caught up", r.name)

	lost := old & j.promised[r.n][c.n] &^ o.whole()
	unharmed := lost &^ j.harmed[r.n][c.n]
	j.require(unharmed == 0, "%s lacks spans %v of channel %d, with no fault", r.name, unharmed, c.n)
	_, owed, _ := j.wanted(j.log.newest(), r, c)
	unowed := old & j.kept[r.n][c.n] & o.whole() &^ j.abandoned[r.n][c.n] &^ owed
	j.require(unowed == 0, "%s keeps spans %v of channel %d, and their loss would pass for expiry", r.name, unowed, c.n)
	for _, p := range r.packagers {
		status := p.workers[c.n].Status()
		said := c.spans(status.Lost)
		j.require(lost&^said == 0, "%s does not say that spans %v of channel %d are lost", p.name, lost&^said, c.n)
		j.require(said&o.whole() == 0, "%s says that spans %v of channel %d are lost, and has them", p.name, said&o.whole(), c.n)
	}
	for n := range lost.all {
		j.note("a viewer is told of a loss")
		answer := reconcile.Explain(c.Grid, j.log.terms(j.log.newest(), c), max(slotOf(n), c.Channel.First))
		j.require(answer == reconcile.Lost, "span %d of channel %d is lost, and a viewer is told that it is %v", n, c.n, answer)
	}
}
