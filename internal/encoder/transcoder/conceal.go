package transcoder

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
)

// With one uplink no site has a better copy, so a feed that conceals shows ffmpeg its losses, and lets it hide them. A missing
// picture is the one before, a damaged one is mended as a television would, and missing sound is silence. Stores need no word
// of that: such a copy is made of less of the feed, and so ranks below a whole one. See journal/concealment.md.

// mostConcealed is the longest hole in a stream that is filled.
const mostConcealed = 5 * time.Second

// silentFrame is 1,024 samples of stereo AAC at 48 kHz, with its ADTS header.
var silentFrame = []byte{0xff, 0xf1, 0x4c, 0x80, 0x01, 0xbf, 0xfc, 0x21, 0x10, 0x04, 0x60, 0x8c, 0x1c}

// concealment is what a feed needs for that, and how much it has concealed.
type concealment struct {
	silence  *mpegts.Stream // keeps step with the pictures, for any track whose sound is not there
	silentTo timeline.PTS
	furthest timeline.PTS // that any picture since the newest keyframe is shown

	lackedIn timeline.Slot // the last in which pictures were missing, or 0

	pictures, losses int
	mended           int // slots of copied tracks
	sound            time.Duration
}

func newConcealment() concealment {
	const unusedPID = 0x1ffe
	return concealment{silence: mpegts.NewStream(unusedPID, mpegts.ADTS)}
}

func (c *concealment) String() string {
	if c.pictures+c.losses == 0 && c.sound == 0 {
		return ""
	}
	said := fmt.Sprintf("concealed %d missing pictures, %d losses of packets and %v of sound", c.pictures, c.losses, c.sound.Round(time.Millisecond))
	if c.mended > 0 {
		said += fmt.Sprintf(", and encoded %d segments that could not be copied", c.mended)
	}
	return said
}

func (c *common) conceals() bool { return c.cfg.Feed.Conceal }

// hearLoss takes each that the demuxer reports. One that is concealed still counts against the input, if there is another.
func (f *feed) hearLoss(s *mpegts.Stream) {
	if !f.conceals() {
		f.admit(event{unit: mpegts.Unit{Stream: s}, lost: true})
	} else if f.takes(s) {
		f.concealed.losses++
		f.faults.losses.note(f.now.Mono, f.cfg.SegmentDuration(), s != f.video)
	}
}

// concealsStep takes the step of the decode times to a picture, and reports whether runs may go on across it.
func (f *feed) concealsStep(step time.Duration, next mpegts.Unit) bool {
	if !f.conceals() {
		return false
	}
	if step > mostConcealed {
		f.concealed.lackedIn = f.current() // the keyframes after it may have moved
		return f.crossHole(next)
	}
	if frame := max(f.form.Frame, frameOf(f.grid().Rate)); skips(step, frame, frame) {
		f.concealed.pictures += int(step.Round(frame)/frame) - 1
		f.concealed.lackedIn = f.current()
	}
	return true
}

// accompany is called before each timed picture is handled, and brings the silence up to it.
func (f *feed) accompany(picture mpegts.Unit) {
	const frameTicks, frames = 1024 * timeline.PTSRate / 48000, 4
	c := &f.concealed
	if picture.Key || mpegts.Between(c.furthest, picture.PTS) > 0 {
		c.furthest = picture.PTS
	}
	if behind := mpegts.Between(c.silentTo, picture.DTS); behind > mostConcealed || behind < -leastStepBack {
		c.silentTo = picture.DTS - picture.DTS%frameTicks // the same at every site
		f.soundOf(c.silence).lose()
		for _, r := range f.runs {
			r.stop(c.silence)
		}
	}
	for ; mpegts.Between(c.silentTo, picture.DTS) >= 0; c.silentTo += frames * frameTicks {
		f.unit(mpegts.NewUnit(c.silence, c.silentTo, c.silentTo, bytes.Repeat(silentFrame, frames)), false)
	}
}

// padsFrom reports whether a run that starts with slot n is among the first of a time base, or of a sender. Those fill the segment in
// which it begins, with their first picture and with silence.
func (f *feed) padsFrom(n timeline.Slot, a anchor.Anchor) bool {
	if s := f.recorder.stretch; !f.conceals() || f.replay == nil && (s.spilled || n < s.liveFrom) { // a replay then has the pictures that belong there
		return false
	}
	// An anchor may go by the first decode time, which may be in the segment before the first picture's.
	return n <= max(a.From, f.join.returnedIn)+f.cfg.Slots(1)
}

// firstSlotOf returns the first that runs are to make from a keyframe in slot n.
func (f *feed) firstSlotOf(n timeline.Slot, a anchor.Anchor) timeline.Slot {
	start := f.cfg.SegmentStart(n)
	if start != f.join.returnedIn { // otherwise only a sound that went on can have made any of it
		start = max(start, f.madeTo)
	}
	isFilled := f.isCovered && (f.fill.gives(f.which.Other(), start) || f.isBacked())
	if f.padsFrom(start, a) && !isFilled {
		n = min(n, start)
	}
	return max(n, a.From, f.cfg.First)
}

func (r *Run) padStart() {
	if start := r.cfg.Segment.Times(r.from); r.feed.padsFrom(r.from, r.anchor) && r.keyAt+soundAhead > start {
		r.padded = max(r.keyAt-start, rounding)
	}
}

// padThrough ends a run with slot n.
func (r *Run) padThrough(n timeline.Slot) {
	if r.input.begun && n >= r.from {
		r.fillTo(max(r.cfg.Segment.Times(min(n+1, r.until)), r.input.furthest, r.input.to) + soundAhead)
	}
	r.endBefore(n + 1)
	r.cut()
}

// fillTo gives a run a unit that it has had before, for a later time, and ffmpeg fills the hole.
func (r *Run) fillTo(at time.Duration) {
	u := r.input.filler
	u.Stream, u.PTS = r.input.stream, (r.key+timeline.PTSOf(at-r.keyAt))&(timeline.PTSWrap-1)
	u.DTS = u.PTS
	r.take(u)
}

// fallsSilent gives a track silence, if its sound has stopped while the pictures have gone on. It reports whether they have.
func (r *Run) fallsSilent() bool {
	f := r.feed
	if !f.conceals() || r.lane == picturesLane || r.ending || r.timeOf(f.handled.last) < cmp.Or(r.input.to, r.keyAt)+silence*3/4 {
		return false
	}
	next := r.firstUnmade()
	if r.input.begun {
		next = max(next, r.cfg.Segment.Into(r.input.to)+1)
	}
	r.padThrough(next - 1)
	f.takeUp(r.lane, next)
	return true
}
