package routes

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/policy"
)

// NoteFlows adds to the scene of slot n what decides whether bytes that are slow to cross are waited for.
func (ch *Channel) NoteFlows(scene *policy.Scene, n timeline.Slot) {
	scene.Unpaired = true
	for site, p := range ch.MembershipAt(n).Peers {
		if p.Live() {
			scene.Peers[site].FlowsUntil = p.FlowsUntil()
			scene.Unpaired = scene.Unpaired && (p.Starting || ch.BeganApart(p, scene.Late))
		}
	}
}

// MarkFetchFailing marks the peer whose bytes do not come. If the other is gone or no better, the fault may be here.
// A failure is forgotten in time, and at once if the peer's going explains it.
func (ch *Channel) MarkFetchFailing(sites *policy.Sites, n timeline.Slot) {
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
	if sound == outcome.Sites-1 {
		ch.markTrailing(sites, n)
	}
}

// markTrailing passes over a peer whose fetches only just succeed. It has been failing for no time, so no slot gives it up for that.
func (ch *Channel) markTrailing(sites *policy.Sites, n timeline.Slot) {
	peers := ch.MembershipAt(n).Peers
	for site, p := range peers {
		if p != nil && p.FetchesTrail(peers[ch.Site.Third(p.Site)]) {
			sites.Peers[site].FetchFailing, sites.Peers[site].FetchFailingSince = true, ch.Clock.Running()
		}
	}
}
