package transcodernode

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/plan/config"
)

// firstLook is how long an encoder that starts just after a channel's end listens to learn whether the feed has got that far.
const firstLook = 3 * time.Second

// booking is a channel's use of its input.
type booking struct {
	cfg      *config.Channel
	address  config.FeedAddress
	began    time.Time // when this encoder took the channel on
	finished bool      // the feed has passed the channel's end
	holds    bool      // set by assignInputs

	isStarting bool // its push has come, and the control log has yet to start it
}

// assignInputs says which channels hold their inputs now. A channel wants its input from just before its first slot could
// come, on a feed that is as far ahead as max_source_skew allows, until the feed has passed its end. Where two want
// one port for different sockets, the one that is nearer to being on air by the host's clock has it.
func assignInputs(bookings []*booking, now time.Time, maxSkew time.Duration) {
	var wanting []*booking
	for _, b := range bookings {
		b.holds = false
		if b.wants(now, maxSkew+config.PortHandover) {
			wanting = append(wanting, b)
		}
	}
	slices.SortFunc(wanting, func(a, b *booking) int {
		return cmp.Or(cmp.Compare(a.offAirBy(now), b.offAirBy(now)), cmp.Compare(a.cfg.Name, b.cfg.Name))
	})
	byPort := map[uint16][]*booking{}
	for _, b := range wanting {
		holders := byPort[b.address.Port]
		b.holds = !slices.ContainsFunc(holders, func(holder *booking) bool { return holder.address.Excludes(b.address) })
		if b.holds {
			byPort[b.address.Port] = append(holders, b)
		}
	}
}

func (b *booking) wants(now time.Time, margin time.Duration) bool {
	return b.isStarting || !b.isOver(now) && b.offAirBy(now) <= margin
}

// isOver needs the host's clock to agree, since timestamps that have jumped ahead may come back.
func (b *booking) isOver(now time.Time) bool {
	return b.finished && b.offAirBy(now) > 0 && now.Sub(b.began) >= firstLook
}

// offAirBy returns how long it is until the channel starts, or since it ended; 0 while it is on air.
func (b *booking) offAirBy(now time.Time) time.Duration {
	if b.cfg.End != config.Forever && now.After(b.cfg.Start(b.cfg.End)) {
		return now.Sub(b.cfg.Start(b.cfg.End))
	}
	return max(b.cfg.Start(b.cfg.First).Sub(now), 0)
}
