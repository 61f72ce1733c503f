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

	boot      uint64 // of its last question
	hasWanted bool   // it has asked for live rows since it started
}

// MeetOwners makes the channel's owners its subscribers. Those of the last file stay for one more
// subscription, since they may not have this file yet.
func (ch *Channel) MeetOwners() {
	for i := range ch.subscribers {
		if sub := &ch.subscribers[i]; sub.owner {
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

// NoteBoot takes the number that a packager draws at each start.
func (ch *Channel) NoteBoot(p *health.Peer, boot uint64) {
	sub := ch.subscriber(p)
	if sub.boot != boot {
		sub.boot, sub.hasWanted = boot, false
	}
}

// NoteLiveWant reports whether this is a packager's first request for live rows since it or this store started.
func (ch *Channel) NoteLiveWant(p *health.Peer) (first bool) {
	sub := ch.subscriber(p)
	first, sub.hasWanted = !sub.hasWanted, true
	return first
}

// subscriber starts or renews p's subscription.
func (ch *Channel) subscriber(p *health.Peer) *subscriber {
	i := slices.IndexFunc(ch.subscribers, func(sub subscriber) bool { return sub.Peer == p })
	if i < 0 {
		ch.dropExpired()
		i, ch.subscribers = len(ch.subscribers), append(ch.subscribers, subscriber{Peer: p})
	}
	ch.subscribers[i].askedAt = ch.Clock.Now.Mono
	return &ch.subscribers[i]
}

func (ch *Channel) dropExpired() {
	ch.subscribers = slices.DeleteFunc(ch.subscribers, func(sub subscriber) bool {
		return !sub.owner && ch.Clock.Since(sub.askedAt) > wire.SubscriptionLasts
	})
}

// TellPackagers is Tell for every subscriber that has lately been heard.
func (ch *Channel) TellPackagers(m wire.Message) {
	ch.dropExpired()
	for _, sub := range ch.subscribers {
		if ch.Clock.Since(sub.HeardAt) < policy.EchoWithin {
			ch.Tell(sub.Peer, m)
		}
	}
}

// Subscribers returns how many packagers the channel is announced to.
func (ch *Channel) Subscribers() int {
	ch.dropExpired()
	return len(ch.subscribers)
}
