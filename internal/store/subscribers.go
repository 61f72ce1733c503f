package store

import (
	"slices"
	"time"

	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// subscriber is a packager to which a channel is announced.
type subscriber struct {
	*peer
	owner   bool // by the cluster file, so it need not ask
	askedAt time.Duration
}

// meetOwners makes the channel's owners its subscribers. Those of the last file stay for one more
// subscription, since they may not have this file yet.
func (ch *channel) meetOwners() {
	for i := range ch.subscribers {
		if sub := &ch.subscribers[i]; sub.owner {
			sub.owner, sub.askedAt = false, ch.s.now.Mono
		}
	}
	for _, region := range ch.s.cluster.Regions {
		for _, name := range ch.s.cluster.Owners(region.Name, ch.cfg) {
			if p := ch.s.peers[name]; p != nil {
				ch.subscriber(p).owner = true
			}
		}
	}
}

// subscriber starts or renews p's subscription.
func (ch *channel) subscriber(p *peer) *subscriber {
	i := slices.IndexFunc(ch.subscribers, func(sub subscriber) bool { return sub.peer == p })
	if i < 0 {
		ch.dropExpired()
		i, ch.subscribers = len(ch.subscribers), append(ch.subscribers, subscriber{peer: p})
	}
	ch.subscribers[i].askedAt = ch.s.now.Mono
	return &ch.subscribers[i]
}

func (ch *channel) dropExpired() {
	ch.subscribers = slices.DeleteFunc(ch.subscribers, func(sub subscriber) bool {
		return !sub.owner && ch.s.since(sub.askedAt) > wire.SubscriptionLasts
	})
}

func (ch *channel) tellPackagers(m wire.Message) {
	ch.dropExpired()
	for _, sub := range ch.subscribers {
		if ch.s.since(sub.heardAt) < policy.EchoWithin {
			ch.tell(sub.peer, m)
		}
	}
}

// caller returns the peer that an envelope is from, or nil if it may not speak here. Any packager of the
// cluster may: one outside the store's share is a visitor, and is a peer until it falls silent.
func (s *Store) caller(name string) *peer {
	if p := s.peers[name]; p != nil && p.present {
		return p
	}
	node := s.cluster.Packager(name)
	if node == nil {
		return nil
	}
	p := s.peer(name)
	p.present, p.isStore, p.visitor, p.place = true, false, true, node.Region
	return p
}

// dropVisitors forgets the visitors that have left. A store keeps nothing about a packager on disk.
func (s *Store) dropVisitors() {
	s.peerList = slices.DeleteFunc(s.peerList, func(p *peer) bool {
		left := p.visitor && s.since(p.heardAt) > wire.SubscriptionLasts
		if left {
			p.present = false
			delete(s.peers, p.name)
		}
		return left
	})
}
