package sim

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// The other checks of a gap ask whether a copy was in reach when it was first voted for. These ask whether
// one could still have come, within a wait that the promises allow it.

// checkDeadline demands that no gap comes before promise 4's deadline, unless a clock may have misled the stores.
func (s *storeNode) checkDeadline(ch *channel, track int, n timeline.Slot) {
	late := s.live(ch) - ch.Segment.Times(n+1)
	if s.hadClockFault && !s.clocksRightFor(max(late, 0)+grace) || ch.Tracks[track].Kind == config.Text {
		return
	}
	if s.mark("gap's deadline judged"); s.hadClockFault {
		s.mark("gap's deadline judged after a clock's fault")
	}
	if late < ch.SegmentDuration()*3/2-offerMargin {
		s.failf("early gap", "%s votes for one in %s %d/%d, only %v after its end", s.name, ch.Name, track, n, late)
	}
}

// clocksRightFor reports whether every store has had the source's time from its input for d, and the source has not been further on.
func (w *world) clocksRightFor(d time.Duration) bool {
	isMisled := func(s *storeNode) bool {
		e := w.sites[s.site].encoder
		return !s.timely.lasted(w.now, d) || s.wallError != 0 || e.wallError != 0
	}
	return w.source.steady.lasted(w.now, d) && w.sourceTime()-d > w.source.highest && !slices.ContainsFunc(w.stores, isMisled)
}

// checkCutOff demands that media wins in a slot which one encoder made and keeps, whether or not it reaches its store,
// if the channel waits, and no other encoder ran until promise 5's time for the slot was over.
func (s *storeNode) checkCutOff(ch *channel, track int, from, to timeline.Slot) {
	if !ch.WaitsForEncoder() {
		return
	}
	for _, site := range s.sites {
		for _, m := range ch.late.made[site.index] {
			if from <= m.slot && m.slot < to && s.ranAlone(ch, site, m) && s.canBeAwaited(ch, track, site, m) {
				s.failf("avoidable gap", "%s votes for one in %s %d/%d: site %d keeps it, and no encoder was on time", s.name, ch.Name, track, m.slot, site.index)
			}
		}
	}
}

func (w *world) ranAlone(ch *channel, keeper *site, m made) bool {
	segment := ch.SegmentDuration()
	covers := func(a absence) bool { return a.from <= m.at-segment && m.at+outcome.PauseSlots*segment <= a.to }
	for _, other := range w.sites {
		if other != keeper && !slices.ContainsFunc(other.encoder.absences, covers) {
			return false
		}
	}
	return true
}

// canBeAwaited reports whether an encoder has yet to deliver a slot that it keeps, and its store has been able to tell the
// others so ever since it last heard that encoder.
func (w *world) canBeAwaited(ch *channel, track int, keeper *site, m made) bool {
	since := w.now - min(m.at, keeper.heardAt) + 2*ch.SegmentDuration() + grace
	for _, other := range w.sites {
		if other != keeper && !w.linkedFor(int(keeper.index), int(other.index), since) {
			return false
		}
	}
	wanted := len(ch.fate(track, m.slot).copies) == 0 && ch.Trusts(keeper.index, m.slot) && w.makesInStep(ch, track, keeper.index, m.slot)
	kept := keeper.resends.lasted(w.now, since) && since < encoderBudget-10*time.Second
	s := w.voter(ch, keeper.index, m.slot)
	voting := s.healthy.lasted(w.now, since) && s.seated.lasted(w.now, since) && w.now-ch.added >= since
	return wanted && kept && voting && w.source.steady.lasted(w.now, since)
}
