package uploader

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
)

// Spoil says that frames are missing from a slot that is still being made. Stores are told with the next Report,
// due or not, so that they can turn to another site. The slot stays pending.
func (t *Track) MarkIncomplete(n timeline.Slot) {
	if noted := &t.incomplete[n&1]; *noted != n+1 {
		*noted, t.channel.uploader.stateAt = n+1, 0
	}
}

// incomplete returns the incomplete slots that may be undecided.
func (ch *Channel) incomplete() (all []wire.Incomplete) {
	for i, t := range ch.tracks {
		for _, past := range t.incomplete {
			if past > 0 && past >= ch.current {
				all = append(all, wire.Incomplete{Track: uint8(i), Slot: past - 1})
			}
		}
	}
	return all
}
