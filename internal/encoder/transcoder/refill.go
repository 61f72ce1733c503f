package transcoder

import (
	"slices"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
)

// A run starts at a keyframe, and the last one before its first slot may have passed when the need of it shows: the slot is
// one that the other input has just lost, or the plan has changed within a long group of pictures. So a feed keeps what it has handled.

// startsAhead is how long before its first slot a run stops waiting for a keyframe, and starts from one that has passed.
const startsAhead = 3 * time.Second

// notePast keeps a unit that the runs have had. The past goes back to a keyframe from before keepFor, and the sound that primes it.
func (f *feed) notePast(u mpegts.Unit) {
	var keptFrom time.Duration
	if u.Key && u.Stream == f.video {
		for _, e := range f.past.events {
			if e.unit.Key && e.unit.Stream == f.video && f.eventAt-e.at >= keepFor {
				keptFrom = e.at - silence
			}
		}
	}
	f.past.push(event{at: f.eventAt, unit: u})
	for len(f.past.events) > 0 && (f.past.bytes > mostKept || f.past.events[0].at < keptFrom) {
		f.past.pop()
	}
}

// breakPast follows a loss in a stream. One of sound leaves the others whole.
func (f *feed) breakPast(s *mpegts.Stream) {
	f.forgetStalls(s)
	before := f.past.events
	f.past = kept{}
	for _, e := range before {
		if s != f.video && s != e.unit.Stream {
			f.past.push(e)
		}
	}
}

// coverAhead starts the runs that are soon due, and that no keyframe has started.
func (f *feed) coverAhead() {
	if f.replacedBy != nil || f.eventAt < f.launchAt || f.video == nil || !f.heard(f.video) {
		return
	}
	horizon := min(f.cfg.Segment.Into(f.sourceNow()+startsAhead), f.cfg.End-1)
	if f.current() < f.cfg.First && f.cfg.First <= horizon {
		f.refill(f.cfg.First)
	}
	for _, r := range f.runs {
		if !r.ending && r.until <= horizon {
			f.refill(r.until)
		}
	}
	// Sound that has come back needs no keyframe, so it does not wait for the end of a long group.
	if f.isEncoding() && f.eventAt-max(f.lastKeyAt(), f.launchAt) >= startsAhead && f.current() < horizon {
		f.refill(max(f.current()+1, f.cfg.First))
	}
}

// lastKeyAt returns when the newest keyframe of the past came, or 0.
func (f *feed) lastKeyAt() time.Duration {
	for _, e := range slices.Backward(f.past.events) {
		if e.unit.Key && e.unit.Stream == f.video {
			return e.at
		}
	}
	return 0
}

// refill starts the runs that slot n lacks, at a keyframe that has been handled already.
func (f *feed) refill(n timeline.Slot) {
	a, placed := f.anchorOf(n)
	isInTime := func(e event) bool { return f.startsInTime(e, n, a) }
	if !placed || !f.clock.timed || slices.ContainsFunc(f.kept.events, isInTime) {
		return
	}
	for start, key := range slices.Backward(f.past.events) {
		if isInTime(key) {
			f.startFromPast(n, start, a, picturesLane, lane(len(f.cfg.Tracks)))
			return
		}
	}
}

// startsInTime reports whether an event is a keyframe from which runs can make slot n.
func (f *feed) startsInTime(e event, n timeline.Slot, a anchor.Anchor) bool {
	return f.isKeyframe(e) && f.cfg.Segment.Into(f.place(e.unit.PTS, a)+soundAhead) < n
}

// startFromPast takes the index of the keyframe, and the lanes [from, to) to see to.
func (f *feed) startFromPast(n timeline.Slot, start int, a anchor.Anchor, from, to lane) {
	running, key := len(f.runs), f.past.events[start].unit
	f.chooseSounds()
	for l := from; l < to; l++ {
		f.coverSlot(l, n, key, f.place(key.PTS, a))
	}
	for _, r := range f.runs[running:] {
		for i, e := range f.past.events {
			if i >= start || e.unit.Stream.Kind == mpegts.Sound && mpegts.Between(e.unit.PTS, key.PTS) < soundPrimes {
				r.take(e.unit)
			}
		}
	}
}
