package sim

import (
	"fmt"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// offerMargin is time enough for an offer to be synced and heard.
const offerMargin = 500 * ms

// checkGap judges the first vote for a gap by the converse of promise 4.
func (s *storeNode) checkGap(ch *channel, track int, from, to timeline.Slot, f *fate) {
	if !ch.Carries(track, from) || from >= ch.soonest && ch.unsure != 0 {
		return // some encoders' files may not ask for the slot
	}
	w, segment := s.world, ch.SegmentDuration()
	avoidable := func(n timeline.Slot, format string, args ...any) {
		w.failf("avoidable gap", "%s votes for one in %s %d/%d: %s", s.name, ch.Name, track, n, fmt.Sprintf(format, args...))
	}
	w.mark("gap judged")
	for _, c := range f.copies {
		site, age := c.at.site, w.now-c.savedAt
		if c.savedAt == 0 || !c.intact() || !ch.Trusts(site, from) || age < offerMargin || ch.outOfStep(from, c.Provenance) {
			continue
		}
		if c.lateBy < segment*3/2-offerMargin && w.reachable(ch, site, from, age+segment) && w.source.steady.lasted(w.now, age+2*segment) {
			avoidable(from, "%s had a copy in time", c.at.name)
		}
		if d := segment + 2500*ms; age > d && w.wellFor(ch, site, from, from, d) && s.healthy.lasted(w.now, d) && w.linkedFor(int(site), s.place, d) {
			avoidable(from, "%s kept a copy, and has been within reach for %v", c.at.name, d)
		}
	}
	for _, site := range w.sites {
		n := to - 1
		d := max(w.live(ch)-ch.Segment.Times(n), 0) + segment + offerMargin
		if w.gotEveryFrame(ch, site, n) && ch.Trusts(site.index, n) && w.reachable(ch, site.index, n, d) && w.makesInStep(ch, track, site.index, n) {
			avoidable(n, "site %d got every frame", site.index)
		}
	}
	if from < ch.sacred[1] && to > ch.sacred[0] && !ch.allOutOfStep(from, f.copies) {
		avoidable(max(from, ch.sacred[0]), "the scene leaves a way to save it")
	}
	s.checkDeadline(ch, track, to-1)
	s.checkCutOff(ch, track, from, to)
	s.checkKept(ch, track, from, to)
}

// reachable reports whether a site and one peer have been healthy and linked for d.
func (w *world) reachable(ch *channel, site outcome.Site, n timeline.Slot, d time.Duration) bool {
	for peer := range outcome.Site(outcome.Sites) {
		if peer != site && w.wellFor(ch, peer, n, n, d) && w.linkedFor(int(site), int(peer), d) {
			return w.wellFor(ch, site, n, n, d)
		}
	}
	return false
}
