package transcoder

import (
	"cmp"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/cue"
	"slices"
	"time"
)

// Each input's cues are stated as they arrive, whether or not it is on air: the stores know which input has each slot, and
// when. A cue names a picture, so it is stated again if another anchor comes to place that picture.

// heardCue is an SCTE-35 section whose picture has yet to come, whose break has yet to run out, or that has yet to be placed.
type heardCue struct {
	section string
	timed   bool           // it names its picture; any other is due as it arrives
	due     timeline.PTS   // that picture's
	lasts   []timeline.PTS // the lengths of its breaks, as cue.Signal.Ends has them
	heard   timeline.PTS   // the decode time of the picture before it
	waited  time.Duration  // since that came
	doubted int            // so many more pictures must show that it is of this time base
	sent    time.Duration  // zero until an anchor has dated it
	starts  time.Duration  // where it was first placed
	came    bool           // an anchor has placed its picture as that came
	stated  cue.Signal     // zero until an anchor has placed it
}

// hearCue takes each section as it arrives.
func (f *feed) hearCue(section []byte) {
	parsed, err := scte35.Parse(section)
	if err != nil {
		f.say("an SCTE-35 section of the feed cannot be read, and is passed over", "cause", err)
	}
	if len(parsed.Actions) == 0 {
		return
	}
	c := heardCue{section: string(section), timed: parsed.Timed, due: parsed.Time, heard: f.clock.lastDTS, waited: f.now.Mono - f.clock.at}
	if c.timed || !slices.ContainsFunc(f.cues, func(running heardCue) bool { return running.section == c.section }) {
		durations := parsed.Durations()
		for _, ticks := range durations[:min(len(durations), cue.MaxBreaks)] {
			c.lasts = append(c.lasts, timeline.PTS(min(ticks, cue.Ticks(cue.Longest))))
		}
	}
	if c.timed && f.clock.begun && (c.waited > picturesPause || !c.suits(c.heard)) {
		c.doubted = 2 // the first may be an old one, which only the start of the next has ended
	}
	f.cues = append(f.cues[max(len(f.cues)+1-mostHeardCues, 0):], c)
	f.stateCues()
}

// picturesPause is a time with no picture after which the head end may have restarted. It sends cues at once, and pictures from its next keyframe.
const picturesPause = 200 * time.Millisecond

// suits reports whether the cue gives the usual notice, if it came with the picture that has this decode time.
func (c *heardCue) suits(dts timeline.PTS) bool {
	notice := mpegts.Between(dts, c.due)
	return -soundSkew < notice && notice < time.Minute
}

// runsOut returns the timestamp at which the cue's breaks of that length do.
func (c *heardCue) runsOut(lasts timeline.PTS) timeline.PTS {
	if c.timed {
		return c.due + lasts
	}
	return c.heard + lasts
}

// isAheadOf reports whether the cue's picture, or the end of one of its breaks, comes after that decode time.
func (c *heardCue) isAheadOf(dts timeline.PTS) bool {
	if len(c.lasts) > 0 {
		return mpegts.Between(dts, c.runsOut(c.lasts[0])) > 0
	}
	return c.timed && mpegts.Between(dts, c.due) > 0
}

// mostHeardCues leaves room for each of the signals that a store keeps to be repeated.
const mostHeardCues = 4 * cue.MaxSignals

// stateCues tells the uploader of those that are new or have moved, and forgets those that are past.
func (f *feed) stateCues() {
	if !f.clock.timed {
		return
	}
	f.withdrawCues()
	pending := f.cues[:0]
	for _, c := range f.cues {
		f.stateCue(&c)
		if c.doubted > 0 || c.isAheadOf(f.clock.lastDTS) {
			pending = append(pending, c)
		}
	}
	f.cues = pending
}

func (f *feed) stateCue(c *heardCue) {
	heard := f.place(c.heard, f.clock.anchor)
	if c.sent == 0 {
		// Their order is what counts, and must outlast a step back, or a burst that brings several at once.
		if c.sent = heard; c.sent <= f.cuedAt && f.cuedAt-c.sent < keepFor {
			c.sent = f.cuedAt + 1
		}
		f.cuedAt = max(f.cuedAt, c.sent)
	}
	if c.doubted > 0 {
		return
	}
	s := cmp.Or(c.stated, cue.Signal{Section: c.section, At: heard + c.waited, Sent: c.sent, Source: cue.SourceOf(f.which)})
	if c.timed && (c.stated.IsZero() || !c.came) {
		s.At = f.placeSplice(c.due)
	}
	c.came = mpegts.Between(f.clock.lastDTS, c.due) <= 0
	c.starts = cmp.Or(c.starts, s.At)
	var moved time.Duration
	for i, lasts := range c.lasts {
		planned, last := c.starts+mpegts.Between(0, lasts), c.runsOut(lasts)
		isOver := mpegts.Between(f.clock.lastDTS, last) < 0 // a later stall does not make it longer
		if ends := f.placeSplice(last); !isOver && ends > planned+leap {
			s.Ends[i], moved = ends, ends-planned
		}
	}
	if s.Ends != c.stated.Ends && !c.stated.IsZero() && c.stated.At < f.sourceNow() {
		f.say("the feed stalled in an ad break, which may be listed ahead of its pictures; its end is moved", "by", moved.Round(time.Millisecond))
	}
	if n := f.cfg.Segment.Into(s.At + rounding); s == c.stated || n < f.from || n >= f.until {
		return
	}
	s.Decision = f.follower.Decided()
	c.stated = s
	if slices.ContainsFunc(f.cues, func(other heardCue) bool { return other.doubted > 0 }) {
		f.out.SignalEvenIfRepeated(s)
		return
	}
	f.out.Signal(s)
}

// placeSplice returns when a cue's picture airs. The cue's own time is rounded down, so this is rounded up. A splice on a slot's boundary then stays there.
// A picture that a step skips never airs, so the first after the step takes its place.
func (f *feed) placeSplice(due timeline.PTS) time.Duration {
	by := f.cueAnchor(due)
	offset := -(-by.Offset).Unwrap(0)
	at := due.Unwrap(f.sourceNow()-offset) + offset
	if f.cfg.Segment.Into(at+rounding) >= by.From {
		return at
	}
	if before, placed := f.anchorOf(by.From - 1); placed && f.cfg.Segment.Into(f.place(due, before)+rounding) >= by.From {
		return -f.cfg.Segment.Times(-by.From)
	}
	return at
}

// cueAnchor returns the one that places a cue's picture. It may be one still to come.
// Of a picture that a step repeats it is the later, so that the answer does not depend on when the cue is heard.
func (f *feed) cueAnchor(due timeline.PTS) anchor.Anchor {
	chosen := f.clock.anchor
	for _, next := range f.anchorsFor(f.clock.lastDTS) {
		latest := max(f.place(due, chosen), f.place(due, next))
		if f.cfg.Segment.Into(latest+rounding) >= next.From {
			chosen = next
		}
	}
	return chosen
}

// carryCues is called with the first picture of a time base. After a stall the timestamps go on, so the pictures that cues name
// are still to come. After a jump they never will be, and what was stated keeps its time.
// Those in doubt are the new time base's, unless they suit only the old one.
func (f *feed) carryCues(first timeline.PTS) {
	step := mpegts.Between(f.clock.lastDTS, first)
	switch {
	case !f.clock.begun:
		for i, c := range f.cues {
			f.cues[i] = heardCue{section: c.section, timed: c.timed, due: c.due, lasts: c.lasts, heard: first}
		}
	case step <= 0 || step > f.now.Mono-f.clock.at+leap:
		f.cues = slices.DeleteFunc(f.cues, func(c heardCue) bool {
			isOld := c.doubted == 0 || c.suits(c.heard) && !c.suits(first)
			if c.doubted = 0; isOld && f.clock.timed {
				f.stateCue(&c)
			}
			return isOld
		})
		for i := range f.cues {
			f.cues[i].heard = first
		}
	}
}

// countPicture follows carryCues.
func (f *feed) countPicture() {
	for i := range f.cues {
		f.cues[i].doubted = max(f.cues[i].doubted-1, 0)
	}
}

// withdrawCues voids what the feed before had announced for this one's slots. Those stand if the programme has only come another way.
func (f *feed) withdrawCues() {
	old := f.forerunner
	if old == nil || f.replaces != nil {
		return
	}
	f.forerunner = nil
	if old.which == f.which && old.clock.anchor.Series == f.clock.anchor.Series && old.demuxer.Programmes().Chosen == f.demuxer.Programmes().Chosen {
		return
	}
	for _, c := range old.cues {
		if s := c.stated; !s.IsZero() && f.cfg.Segment.Into(s.At+rounding) >= f.from {
			s.Withdrawn = max(f.cfg.Segment.Times(f.from), s.Sent)
			f.out.Signal(s)
		}
	}
}

// isOnAir reports whether a signal is from the input that is active when it is due.
func (t *Transcoder) isOnAir(s cue.Signal) bool {
	return s.Source == cue.SourceOf(t.switches.At(t.cfg.Segment.Into(s.At)))
}
