package transcoder

import (
	"slices"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

// A stream that falls silent may have ended, or may only be held up on its way. Its run is cut either way, so that ffmpeg gives what
// it holds and no store waits for the rest. If the stream then goes on unbroken, however much later, another run takes up the
// unfinished slot from the past. That is on air if it is in time, and otherwise a late copy.

// stall is where a lane broke off because its stream fell silent.
type stall struct {
	lane   lane
	stream *mpegts.Stream
	from   timeline.Slot // the first that had not come whole
}

// stall cuts a run whose stream is silent. A feed that the other input covers leaves the slots to that.
func (r *Run) stall() {
	from := r.firstUnmade()
	for from < r.until && r.cutters[0].hasRead(from) {
		from++
	}
	if f := r.feed; !r.ending && from < r.until && !f.isCovered {
		f.stalls = append(f.stalls, stall{r.lane, r.input.stream, from})
	}
	r.cut()
}

// forgetStalls is called when a stream turns out not to have gone on unbroken.
func (f *feed) forgetStalls(s *mpegts.Stream) {
	f.stalls = slices.DeleteFunc(f.stalls, func(st stall) bool { return st.stream == s })
}

// resume is called before the runs get a stream's next unit.
func (f *feed) resume(s *mpegts.Stream) {
	for _, st := range f.stalls {
		a, placed := f.anchorOf(st.from)
		if st.stream != s || !placed || !f.clock.timed {
			continue
		}
		// Failing a keyframe in time for the slot, the oldest makes the most of those after it.
		start := slices.IndexFunc(f.past.events, f.isKeyframe)
		for i, e := range f.past.events {
			if f.startsInTime(e, st.from, a) {
				start = i
			}
		}
		if start >= 0 {
			f.say("the feed was held up, and is encoded again from where it stopped", "slot", st.from)
			f.startFromPast(st.from, start, a, st.lane, st.lane+1)
		}
	}
	f.forgetStalls(s)
}
