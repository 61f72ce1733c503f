package sim

import (
	"fmt"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

func (w *world) hasUsualInits(ch *channel) bool {
	for track := range ch.fates {
		if f := ch.fate(track, wire.InitSlot); f.chosen && f.value.Value != ch.initOf(track, false) {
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
		if c.savedAt == 0 || !c.intact() || !ch.Trusts(site, from) || c.init != ch.fate(track, wire.InitSlot).value.Value || age < margin {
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
