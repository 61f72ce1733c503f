package transcoder

import (
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"slices"
)

// A feed that is filling has emptied its delay line. If the active input recovers and then breaks again, the slot
// that it loses has begun, and so has the keyframe that a run for it needs. So a feed also keeps what it has handled while it fills.

// notePast keeps a unit that the runs have had.
func (f *feed) notePast(u mpegts.Unit) {
	if f.fill.by != f.which || f.fill.until <= f.cfg.Segment.Into(f.sourceNow()-keepFor) {
		f.past = kept{}
		return
	}
	f.past.push(event{at: f.eventAt, unit: u})
	for f.past.overflows() {
		f.past.pop()
	}
}

// refill starts the runs that slot n lacks, at a keyframe that has been handled already.
func (f *feed) refill(n timeline.Slot) {
	isInTime := func(e event) bool {
		return e.unit.Key && e.unit.Stream == f.video && f.cfg.Segment.Into(f.place(e.unit.PTS, f.clock.anchor)+soundAhead) < n
	}
	if !f.clock.timed || slices.ContainsFunc(f.kept.events, isInTime) {
		return
	}
	for start, key := range slices.Backward(f.past.events) {
		if !isInTime(key) {
			continue
		}
		for _, r := range f.cover(key.unit) {
			for i, e := range f.past.events {
				if i >= start || e.unit.Stream.Kind == mpegts.Sound && mpegts.Between(e.unit.PTS, key.unit.PTS) < soundPrimes {
					r.take(e.unit)
				}
			}
		}
		return
	}
}
