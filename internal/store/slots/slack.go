package slots

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/policy"
)

// Slack returns how much longer than usual slot n is waited for, because its next move may be waiting in a queue. Whatever
// replaced that move would wait in the same one. A peer's queue counts only if the slot cannot be decided without that peer.
func (ch *Channel) Slack(n timeline.Slot) time.Duration {
	slack := policy.SlackFor(ch.Clock.Behind())
	a, b := ch.Site.Others()
	peers := &ch.MembershipAt(n).Peers
	switch hasA, hasB := peers[a].Live(), peers[b].Live(); {
	case hasA && !hasB:
		slack += peers[a].Slack()
	case hasB && !hasA:
		slack += peers[b].Slack()
	}
	return slack
}
