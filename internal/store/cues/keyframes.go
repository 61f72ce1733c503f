package cues

import (
	"slices"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/store/slots"
)

// MissesSplice reports whether a break starts or ends inside a copy of slot n, at a picture that is not within a frame of a keyframe.
func (ch *Channel) MissesSplice(t *slots.Track, n timeline.Slot, keyframes outcome.Keyframes, init []byte) bool {
	track := &ch.Cfg.Tracks[t.Index]
	if ch.cues == nil || track.Kind != config.Video || !ch.gate.Writes(outcome.Recorded) {
		return false
	}
	g := &track.Grid
	return slices.ContainsFunc(ch.cues.Splices(), func(at time.Duration) bool {
		if ch.SlotAt(at) != n {
			return false
		}
		parsed, _ := cmaf.ParseInit(init) // it has been parsed before
		position := cue.FrameAt(g, at-timeline.NewRatio(1, g.Timescale).Times(parsed.Delay)) - g.FirstFrame(n)
		isNear := func(key int64) bool { return position-1 <= key && key <= position+1 }
		return 0 < position && position < g.Frames(n) && !slices.ContainsFunc(slices.Collect(keyframes.Each), isNear)
	})
}
