package transfer

import (
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// HasRoomForLate reports whether a late copy may be fetched from a peer. It shares the link with repairs, which also wait for a second site.
func (s *Scheduler) HasRoomForLate(from *health.Peer) bool {
	return s.HasRoom(policy.RepairFetch, from)
}

// FetchLate gets the late copy that a peer offers.
func (s *Scheduler) FetchLate(cfg *config.Channel, from *health.Peer, topic wire.Topic, offer *wire.LateOffer) {
	ref := slots.Ref{Channel: cfg, Track: int(offer.Track), Slot: offer.Slot}
	s.begin(policy.RepairFetch, from, Fetch{Ref: ref, Value: offer.Value, Late: offer, LateTopic: topic})
}
