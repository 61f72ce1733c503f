package sim

import (
	"time"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

// checkLag demands promise 5 of each packager that reaches one of two healthy sites.
func (w *world) checkLag(ch *channel) {
	n := w.liveSlot(ch)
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
	if paired == 0 {
		ch.ailing = max(ch.ailing, n)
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
			if v := p.views[ch]; !v.RunKnown {
				w.failf("late in DASH", "%s lists %s from %d, and does not know where that Period starts; sites %03b are healthy; %s",
					p.name, ch.Name, v.Rows[0].From, paired, ch.undecided(max(ch.First, v.Rows[0].From-outcome.PauseSlots), due+1))
			}
		}
		if visit := p.waiting[ch]; visit != nil {
			// A request waits for slots that have been voted on, and a source that went back holds those up.
			visit.owed = visit.owed && owed && w.sourceTime() > w.source.highest
			if visit.owed && visit.edge < due && due >= ch.First && p.mono()-visit.arrived > time.Second {
				w.failf("late for a viewer", "%s holds a request for %s from edge %d, and the source is in %d; %s",
					p.name, ch.Name, visit.edge, n, ch.undecided(max(ch.First, visit.edge+1), n))
			}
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

// checkPause allows the mark of a pause, which starts a DASH Period, only where promise 5 was not owed.
func (w *world) checkPause(ch *channel, track int, n timeline.Slot, d outcome.Decree) {
	if !d.Paused {
		return
	}
	if w.mark("paused"); n-outcome.PauseSlots > ch.ailing {
		w.failf("needless period", "%s %d/%d is marked as paused, and two sites have been healthy since slot %d", ch.Name, track, n, ch.ailing)
	}
}
