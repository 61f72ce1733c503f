package supply

import (
	"slices"
	"time"

	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// SteadyFor returns how long the statuses can go untended, or 0 if they may change at any moment. That takes an encoder
// which speaks for itself and is on time, disks with room, and peers in reach that have this store's status and have stated theirs.
// It lasts until that encoder would count as silent. Subtitles and the adapter's uploads change a status without notice.
func (ch *Channel) SteadyFor() time.Duration {
	own := &ch.statuses.own
	if !ch.EncoderReports() || own.Encoder != wire.EncoderOnTime || ch.Room.Fullness != wire.Roomy || slices.ContainsFunc(ch.tracks, (*Track).IsText) {
		return 0
	}
	for i := range ch.statuses.peers {
		ps := &ch.statuses.peers[i]
		if ps.p.Live() && (!ps.current() || ps.mayLack(own.Serial) || ps.p.Fullness != wire.Roomy) {
			return 0
		}
	}
	return policy.Patience(ch.Segment, false) - ch.Clock.RanSince(ch.progressSource.heardAt)
}
