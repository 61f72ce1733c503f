package store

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

// meetOwners makes the channel's owners its subscribers. Those of the last file stay for one more
// subscription, since they may not have this file yet.
func (ch *channel) meetOwners() {
	for i := range ch.subscribers {
		if sub := &ch.subscribers[i]; sub.owner {
			sub.owner, sub.askedAt = false, ch.Clock.Now.Mono
		}
	}
	for _, region := range ch.s.cluster.Regions {
		for _, name := range ch.s.cluster.Owners(region.Name, ch.Cfg) {
			if p := ch.s.peers.Named(name); p != nil {
				ch.subscriber(p).owner = true
			}
		}
	}
}

// subscriber starts or renews p's subscription.
func (ch *channel) subscriber(p *health.Peer) *subscriber {
	i := slices.IndexFunc(ch.subscribers, func(sub subscriber) bool { return sub.Peer == p })
	if i < 0 {
		ch.dropExpired()
		i, ch.subscribers = len(ch.subscribers), append(ch.subscribers, subscriber{Peer: p})
	}
	ch.subscribers[i].askedAt = ch.Clock.Now.Mono
	return &ch.subscribers[i]
}

func (ch *channel) dropExpired() {
	ch.subscribers = slices.DeleteFunc(ch.subscribers, func(sub subscriber) bool {
		return !sub.owner && ch.Clock.Since(sub.askedAt) > wire.SubscriptionLasts
	})
}

func (ch *channel) tellPackagers(m wire.Message) {
	ch.dropExpired()
	for _, sub := range ch.subscribers {
		if ch.Clock.Since(sub.HeardAt) < policy.EchoWithin {
			ch.Tell(sub.Peer, m)
		}
	}
}
