package anchor

import (
	"time"

	"lockstep/internal/media/timeline"
)

// A new anchor needs two sites. While a voter is alone with a time base that has none, its encoder keeps the frames
// on its disk, and its store does not give their slots up. The anchor then starts where the time base did.
// An encoder whose store is away does the same by itself, and tells the store as that returns.

// WaitsFor is how far back an anchor can start. Timestamps wrap, and two that are over 13 hours apart cannot be put in order.
// The encoder keeps older frames too, but only as files.
const WaitsFor = 12 * time.Hour

// noteWaiting follows judge. The wait ends when the encoder has an anchor, or the other sites have had time to give one.
func (v *Voter) noteWaiting(i Input, s *Scene) {
	in := &v.inputs[i]
	switch {
	case in.TimeBase == 0 && in.Held == 0 || in.Series != 0:
		in.waits = false
	case len(v.current(s)) == 0 || in.Held > 0 && in.isReported(s):
		in.waits, in.aloneAt = true, s.Now
	case in.standing == Stray || s.Now-in.aloneAt > maxDelay:
		in.waits = false
	}
}

// Waiting returns the slots [from, to) that the site's encoder will make if it is given an anchor. They are those of the active
// input, and unless that is placed and waits no more, those of the other, which fills in for it.
func (v *Voter) Waiting(s *Scene) (from, to timeline.Slot) {
	active := v.active(s)
	from, to = v.waitingOf(active, s)
	if _, pinned := pin(s.Channel); pinned || v.inputs[active].standing == Placed && from == to {
		return from, to
	}
	if otherFrom, otherTo := v.waitingOf(active.Other(), s); otherFrom < otherTo && (from == to || otherFrom < from) {
		return otherFrom, otherTo
	}
	return from, to
}

func (v *Voter) waitingOf(i Input, s *Scene) (from, to timeline.Slot) {
	in, now := &v.inputs[i], v.channelTime(s)
	if !in.waits {
		return 0, 0
	}
	kept := in.Held
	if in.TimeBase != 0 {
		kept = between(in.firstWithin(WaitsFor, s), in.reading.by(s.Now))
	}
	return s.slotAt(now - kept - max(v.delays[i], 0)), s.slotAt(now) + 1
}

// keepsFrames reports whether the encoder has some that wait. They need an anchor even if their feed has stopped.
func (in *ownInput) keepsFrames(s *Scene) bool {
	return in.waits && !in.contradicted && in.TimeBase != 0 && in.Silent < WaitsFor && in.isReported(s)
}

// firstWithin returns the time base's first timestamp, or that of so long ago if it is older.
func (in *ownInput) firstWithin(age time.Duration, s *Scene) timeline.PTS {
	if in.isOlder(age, s) {
		return advanced(in.reading.timestamp, -age)
	}
	return in.First
}
