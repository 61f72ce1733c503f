package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
)

// Arrived says that so many more bytes of media have come from a store, whether or not they end a fetch.
func (s *Store) Arrived(from string, bytes int64, now timeline.Instant) {
	s.clock.Advance(now)
	p := s.peers.Named(from)
	if p != nil {
		p.NoteBytes(bytes)
	}
}

// noteFlows adds to the scene of slot n what decides whether bytes that are slow to cross are waited for.
func (ch *channel) noteFlows(scene *policy.Scene, n timeline.Slot) {
	scene.Unpaired = true
	for site, p := range ch.MembershipAt(n).Peers {
		if p.Live() {
			scene.Peers[site].FlowsUntil = p.FlowsUntil()
			scene.Unpaired = scene.Unpaired && (p.Starting || ch.BeganApart(p, scene.Late))
		}
	}
}

// markFetchFailing marks the peer whose bytes do not come. If the other is gone or no better, the fault may be here.
// A failure is forgotten in time, and at once if the peer's going explains it.
func (ch *channel) markFetchFailing(sites *policy.Sites, n timeline.Slot) {
	var fetchFailing *policy.Peer
	sound := 0
	for site, p := range ch.MembershipAt(n).Peers {
		since, failing := p.FetchesFailing()
		switch {
		case !p.Live():
		case failing:
			fetchFailing = &sites.Peers[site]
			fetchFailing.FetchFailingSince = since
		default:
			sound++
		}
	}
	if fetchFailing != nil && sound > 0 {
		fetchFailing.FetchFailing = true
	}
}
