package store

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
)

// A sick site talks promptly and delivers nothing. Slots that are on time find that out and shun it. Late ones come
// in crowds and blame nobody, so each would wait for it anew, and a short window takes three of them in a row.
// So they go by how the last fetch from that store ended, whatever its channel.

// yield is how the last fetch from a peer for a live window ended.
type yield struct {
	failed bool          // through the peer's fault
	began  time.Duration // in running time
	since  time.Duration // when the first of an unbroken run of failures ended
}

func (y *yield) note(failed bool, began, now time.Duration) {
	if !y.failed {
		y.since = now
	}
	y.failed, y.began = failed, began
}

// markBarren marks the peer whose bytes do not come. If the other is gone or no better, the fault may be here.
// A failure is forgotten in time, and at once if the peer's going explains it.
func (ch *channel) markBarren(sites *policy.Sites, n timeline.Slot) {
	s := ch.s
	var barren *policy.Peer
	sound := 0
	for site, p := range ch.seatAt(n).peers {
		switch {
		case !s.live(p):
		case p.yield.failed && p.yield.began >= p.liveSince && s.ranSince(p.yield.began) < policy.FirstShun:
			barren = &sites.Peers[site]
			barren.BarrenSince = max(p.yield.since, p.liveSince)
		default:
			sound++
		}
	}
	if barren != nil && sound > 0 {
		barren.Barren = true
	}
}
