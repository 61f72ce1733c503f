package transcoder

import (
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/cue"
	"time"
)

// Each input's cues are stated as they arrive, whether or not it is on air: the stores know which input has each slot, and
// when. A cue names a picture, so it is stated again if another anchor comes to place that picture.

// heardCue is an SCTE-35 section whose picture has yet to come, or that has yet to be placed.
type heardCue struct {
	section string
	timed   bool          // it names its picture; any other is due as it arrives
	due     timeline.PTS  // that picture's
	heard   timeline.PTS  // the decode time of the picture before it
	waited  time.Duration // since that came
	stated  cue.Signal    // zero until an anchor has placed it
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
	f.cues = append(f.cues[max(len(f.cues)+1-mostHeardCues, 0):], c)
	f.stateCues()
}

// mostHeardCues leaves room for each of the signals that a store keeps to be repeated.
const mostHeardCues = 4 * cue.MaxSignals

// stateCues tells the uploader of those that are new or have moved, and forgets those that are past.
func (f *feed) stateCues() {
	if !f.clock.timed {
		return
	}
	pending := f.cues[:0]
	for _, c := range f.cues {
		f.stateCue(&c)
		if c.timed && mpegts.Between(f.clock.lastDTS, c.due) > 0 {
			pending = append(pending, c)
		}
	}
	f.cues = pending
}

func (f *feed) stateCue(c *heardCue) {
	s := c.stated
	if s.IsZero() {
		heard := f.place(c.heard, f.clock.anchor)
		s = cue.Signal{Section: c.section, At: heard + c.waited, Sent: heard, Source: cue.SourceOf(f.which)}
		// Their order is what counts, and must outlast a step back, or a burst that brings several at once.
		if s.Sent <= f.cuedAt && f.cuedAt-s.Sent < keepFor {
			s.Sent = f.cuedAt + 1
		}
	}
	if c.timed {
		// The cue's own time is rounded down, so this is rounded up. A splice on a slot's boundary then stays there.
		offset := -(-f.cueAnchor(c.due).Offset).Unwrap(0)
		s.At = c.due.Unwrap(f.sourceNow()-offset) + offset
	}
	if n := f.cfg.Segment.Into(s.At + rounding); s == c.stated || n < f.from || n >= f.until {
		return
	}
	s.Decision = f.follower.Decided()
	c.stated, f.cuedAt = s, max(f.cuedAt, s.Sent)
	f.out.Signal(s)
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
func (f *feed) carryCues(first timeline.PTS) {
	step := mpegts.Between(f.clock.lastDTS, first)
	switch {
	case !f.clock.begun:
		for i := range f.cues {
			f.cues[i].heard, f.cues[i].waited, f.cues[i].stated = first, 0, cue.Signal{}
		}
	case step <= 0 || step > f.now.Mono-f.clock.at+leap:
		f.cues = nil
	}
}

// isOnAir reports whether a signal is from the input that is active when it is due.
func (t *Transcoder) isOnAir(s cue.Signal) bool {
	return s.Source == cue.SourceOf(t.switches.At(t.cfg.Segment.Into(s.At)))
}
