package transcoder

import (
	"slices"
	"time"

	"lockstep/internal/encoder/tape"
	"lockstep/internal/plan/config"
)

const (
	// lastFramesWithin is how far past a channel's end the feed may still bring frames from before it, since sound and pictures
	// are not multiplexed in step, and a decoder needs later pictures to give out earlier ones.
	lastFramesWithin = 3 * time.Second
	// longestStall is how long a feed that has fallen silent before its channel's end is waited for. It is more than a gateway waits.
	longestStall = 25 * time.Second
)

// Finished reports whether the feed has passed the channel's end. With no feed, it goes by the channel's time.
func (t *Transcoder) Finished() bool {
	if t.cfg.End == config.Forever {
		return false
	}
	hasPassed := t.timeTeller().sourceNow() > t.cfg.Segment.Times(t.cfg.End)+lastFramesWithin
	return hasPassed && !slices.ContainsFunc(t.feeds, (*feed).mayBeHeldUp)
}

// mayBeHeldUp reports whether the feed has broken off in a slot of the channel's, and may yet go on from there.
func (f *feed) mayBeHeldUp() bool {
	isOpen := slices.ContainsFunc(f.stalls, func(st stall) bool { return st.lane == picturesLane && st.from < f.cfg.End })
	return isOpen && f.now.Mono-f.clock.at < longestStall
}

// isPutOffPastEnd reports whether a piece came before its channel's end, and lies after it since the channel is well ahead of the clock.
func (p *piece) isPutOffPastEnd(cfg *config.Channel) bool {
	if cfg.End == config.Forever || !cfg.Feed.FindOffset || p.label.First == tape.None || len(p.stretch.anchors) == 0 {
		return false
	}
	last, _ := p.timeOf(cfg, p.label.Last)
	isAhead := last-p.label.Ended.Sub(cfg.Epoch) > cfg.SegmentDuration()
	return isAhead && last >= cfg.Segment.Times(cfg.End) && p.label.Began.Before(cfg.Start(cfg.End))
}

// isNearItsEnd reports whether the channel is. A late feed is then not put off, which would take its last pictures past the end.
func (t *Transcoder) isNearItsEnd() bool {
	return t.cfg.End != config.Forever && t.channelNow()+longestStall >= t.cfg.Segment.Times(t.cfg.End)
}
