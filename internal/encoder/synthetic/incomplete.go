package synthetic

import "time"

// foretell says which of a stream's open slots will probably be short: later frames have passed a hole in
// it, or the input has stopped. It closes none, since the frames may only be late.
func (ch *channel) foretell(s *stream, now time.Duration) {
	patience := ch.patience()
	// Frames may be lying unread while the encoder is short of processors, so only silence since then counts.
	silent := now-max(s.heardAt, ch.encoder.lateAt) > patience+s.Grid.FrameTime(1)-s.Grid.FrameTime(0)
	if silent {
		ch.handOver(s, now)
	} else if len(s.tokens) > 0 {
		return // frames are held only while no open slot has a hole
	}
	for _, tap := range s.Taps {
		t := ch.tracks[tap.Track]
		for _, c := range t.cuts {
			if !c.closed && (silent || s.newest >= t.grid.FrameTime(c.first+int64(c.have))+patience) {
				t.out.MarkIncomplete(c.slot)
			}
		}
	}
}
