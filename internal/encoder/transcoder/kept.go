package transcoder

import (
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// The voters' decisions come after the frames that they are about: an anchor some tenths of a second after a jump, and a
// switch over a second after the primary's last picture. So a feed that has nothing to make runs through a delay line.
// When it is given slots, it goes through what the line holds at once, and starts its runs at a keyframe in the past.
// What it had to let go while it had no anchor is made from the tape: see replay.go.

const (
	// keepFor covers a slow decision and a long group of pictures. It is less than MaxBehind, which a run must start within.
	keepFor = 12 * time.Second
	// mostKept is keepFor of 80 Mbit/s, and eventBytes what an event takes beside its data.
	mostKept, eventBytes = 120 << 20, 128
)

// event is a unit, or a loss in that unit's stream.
type event struct {
	at   time.Duration // when it came
	unit mpegts.Unit
	lost bool

	stretch *stretch // in which it came, if it is in the delay line
}

func (e event) size() int { return eventBytes + len(e.unit.Data) }

// kept is the delay line.
type kept struct {
	events []event
	bytes  int
	waits  bool // for stores that are away; see backfill.go
}

// admit takes each event as it comes.
func (f *feed) admit(e event) {
	e.at, e.stretch = f.now.Mono, f.recorder.stretch
	if f.replay != nil || len(f.kept.events) == 0 && (f.isEncoding() || f.isWanted()) {
		f.handle(e, true)
		return
	}
	mayBackfill := f.kept.waits && f.madeTo == 0 && f.follower.Waits(f.which.Other(), f.now.Mono)
	f.kept.waits = f.follower.Waits(f.which, f.now.Mono) || mayBackfill
	f.kept.push(e)
	for f.kept.overflows() {
		f.spill()
		f.handle(f.kept.pop(), false)
	}
}

func (k *kept) push(e event) { k.events, k.bytes = append(k.events, e), k.bytes+e.size() }

func (k *kept) overflows() bool {
	return len(k.events) > 0 && (k.bytes > mostKept || k.events[len(k.events)-1].at-k.events[0].at > keepFor)
}

// age returns how long ago the oldest event came, or 0 if there is none.
func (k *kept) age(now time.Duration) time.Duration {
	if len(k.events) == 0 {
		return 0
	}
	return now - k.events[0].at
}

func (k *kept) pop() event {
	oldest := k.events[0]
	k.events[0] = event{}
	k.events, k.bytes = k.events[1:], k.bytes-oldest.size()
	return oldest
}

// catchUp empties the delay line if the feed has slots to make. Runs start at the last keyframe that is early enough for the first of those.
func (f *feed) catchUp() {
	backfills := f.clock.timed && f.kept.waits && f.backfilledTo() > f.slotAgo(f.kept.age(f.now.Mono))
	if len(f.kept.events) == 0 || !f.isWanted() && !backfills {
		return
	}
	for len(f.kept.events) > 0 && f.now.Mono-f.kept.events[0].at > keepFor {
		f.handle(f.kept.pop(), false)
		if f.kept.waits {
			f.recorder.stretch.spilled = true
		}
	}
	f.bridgeSlip()
	start, first := 0, config.Forever
	for i, e := range f.kept.events {
		if !f.isKeyframe(e) {
			continue
		}
		at := f.place(e.unit.PTS, f.clock.anchor)
		first = min(first, f.firstToMake(f.cfg.Segment.Into(at)))
		if f.cfg.Segment.Into(at+soundAhead) < first {
			start = i
		}
	}
	f.inBacklog = f.kept.waits
	for i := range len(f.kept.events) {
		f.handle(f.kept.pop(), i >= start)
	}
	f.kept.waits, f.inBacklog = false, false
	if s := f.recorder.stretch; s != nil && s.isLeft {
		f.holdEnd()
	}
}

func (f *feed) isKeyframe(e event) bool { return e.unit.Key && e.unit.Stream == f.video }

// isWanted reports whether the feed has slots to make, now or within the lead.
func (f *feed) isWanted() bool {
	return f.clock.timed && f.firstToMake(f.current()) <= f.cfg.Segment.Into(f.sourceNow()+lead)
}

// firstToMake returns the first slot from n on that is the feed's to make, or config.Forever.
func (f *feed) firstToMake(n timeline.Slot) timeline.Slot {
	for ; n < config.Forever; n = f.decisionEnd(n) {
		if _, placed := f.anchorOf(n); placed && f.hasTurn(n) {
			break
		}
	}
	return n
}
