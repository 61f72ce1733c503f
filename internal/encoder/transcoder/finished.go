package transcoder

import (
	"time"

	"lockstep/internal/plan/config"
)

// lastFramesWithin is how far past a channel's end the feed may still bring frames from before it, since sound and pictures
// are not multiplexed in step, and a decoder needs later pictures to give out earlier ones.
const lastFramesWithin = 3 * time.Second

// Finished reports whether the feed has passed the channel's end. With no feed, it goes by the channel's time.
func (t *Transcoder) Finished() bool {
	return t.cfg.End != config.Forever && t.timeTeller().sourceNow() > t.cfg.Segment.Times(t.cfg.End)+lastFramesWithin
}
