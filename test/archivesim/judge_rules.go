package archivesim

// This file is the judge's own account of what the manual promises. It shares no code with the catalog: it keeps every
// rule that an operator has ever made, and goes through them span by span, by the true time.

import (
	"slices"
	"time"

	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
)

// rule is a retention or a hold. It binds until a day after it has left the plan, or until that is confirmed.
type rule struct {
	retention time.Duration // as in the cluster file
	held      spans
	lapses    time.Time // zero while it is in the plan
	confirmed [maxRegions][maxChannels]bool
}

type judge struct {
	*world
	gentle bool // the seed draws nothing that harms

	retentions [maxRegions][]*rule
	membership [maxRegions]*rule     // binds while the region is in the plan, and for a notice
	joined     [maxRegions]time.Time // by the leader's clock, if that is ahead
	own, holds [maxChannels][]*rule

	kept      [maxRegions][maxChannels]spans // by the rules that bind now
	promised  [maxRegions][maxChannels]spans // kept without a break since the region took it on
	abandoned [maxRegions][maxChannels]spans

	harmed    [maxRegions][maxChannels]spans         // a fault has taken them from the region, or kept it from getting them
	destroyed [maxRegions][maxChannels]spans         // at any time, by a fault or by a deletion that landed late
	unseen    [maxRegions][maxChannels]spans         // by a fault that only a listing shows
	writtenAt [maxChannels][maxSpans]timeline.Slot   // last, in any region
	deletedAt [maxRegions][maxChannels][maxSpans]int // the log's revision then
}

func (j *judge) binds(rule *rule, r *region, c *channel) bool {
	return rule.lapses.IsZero() || j.now().Before(rule.lapses) && !rule.confirmed[r.n][c.n]
}

// end takes a rule out of the plan. A leader whose clock is behind knows the time only from the packagers.
func (j *judge) end(rule *rule) {
	known := slices.MaxFunc([]time.Time{j.log.clock(), j.log.state().Latest.UTC()}, time.Time.Compare)
	if rule.lapses.IsZero() {
		rule.lapses = slices.MinFunc([]time.Time{known, j.timeOf(j.slot)}, time.Time.Compare).Add(day - time.Millisecond)
	}
}

// within returns the spans that end inside a retention.
func (j *judge) within(c *channel, retention time.Duration) spans {
	if retention == 0 {
		return c.life
	}
	oldest := c.Channel.SlotAt(j.now().Add(-retention))
	if oldest >= c.Channel.End {
		return 0
	}
	return between(spanOf(oldest), maxSpans)
}

func (j *judge) keeps(r *region, c *channel) (kept spans) {
	inherits := false
	for _, own := range j.own[c.n] {
		if j.binds(own, r, c) && own.retention != 0 {
			kept |= j.within(c, own.retention)
		} else if j.binds(own, r, c) {
			inherits = true
		}
	}
	for _, regional := range j.retentions[r.n] {
		if inherits && j.binds(regional, r, c) {
			kept |= j.within(c, regional.retention)
		}
	}
	for _, hold := range j.holds[c.n] {
		if j.binds(hold, r, c) {
			kept |= hold.held
		}
	}
	return kept & c.life
}

// refresh follows the passing of time, or a change of rules.
func (j *judge) refresh() {
	for _, r := range j.regions {
		for _, c := range j.channels {
			kept := j.keeps(r, c)
			j.kept[r.n][c.n] = kept
			j.promised[r.n][c.n] &= kept
			if !j.binds(j.membership[r.n], r, c) {
				j.promised[r.n][c.n] = 0
			}
			for _, p := range r.packagers {
				p.keptSinceSync[c.n] &= kept
			}
		}
	}
}

func (j *judge) addChannel(c *channel) {
	j.own[c.n] = []*rule{{}}
	for _, r := range j.present() {
		j.promised[r.n][c.n] = j.sinceJoining(r, c)
	}
	j.refresh()
}

// join makes a region answer for the spans that end from now on. The notices that are running were not given to it.
func (j *judge) join(r *region) {
	was := j.membership[r.n]
	j.membership[r.n] = &rule{}
	for _, c := range j.channels {
		if was != nil && j.binds(was, r, c) {
			continue
		}
		j.joined[r.n] = slices.MaxFunc([]time.Time{j.log.clock(), j.log.state().Latest.UTC(), j.now()}, time.Time.Compare)
		j.promised[r.n][c.n] = j.sinceJoining(r, c) &^ j.abandoned[r.n][c.n]
		for _, old := range slices.Concat(j.own[c.n], j.holds[c.n]) {
			old.confirmed[r.n][c.n] = !old.lapses.IsZero()
		}
	}
}

func (j *judge) sinceJoining(r *region, c *channel) spans {
	return c.spans(c.Over(c.Channel.SlotAt(j.joined[r.n]), c.Channel.End))
}

func (j *judge) leave(r *region) {
	j.end(j.membership[r.n])
	j.refresh()
}

func isPlanned(rules []*rule, retention time.Duration) bool {
	return slices.ContainsFunc(rules, func(r *rule) bool { return r.lapses.IsZero() && r.retention == retention })
}

func (j *judge) setRetention(r *region, retention time.Duration) {
	if isPlanned(j.retentions[r.n], retention) {
		return
	}
	for _, old := range j.retentions[r.n] {
		j.end(old)
	}
	j.retentions[r.n] = append(j.retentions[r.n], &rule{retention: retention})
	j.refresh()
}

// endOwn is end for a channel's rule, which needs no notice before the channel has begun.
func (j *judge) endOwn(c *channel, old *rule) {
	j.end(old)
	if j.slot <= c.Channel.First || j.log.skew < 0 && !j.log.state().Latest.UTC().After(j.timeOf(c.Channel.First)) {
		old.lapses = j.now()
	}
}

func (j *judge) setOwnRetention(c *channel, retention time.Duration) {
	if isPlanned(j.own[c.n], retention) {
		return
	}
	for _, old := range j.own[c.n] {
		j.endOwn(c, old)
	}
	j.own[c.n] = append(j.own[c.n], &rule{retention: retention})
	j.refresh()
}

func (j *judge) hold(c *channel, held spans) {
	j.holds[c.n] = append(j.holds[c.n], &rule{held: held})
	j.refresh()
}

func (j *judge) dropHold(c *channel) {
	oldest := slices.IndexFunc(j.holds[c.n], func(h *rule) bool { return h.lapses.IsZero() })
	dropped := j.holds[c.n][oldest]
	j.endOwn(c, dropped)
	for _, earlier := range j.holds[c.n][:oldest] { // this one has stood in for them, so the catalog may not have seen them go
		if earlier.lapses.After(dropped.lapses) {
			earlier.held &^= dropped.held
		}
	}
	j.refresh()
}

func (j *judge) confirm(r *region, only *channel) {
	for n := range maxChannels {
		if only != nil && only.n != n {
			continue
		}
		rules := slices.Concat(j.retentions[r.n], j.own[n], j.holds[n])
		if only == nil {
			rules = append(rules, j.membership[r.n])
		}
		for _, rule := range rules {
			rule.confirmed[r.n][n] = !rule.lapses.IsZero()
		}
	}
	j.refresh()
}

func (j *judge) abandon(r *region, c *channel, given spans) {
	j.abandoned[r.n][c.n] |= given
	j.promised[r.n][c.n] &^= given
}

// beforeCommit follows the commands by which a region promises more.
func (j *judge) beforeCommit(command catalog.Command) {
	for _, r := range j.present() {
		if claim := command.Claim; claim != nil && claim.Region == r.name && r.renamedFrom != nil {
			j.rename(r, claim.Archive)
		}
		if caughtUp := command.CatchUp; caughtUp != nil && caughtUp.Region == r.name && caughtUp.Serial == j.log.state().Serial {
			j.note("a region catches up", r.name)
			j.takeOn(r, j.present()...)
		}
		if command.Regain != nil && command.Regain.Region == r.name {
			j.regain(r, *command.Regain)
		}
	}
}

// regain makes a region answer for spans that had expired. It must have them, unless a fault has taken them since it looked.
func (j *judge) regain(r *region, command catalog.Regain) {
	c := j.channels[slices.IndexFunc(j.channels, func(c *channel) bool { return c.Channel.Name == command.Channel })]
	regained := c.spans(c.Touching(command.Whole))
	j.note("expired spans are regained", r.name, c.n, regained)
	wanted, _, _ := j.wanted(j.log.newest(), r, c)
	lacking := regained & wanted &^ r.mounted.channels[c.n].whole() &^ j.harmed[r.n][c.n]
	j.require(lacking == 0, "%s has regained spans %v of channel %d, which it lacks", r.name, lacking, c.n)
	j.promised[r.n][c.n] |= regained & j.kept[r.n][c.n] &^ j.abandoned[r.n][c.n]
}

func (j *judge) rename(r *region, archive uint64) {
	old := r.renamedFrom
	if !claimed(j.log.state(), old, archive) {
		return
	}
	for _, earlier := range j.retentions[old.n] {
		if earlier.lapses.IsZero() {
			carried := &rule{retention: earlier.retention}
			j.end(carried)
			j.retentions[r.n] = append(j.retentions[r.n], carried)
		}
	}
	r.renamedFrom = nil
	j.refresh()
	if old.left {
		j.takeOn(r, old)
	}
}

func claimed(s *catalog.State, r *region, archive uint64) bool {
	return slices.ContainsFunc(s.Regions[r.name].Archives, func(a catalog.Archive) bool { return a.ID == archive })
}

func (j *judge) takeOn(r *region, from ...*region) {
	for _, c := range j.channels {
		for _, other := range from {
			j.promised[r.n][c.n] |= j.promised[other.n][c.n] & j.kept[r.n][c.n] &^ j.abandoned[r.n][c.n]
		}
	}
}
