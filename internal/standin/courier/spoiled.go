package courier

import (
	"lockstep/internal/cluster/wire"
	"lockstep/internal/media/timeline"
)

// Spoil says that frames are missing from a slot that is still being made. Stores are told with the next Report,
// due or not, so that they can turn to another site. The slot stays owed.
func (t *Track) Spoil(n timeline.Slot) {
	if noted := &t.spoiled[n&1]; *noted != n+1 {
		*noted, t.channel.courier.stateAt = n+1, 0
	}
}

// spoiled returns the spoiled slots that may be undecided.
func (ch *Channel) spoiled() (all []wire.Spoiled) {
	for i, t := range ch.tracks {
		for _, past := range t.spoiled {
			if past > 0 && past >= ch.current {
				all = append(all, wire.Spoiled{Track: uint8(i), Slot: past - 1})
			}
		}
	}
	return all
}
