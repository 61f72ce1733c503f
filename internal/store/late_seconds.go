package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/late"
)

// This file fetches the late copies that other sites offer, also of a channel that is in no plan any more.

// hearLateOffer takes an offer or its answer. An offer that cannot be taken up now is repeated.
func (s *Store) hearLateOffer(p *health.Peer, topic wire.Topic, offer *wire.LateOffer) {
	key := late.Key{Channel: topic.ID, Track: offer.Track, Slot: offer.Slot}
	if offer.Held || offer.Lost {
		s.lateCopies.HearHolder(p, key, offer)
		return
	}
	s.book.LateCopies.NoteUpload(key, offer)
	if ch := s.channels[topic.ID]; ch != nil && ch.Fingerprint == topic.Fingerprint && ch.track(offer.Track) != nil {
		if t := ch.track(offer.Track).lateCopies; t.Confirm(p, offer) || !t.Admits(offer.Slot) {
			return
		}
	}
	cfg := s.configForLate(topic, offer)
	if cfg != nil && len(offer.Init) > 0 && s.fetches.HasRoomForLate(p) && s.lateCopies.BeginFetch(key) {
		s.fetches.FetchLate(cfg, p, topic, offer)
	}
}

// configForLate returns the channel of an offer, which is only a name if neither store's plan has it. It returns nil if they disagree.
func (s *Store) configForLate(topic wire.Topic, offer *wire.LateOffer) *config.Channel {
	switch ch := s.channels[topic.ID]; {
	case ch != nil && ch.Fingerprint != 0 && ch.Fingerprint != topic.Fingerprint:
	case ch != nil && ch.Cfg != nil && ch.track(offer.Track) != nil:
		return ch.Cfg
	case (ch == nil || ch.Cfg == nil) && config.NameID(offer.Channel) == topic.ID:
		return &config.Channel{Name: offer.Channel}
	}
	return nil
}

// endLateFetch ends the fetch of a second copy, which is at a place unless it failed.
func (s *Store) endLateFetch(f *Fetch, at Location, peersFault bool, now timeline.Instant) {
	s.clock.Advance(now)
	s.fetches.End(f, peersFault)
	topic, offer := f.LateTopic, f.Late
	s.lateCopies.EndFetch(late.Key{Channel: topic.ID, Track: offer.Track, Slot: offer.Slot})
	if at != (Location{}) && s.configForLate(topic, offer) != nil {
		s.trackForLate(topic, int(offer.Track)).lateCopies.KeepSecond(s.peers.Named(f.From), offer, Copy{Value: f.Value, At: at})
	}
	s.fetches.StartRepairs()
}
