package transcoder

import (
	"slices"
	"time"

	"lockstep/internal/media/mpegts"
)

// An ffmpeg that is short of processors trails its feed. At the next keyframe a new one then takes the live slots, while it
// finishes those that it owes. If that takes as long again, it is ended, and they are made from the tape when there is time.

// MaxBehind is how far ffmpeg may trail the feed, or the end of its input. It bounds the input that waits in memory.
const MaxBehind = 15 * time.Second

// watchPace takes the time that the feed has reached.
func (r *Run) watchPace(reached time.Duration) {
	f := r.feed
	r.behind = 0
	for _, c := range r.cutters {
		if len(c.pending) > 0 {
			r.behind = max(r.behind, reached-r.cfg.Segment.Times(c.pending[0]+1))
		}
	}
	switch {
	case r.ending && f.now.Mono-r.cutAt > MaxBehind:
		r.putOff(r.from)
	case r.ending:
	case r.behind >= 2*MaxBehind:
		r.cut() // no keyframe has come
	case r.behind >= MaxBehind && !r.yields:
		f.say("ffmpeg cannot keep up with the feed, so another takes the live slots", "behind", r.behind.Round(time.Second))
		f.failures[r.lane] = "it cannot keep up with the feed"
		r.yields = true
	}
}

// yieldAt leaves to the next run the slots that one which starts at a keyframe can make.
func (r *Run) yieldAt(key mpegts.Unit) {
	if r.yields && !r.ending && r.feed.eventAt >= r.feed.launchAt {
		r.handOver(r.cfg.Segment.Into(r.timeOf(key.PTS)+soundAhead) + 1)
	}
}

// isCatchingUp reports whether an ffmpeg that is at work trails the feed by a segment.
func (f *feed) isCatchingUp() bool {
	return slices.ContainsFunc(f.runs, func(r *Run) bool {
		return !r.over && r.behind > r.cfg.SegmentDuration() && f.now.Mono-r.gaveAt < MaxBehind
	})
}

// longestPending returns how far a run's input may be past the start of a slot that it owes.
func (r *Run) longestPending() time.Duration { return 3*MaxBehind + soundSkew + 2*r.cfg.Duration() }
