package transcoder

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/media/mpegts"
)

// ffmpeg is told where to put keyframes when it starts, and cannot be told later. So when a cue names a new splice, another
// ffmpeg takes over at the feed's next keyframe, as at a change of format. That is in time if the keyframe is at the splice or before it.
// See journal/cutting-at-splices.md.

// splicesFrom returns the frames from one on at which an output's track needs a keyframe.
func (o *output) splicesFrom(frame int64) []int64 {
	g := &o.cutter.track.Grid
	return o.run.feed.out.SpliceFrames(g, frame, g.FirstFrame(min(o.run.until, g.SlotOf(frame)+g.Segment.Into(24*time.Hour))))
}

// spliceTerms returns what ffmpeg's expression for forced keyframes adds for the output's splices.
func (o *output) spliceTerms() (terms string) {
	for _, k := range o.splices {
		terms += fmt.Sprintf("+eq(n,%d)", k-o.anchor)
	}
	return terms
}

// missesSplice reports whether the run's ffmpeg would make no keyframe at some splice, and one that started at key would.
func (r *Run) missesSplice(key mpegts.Unit) bool {
	return slices.ContainsFunc(r.outputs, func(o *output) bool {
		return !o.cutter.track.Copy && slices.ContainsFunc(o.splicesFrom(o.takenOverAt(r.timeOf(key.PTS))), func(k int64) bool { return !slices.Contains(o.splices, k) })
	})
}
