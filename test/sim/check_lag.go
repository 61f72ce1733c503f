package sim

import (
	"fmt"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// comeback is how long a pair of sites may take to publish again. An encoder that states nothing may be
// about to resend any slot, so its store waits for its first upload and then for a deadline: media wins.
func (w *world) comeback(a, b outcome.Site) time.Duration {
	if w.sites[a].habits.NoProgressReports || w.sites[b].habits.NoProgressReports {
		return grace + w.catchUp + w.segment()*3/2
	}
	return grace + w.catchUp
}

// leavesNothingToWaitFor reports whether a site cannot hold up a channel that waits for silent encoders: its own has been at work
// for d, and for a window before that.
func (w *world) leavesNothingToWaitFor(ch *channel, site outcome.Site, d time.Duration) bool {
	d += time.Duration(w.cluster.Window+outcome.PauseSlots) * ch.SegmentDuration()
	atWork := w.sites[site].fed.lasted(w.now, d) && w.source.flawless.lasted(w.now, d) && w.liveSlot(ch) < ch.end()
	return !ch.WaitsForEncoder() || atWork || w.cluster.Sites[site].Tiebreaker
}

func (w *world) latef(kind, format string, args ...any) {
	if w.onLate == nil {
		w.failf(kind, format, args...)
	}
	w.onLate(&Violation{kind, fmt.Sprintf(format, args...), w.now})
}

// checkLag demands promise 5 of each packager that reaches one of two healthy sites.
func (w *world) checkLag(ch *channel) {
	n := w.liveSlot(ch)
	due := min(n-ch.Slots(3)-1, ch.end()-1) // the newest slot that ended three segments ago
	var paired outcome.SiteSet
	for a := range outcome.Site(outcome.Sites) {
		b := (a + 1) % outcome.Sites
		d := w.comeback(a, b)
		well := func(site outcome.Site) bool {
			return w.leavesNothingToWaitFor(ch, site, d) && w.wellFor(ch, site, due-ch.Slots(w.cluster.Window+1)+1, config.Forever, d)
		}
		if w.now >= w.abstainsUntil && w.source.steady.lasted(w.now, d) && !w.awaitsFirstKey(ch) && w.linkedFor(int(a), int(b), d) && well(a) && well(b) {
			paired = paired.With(a).With(b)
		}
	}
	siteDown, grace := paired != 1<<outcome.Sites-1, grace+w.catchUp
	if paired == 0 {
		ch.ailing = max(ch.ailing, n)
	}
	if w.onTime {
		paired = 1<<outcome.Sites - 1
	}
	for _, p := range w.packagers {
		pending := false
		for site := range outcome.Site(outcome.Sites) {
			pending = pending || paired.Has(site) && w.linkedFor(p.place, int(site), grace) && p.healthy.lasted(w.now, grace)
		}
		// A proxy follows a channel only for its viewers, so it is judged by what they wait for.
		patience := time.Second
		if p.isProxy(ch) {
			patience += time.Second // in which it passes over owners that are down
		} else if pending && due >= ch.First {
			if w.mark("lag judged"); siteDown {
				w.mark("lag judged with a site down")
			}
			if at := edgeOf(p.views[ch]); at < due {
				w.latef("late", "%s lists %s up to %d while the source is in %d; sites %03b are healthy; %s",
					p.name, ch.Name, at, n, paired, ch.undecided(max(ch.First, due-ch.Slots(w.cluster.Window+1)+2), due+1))
			}
			if v := p.views[ch]; !v.PeriodKnown {
				w.failf("late in DASH", "%s lists %s from %d, and does not know where that Period starts; sites %03b are healthy; %s",
					p.name, ch.Name, v.Rows[0].From, paired, ch.undecided(max(ch.First, v.Rows[0].From-ch.Slots(outcome.PauseSlots)), due+1))
			}
		}
		if visit := p.waiting[ch]; visit != nil {
			// A request waits for slots that have been voted on, and a source that went back holds those up.
			visit.pending = visit.pending && pending && w.sourceTime() > w.source.highest
			if visit.pending && (visit.edge < due || w.promptViewers) && due >= ch.First && p.mono()-visit.arrived > patience {
				w.latef("late for a viewer", "%s holds a request for %s from edge %d, and the source is in %d; %s",
					p.name, ch.Name, visit.edge, n, ch.undecided(max(ch.First, visit.edge+1), n))
			}
			if p.mono()-visit.arrived <= 2*ch.SegmentDuration() {
				continue
			}
			if delete(p.waiting, ch); visit.pending {
				w.failf("viewer turned away", "%s has no fresh view of %s in two segments; sites %03b are healthy; %s",
					p.name, ch.Name, paired, ch.undecided(max(ch.First, edgeOf(p.views[ch])+1), n))
			}
		}
	}
}

// checkPause allows the mark of a pause, which starts a DASH Period, only where promise 5 was not owed.
func (w *world) checkPause(ch *channel, track int, n timeline.Slot, d outcome.Decree) {
	if !d.Marks.Has(outcome.Paused) {
		return
	}
	if w.mark("paused"); n-ch.Slots(outcome.PauseSlots) > ch.ailing {
		w.failf("needless period", "%s %d/%d is marked as paused, and two sites have been healthy since slot %d", ch.Name, track, n, ch.ailing)
	}
}
