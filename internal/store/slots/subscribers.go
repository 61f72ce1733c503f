package slots

import (
	"slices"
	"time"

	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// subscriber is a packager to which a channel is announced.
type subscriber struct {
	*health.Peer
	owner   bool // by the cluster file, so it need not ask
	askedAt time.Duration
}

// MeetOwners makes the channel's owners its subscribers. Those of the last file stay for one more
// subscription, since they may not have this file yet.
func (ch *Channel) MeetOwners() {
	for i := range ch.Subscribers {
		if sub := &ch.Subscribers[i]; sub.owner {
			sub.owner, sub.askedAt = false, ch.Clock.Now.Mono
		}
	}
	for _, region := range ch.Cluster.Regions {
		for _, name := range ch.Cluster.Owners(region.Name, ch.Cfg) {
			if p := ch.Peers.Named(name); p != nil {
				ch.subscriber(p).owner = true
			}
		}
	}
}

// Subscribe has the channel announced to a packager for a while.
func (ch *Channel) Subscribe(p *health.Peer) { ch.subscriber(p) }

// subscriber starts or renews p's subscription.
func (ch *Channel) subscriber(p *health.Peer) *subscriber {
	i := slices.IndexFunc(ch.Subscribers, func(sub subscriber) bool { return sub.Peer == p })
	if i < 0 {
		ch.DropExpired()
		i, ch.Subscribers = len(ch.Subscribers), append(ch.Subscribers, subscriber{Peer: p})
	}
	ch.Subscribers[i].askedAt = ch.Clock.Now.Mono
	return &ch.Subscribers[i]
}

func (ch *Channel) DropExpired() {
	ch.Subscribers = slices.DeleteFunc(ch.Subscribers, func(sub subscriber) bool {
		return !sub.owner && ch.Clock.Since(sub.askedAt) > wire.SubscriptionLasts
	})
}

// TellPackagers is Tell for every subscriber that has lately been heard.
func (ch *Channel) TellPackagers(m wire.Message) {
	ch.DropExpired()
	for _, sub := range ch.Subscribers {
		if ch.Clock.Since(sub.HeardAt) < policy.EchoWithin {
			ch.Tell(sub.Peer, m)
		}
	}
}
