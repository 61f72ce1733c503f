package sim

import (
	"fmt"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

// checkLag demands promise 5 of each packager that reaches one of two healthy sites.
func (w *world) checkLag(ch *channel) {
	n, grace := w.liveSlot(ch), w.grace()
	due := min(n-4, ch.End-1) // the newest slot that ended three segments ago
	var well, paired outcome.SiteSet
	for site := range outcome.Site(outcome.Sites) {
		if w.source.steady.lasted(w.now, grace) && w.wellFor(ch, site, due-w.cluster.Window, config.Forever, grace) {
			well = well.With(site)
		}
	}
	for a := range outcome.Site(outcome.Sites) {
		if b := (a + 1) % outcome.Sites; well.Has(a) && well.Has(b) && w.linkedFor(int(a), int(b), grace) {
			paired = paired.With(a).With(b)
		}
	}
	for _, p := range w.packagers {
		owed := false
		for site := range outcome.Site(outcome.Sites) {
			owed = owed || paired.Has(site) && w.linkedFor(p.place, int(site), grace) && p.healthy.lasted(w.now, grace)
		}
		if owed && due >= ch.First {
			if w.mark("lag judged"); well != 1<<outcome.Sites-1 {
				w.mark("lag judged with a site down")
			}
			if at := edgeOf(p.views[ch]); at < due {
				w.failf("late", "%s lists %s up to %d while the source is in %d; sites %03b are healthy; %s",
					p.name, ch.Name, at, n, paired, ch.undecided(max(ch.First, due-w.cluster.Window+1), due+1))
			}
		}
		if visit := p.waiting[ch]; visit != nil {
			// A request waits for slots that have been voted on, and a source that went back holds those up.
			visit.owed = visit.owed && owed && w.sourceTime() > w.source.highest
			if p.mono()-visit.arrived <= 2*ch.Duration() {
				continue
			}
			if delete(p.waiting, ch); visit.owed {
				w.failf("viewer turned away", "%s has no fresh view of %s in two segments; sites %03b are healthy; %s",
					p.name, ch.Name, paired, ch.undecided(max(ch.First, edgeOf(p.views[ch])+1), n))
			}
		}
	}
}

func (w *world) hasUsualInits(ch *channel) bool {
	for track := range ch.fates {
		if f := ch.fate(track, wire.InitSlot); f.chosen && f.value != ch.initOf(track, false) {
			return false
		}
	}
	return true
}

// checkGap judges the first vote for a gap by the converse of promise 4.
func (s *storeNode) checkGap(ch *channel, track int, from, to timeline.Slot, f *fate) {
	w, segment := s.world, ch.Duration()
	const margin = 500 * ms // for an offer to be synced and heard
	// reachable reports whether a site and one peer have been healthy and linked for d.
	reachable := func(site outcome.Site, n timeline.Slot, d time.Duration) bool {
		for peer := range outcome.Site(outcome.Sites) {
			if peer != site && w.wellFor(ch, peer, n, n, d) && w.linkedFor(int(site), int(peer), d) {
				return w.wellFor(ch, site, n, n, d)
			}
		}
		return false
	}
	avoidable := func(n timeline.Slot, format string, args ...any) {
		w.failf("avoidable gap", "%s votes for one in %s %d/%d: %s", s.name, ch.Name, track, n, fmt.Sprintf(format, args...))
	}
	w.mark("gap judged")
	for _, c := range f.copies {
		site, age := c.at.site, w.now-c.savedAt
		if c.savedAt == 0 || !c.intact() || !ch.Trusts(site, from) || c.init != ch.fate(track, wire.InitSlot).value || age < margin {
			continue
		}
		if c.lateBy < segment*3/2-margin && reachable(site, from, age+segment) && w.source.steady.lasted(w.now, age+2*segment) {
			avoidable(from, "%s had a copy in time", c.at.name)
		}
		if d := segment + 2500*ms; age > d && w.wellFor(ch, site, from, from, d) && s.healthy.lasted(w.now, d) && w.linkedFor(int(site), s.place, d) {
			avoidable(from, "%s kept a copy, and has been within reach for %v", c.at.name, d)
		}
	}
	// An encoder has one segment to rejoin. After that, a site that is well makes every slot.
	n := to - 1
	start := ch.Segment.Times(n)
	if d := max(w.live(ch)-start, 0) + segment + margin; w.source.flawless.lasted(w.now, d) && start > ch.lead+w.source.highest && w.hasUsualInits(ch) {
		for _, site := range w.sites {
			if site.fed.lasted(w.now, d) && ch.Trusts(site.index, n) && reachable(site.index, n, d) {
				avoidable(n, "site %d got every frame", site.index)
			}
		}
	}
}

// awaitRecovery runs a healed cluster until nothing is left of its faults.
func (w *world) awaitRecovery() {
	patience := time.Minute + w.cluster.Retention
	var targets []timeline.Slot
	for _, ch := range w.channels {
		targets = append(targets, min(w.liveSlot(ch), ch.End))
	}
	for began := w.now; ; {
		w.runFor(time.Second)
		var lacking string
		for i, target := range targets {
			if lacking == "" {
				lacking = w.unrecovered(w.channels[i], target)
			}
		}
		if lacking == "" {
			w.mark("recovered")
			w.twoForgot = false
			return
		}
		if w.twoForgot && w.now-began == 20*time.Second {
			w.recoverForgetful()
		}
		if w.now-began > patience {
			w.failf("no recovery", "%v after the last fault, %s", patience, lacking)
		}
	}
}

// unrecovered describes the first thing that is not yet as it should be below a slot.
func (w *world) unrecovered(ch *channel, below timeline.Slot) string {
	if open := ch.undecided(ch.settled, below); open != "" {
		return open
	}
	for track, fates := range ch.fates {
		for _, s := range fates.Within(ch.settled, below) {
			if sites := s.Val.intactAt(s.From < w.archivedBelow(ch)); !s.Val.value.IsGap() && !several(sites) && s.From >= w.freeable(ch) &&
				(sites != 0 || s.From >= w.archivedBelow(ch)) { // with no copy left to heal from, the archives have it
				return fmt.Sprintf("%s %d/%d is at sites %03b", ch.Name, track, s.From, sites)
			}
		}
	}
	for i, r := range w.regions {
		if span := w.cluster.ArchiveSpan; r.below(ch) < below/span*span {
			return fmt.Sprintf("region %d has archived %s only below %d", i, ch.Name, r.below(ch))
		}
	}
	for _, p := range w.packagers {
		if v := p.views[ch]; below > ch.First && (edgeOf(v) < below-1 || !v.RunKnown) {
			return fmt.Sprintf("%s has no whole view of %s up to %d", p.name, ch.Name, below)
		}
	}
	for site := range outcome.Site(outcome.Sites) {
		s := w.voter(ch, site, w.liveSlot(ch))
		if status := s.core.Status(s.instant()); !status.Voting {
			return fmt.Sprintf("%s does not vote: %s", s.name, status.Reason)
		}
	}
	for _, s := range w.stores {
		for _, c := range s.media.copies {
			// An ended channel keeps its last windows, and with them any file that it shares.
			if c.ch == ch && !c.ruined && c.At.File != s.media.file && w.channels[0].End == config.Forever && c.slot < min(w.archivedBelow(ch), below)-ch.Segment.Into(w.cluster.Retention+30*time.Second) {
				return fmt.Sprintf("%s has not freed %s %d/%d", s.name, ch.Name, c.track, c.slot)
			}
		}
	}
	return ""
}

// undecided names a slot of [from, to) that no store has announced, if there is one.
func (ch *channel) undecided(from, to timeline.Slot) string {
	for track, fates := range ch.fates {
		n := from
		for n < to && ch.fate(track, n).announced {
			n = fates.At(n).To
		}
		if n < to {
			return fmt.Sprintf("%s %d/%d is undecided", ch.Name, track, n)
		}
	}
	return ""
}

// intactAt returns the sites that hold the chosen bytes. Stores find bad bytes only by reading
// them, so once a segment is archived, a bad copy counts until its store knows better.
func (f *fate) intactAt(archived bool) (sites outcome.SiteSet) {
	for _, c := range f.copies {
		if c.Value == f.value && (c.intact() || !c.released && (!c.ruined || archived) && c.known()) {
			sites = sites.With(c.at.site)
		}
	}
	return sites
}

// freeable returns the slot below which stores may leave segments to the archives.
func (w *world) freeable(ch *channel) timeline.Slot {
	floor := ch.First
	for _, s := range w.stores {
		floor = max(floor, s.floors[ch])
	}
	return floor
}
