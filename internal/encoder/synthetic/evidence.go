package synthetic

import (
	"encoding/binary"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cmsd"
)

// evidenceOf returns the box that describes a complete cut's pictures, if the encoder has that habit. The tokens stand for the feed's payload.
func (t *track) evidenceOf(c *cut) []byte {
	if !t.channel.encoder.node.Habits.Measures || !c.complete() || t.channel.cfg.Tracks[t.index].Kind != config.Video {
		return nil
	}
	const tokenSize = 4
	e := outcome.Evidence{Measured: true, Pictures: uint32(len(c.tokens)), Size: uint32(tokenSize * len(c.tokens))}
	var black int64
	for _, token := range c.tokens {
		e.Fingerprint = feed.Mix(e.Fingerprint, uint64(token))
		if token == feed.Black {
			black++
		}
	}
	e.Black = uint32((t.grid.FrameTime(black) - t.grid.FrameTime(0)).Milliseconds())
	binary.BigEndian.PutUint32(e.Samples[:], uint32(c.tokens[0]))
	binary.BigEndian.PutUint32(e.Samples[tokenSize:], uint32(c.tokens[len(c.tokens)/2]))
	return cmsd.AppendBox(nil, e)
}
