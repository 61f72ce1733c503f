package presentation

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// WithMedia returns a coded record that also has the format of a track's media from slot n on. A slot names the record from
// before its own outcome, so the last one that was named may lack that. Bytes that cannot be read change nothing.
func WithMedia(coded []byte, ch *config.Channel, track int, n timeline.Slot, init []byte) []byte {
	r, err := Decode(coded)
	if err != nil || ch.Tracks[track].Kind == config.Text {
		return coded
	}
	f, err := NewFormat(ch, track, n, Published, init)
	if err != nil || !r.Add(f) {
		return coded
	}
	return r.Encode()
}
