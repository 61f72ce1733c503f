package health

import (
	"time"

	"lockstep/internal/store/policy"
)

// pace is how long a peer takes to answer at best.
type pace struct {
	best   time.Duration
	bestAt time.Duration // running time; 0 before the first answer
}

// note takes a round trip. The best one ages, so that a link that has moved to a longer path is forgiven.
func (p *pace) note(roundTrip, now time.Duration) {
	if p.bestAt == 0 || roundTrip <= p.best || now-p.bestAt > policy.PaceMemory {
		p.best, p.bestAt = roundTrip, now
	}
}

// BestRoundTrip returns how long the peer has lately taken to answer at best.
func (p *Peer) BestRoundTrip() time.Duration { return p.pace.best }

// Inbound is how long a peer's envelopes take to come. The two clocks are unrelated, so only differences mean anything.
type Inbound struct {
	least time.Duration // this store's clock less the peer's, for an envelope that met no queue
	Queue time.Duration // what the last one took more
}

// Note takes an envelope's arrival less its sending. It cannot have queued for longer than its round trip was over
// the best: the rest is a clock that stood still or began again.
func (in *Inbound) Note(transit, roundTripExcess time.Duration) {
	in.Queue = max(0, min(transit-in.least, roundTripExcess))
	in.least = transit - in.Queue
}

// InboundQueue returns how long the peer's last envelope queued on its way here.
func (p *Peer) InboundQueue() time.Duration { return p.inbound.Queue }
