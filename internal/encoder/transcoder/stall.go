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
		if st.stream == s {
			f.say("the feed was held up, and is encoded again from where it stopped", "slot", st.from)
			heardAt := f.heardAt[s]
			f.heardAt[s] = f.now.Mono // or silence would take the place of a sound that the past has
			f.takeUp(st.lane, st.from)
			f.heardAt[s] = heardAt
		}
	}
	f.forgetStalls(s)
}

// takeUp has a lane make slot n, from the last keyframe of the past that is in time for it. Failing that, the oldest makes the most of those after it.
func (f *feed) takeUp(l lane, n timeline.Slot) {
	a, placed := f.anchorOf(n)
	start := slices.IndexFunc(f.past.events, f.isKeyframe)
	if !placed || !f.clock.timed || start < 0 {
		return
	}
	for i, e := range f.past.events {
		if f.startsInTime(e, n, a) || l == picturesLane && f.isKeyframe(e) && f.place(e.unit.PTS, a) <= f.cfg.Segment.Times(n)+rounding {
			start = i
		}
	}
	f.startFromPast(n, start, a, l, l+1)
}
