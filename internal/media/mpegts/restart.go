package mpegts

// A counter may start anew with no flag: from 0 in each file of a segmenter, and from anywhere where a stitcher has joined two.
// A loss of whole units looks just the same, so only timestamps can tell. See journal/bugs/counters-that-restart-make-gaps.md.

// restartsAt reports whether the jump of a counter to a packet that starts a unit is such a one. A jump to 0 is rarely a loss, so it is left
// to the reader to find one. Any other usually is, and is believed only if the timestamps go on with no room for a frame.
func (state *pid) restartsAt(packet []byte) bool {
	if state.untimed {
		return false
	}
	return packet[3]&15 == 0 || state.stream != nil && state.goesOnWith(unitOf(state.stream, payloadOf(packet)))
}

func (state *pid) goesOnWith(next Unit) bool {
	before, last := state.newest[0], state.newest[1]
	if state.open {
		before, last = last, unitOf(state.stream, state.body)
	}
	switch {
	case !last.Timed || !next.Timed || Between(last.DTS, next.DTS) <= 0:
	case state.stream.Kind == Pictures:
		frame := Between(before.DTS, last.DTS)
		return before.Timed && Between(last.DTS, next.DTS) < frame*8/5 // pulldown adds a half, and a loss after that two thirds
	case state.stream.Kind == Sound:
		var meter SoundMeter
		meter.Missing(last)
		isRead := meter.played > 0
		return isRead && meter.Missing(next) == 0
	}
	return false
}
