package uploader

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/cue"
)

// maxSplices has room for the start and the end of each signal that a store keeps.
const maxSplices = 2 * cue.MaxSignals

// noteSplices remembers where signals want keyframes. That outlasts the signals, which are not stated through a long break.
// A splice that is called off keeps its keyframe, which does no harm.
func (ch *Channel) noteSplices(signals ...cue.Signal) {
	for _, s := range signals {
		for _, at := range s.Splices() {
			if !slices.Contains(ch.splices, at) {
				ch.splices = append(ch.splices[max(0, len(ch.splices)+1-maxSplices):], at)
			}
		}
	}
}

// SpliceFrames returns, in order, the frames of a grid in [from, to) that must be keyframes though they start no slot.
func (ch *Channel) SpliceFrames(g *timeline.Grid, from, to int64) (frames []int64) {
	if len(ch.splices) == 0 {
		return nil
	}
	earliest := g.FrameTime(from-1) - time.Millisecond
	for _, at := range ch.splices {
		if at < earliest {
			continue
		}
		if k := cue.FrameAt(g, at); from <= k && k < to && k != g.FirstFrame(g.SlotOf(k)) {
			frames = append(frames, k)
		}
	}
	slices.Sort(frames)
	return slices.Compact(frames)
}
