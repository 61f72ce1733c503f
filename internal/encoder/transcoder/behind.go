package transcoder

import (
	"time"

	"lockstep/internal/media/mpegts"
)

// An ffmpeg that is short of processors trails its feed. At the next keyframe a new one then takes the live
// slots, while it finishes those that it owes. A second that trails is left to catch up, since a third would only slow both.

const (
	// MaxBehind is how far ffmpeg may trail the feed, or the end of its input, before its slots are a backlog.
	MaxBehind = 15 * time.Second
	// LongestBehind bounds the input that waits in memory for one ffmpeg, and the time that it then has to finish.
	LongestBehind = 90 * time.Second
	// mostBacklogs bounds a lane's ffmpegs that work one off.
	mostBacklogs = 2
)

// watchPace takes the time that the feed has reached.
func (r *Run) watchPace(reached time.Duration) {
	f := r.feed
	owes, behind := false, time.Duration(0)
	for _, c := range r.cutters {
		if len(c.pending) > 0 {
			owes, behind = true, max(behind, reached-r.cfg.Segment.Times(c.pending[0]+1))
		}
	}
	isStuck, sinceCut := f.now.Mono-r.gaveAt > MaxBehind, f.now.Mono-r.cutAt
	switch {
	case !r.ending && !r.yields && behind >= MaxBehind && (r.backlogsBefore() == 0 || isStuck || behind >= LongestBehind-MaxBehind):
		f.say("ffmpeg cannot keep up with the feed, so another takes the live slots", "behind", behind.Round(time.Second))
		f.failures[r.lane] = "it cannot keep up with the feed"
		r.yields = true
	case !r.ending && behind >= LongestBehind:
		r.cut() // no keyframe has come
	case !r.ending || sinceCut <= MaxBehind:
	case !owes:
		r.abort()
	case sinceCut > LongestBehind || r.backlogsBefore() >= mostBacklogs:
		f.say("ffmpeg has not caught up, so the slots that it owes are short at this site")
		r.abort()
	}
}

// yieldAt leaves to the next run the slots that one which starts at a keyframe can make.
func (r *Run) yieldAt(key mpegts.Unit) {
	if r.yields && !r.ending && r.feed.eventAt >= r.feed.launchAt {
		r.handOver(r.cfg.Segment.Into(r.timeOf(key.PTS)+soundAhead) + 1)
	}
}

// backlogsBefore counts the lane's older runs that are still finishing.
func (r *Run) backlogsBefore() (count int) {
	for _, other := range r.feed.runs {
		if other == r {
			break
		}
		if other.lane == r.lane && (other.ending || other.yields) && !other.over {
			count++
		}
	}
	return count
}

// longestPending returns how far a run's input may be past the start of a slot that it owes.
func (r *Run) longestPending() time.Duration { return LongestBehind + soundSkew + 2*r.cfg.Duration() }
