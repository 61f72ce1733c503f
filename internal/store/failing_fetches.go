package store

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
)

// A sick site talks promptly and delivers nothing. Slots that are on time find that out and eject it. Late ones come
// in crowds and blame nobody, so each would wait for it anew, and a short window takes three of them in a row.
// So they go by how the last fetch from that store ended, whatever its channel.

// yield is how the last fetch from a peer for a live window ended, and whether its bytes are coming.
type yield struct {
	failed bool          // through the peer's fault
	began  time.Duration // in running time
	since  time.Duration // when the first of an unbroken run of failures ended

	flowsUntil time.Duration // see policy.Peer
}

// Arrived says that so many more bytes of media have come from a store, whether or not they end a fetch.
func (s *Store) Arrived(from string, bytes int64, now timeline.Instant) {
	s.advance(now)
	if p := s.peers[from]; p != nil {
		earned := max(p.yield.flowsUntil, s.running()) + policy.TimeAtMinRate(bytes)
		p.yield.flowsUntil = min(earned, s.running()+policy.LiveSilence)
	}
}

// noteFlows adds to the scene of slot n what decides whether bytes that are slow to cross are waited for.
func (ch *channel) noteFlows(scene *policy.Scene, n timeline.Slot) {
	scene.Unpaired = true
	for site, p := range ch.membershipAt(n).peers {
		if ch.s.live(p) {
			scene.Peers[site].FlowsUntil = p.yield.flowsUntil
			scene.Unpaired = scene.Unpaired && (p.starting || ch.beganApart(p, scene.Late))
		}
	}
}

// beganApart reports whether a slot that is so late began before this store and p were well in touch.
func (ch *channel) beganApart(p *peer, late time.Duration) bool {
	return late+2*ch.segment > ch.s.ranSince(p.liveSince)
}

func (y *yield) note(failed bool, began, now time.Duration) {
	if !y.failed {
		y.since = now
	}
	y.failed, y.began = failed, began
}

// markFetchFailing marks the peer whose bytes do not come. If the other is gone or no better, the fault may be here.
// A failure is forgotten in time, and at once if the peer's going explains it.
func (ch *channel) markFetchFailing(sites *policy.Sites, n timeline.Slot) {
	s := ch.s
	var fetchFailing *policy.Peer
	sound := 0
	for site, p := range ch.membershipAt(n).peers {
		switch {
		case !s.live(p):
		case p.yield.failed && p.yield.began >= p.liveSince && s.ranSince(p.yield.began) < policy.FirstEjection:
			fetchFailing = &sites.Peers[site]
			fetchFailing.FetchFailingSince = max(p.yield.since, p.liveSince)
		default:
			sound++
		}
	}
	if fetchFailing != nil && sound > 0 {
		fetchFailing.FetchFailing = true
	}
}
