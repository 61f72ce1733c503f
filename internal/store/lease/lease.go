// Package lease answers a packager that must prove its view of a channel to be fresh.
//
// An answer says how far this store has voted. With two sites' answers, a packager knows that no newer slot can have been
// decided. So that it need not ask for each viewer, an answer may carry leases: promises such as "no vote on slot 120 or
// later for the next 800 ms". The store asks [Channel.LeasedFor] before every vote.
//
// Leases are not saved. A store that starts waits out the longest that it could have given.
package lease

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// Channel is the leases that bind a store on one channel.
type Channel struct {
	*slots.Channel
	leases       []lease
	assumedUntil time.Duration // monotonic
}

// New returns a channel on which this run of the store has promised nothing.
func New(ch *slots.Channel) *Channel { return &Channel{Channel: ch} }

// Assume binds the store by a lease that another store of its site may have given, until that monotonic time.
func (ch *Channel) Assume(from timeline.Slot, until time.Duration) {
	ch.leases, ch.assumedUntil = append(ch.leases, lease{from, until}), until
}

// IsWaitingOut reports whether such a lease still binds the store.
func (ch *Channel) IsWaitingOut() bool { return ch.Clock.Now.Mono < ch.assumedUntil }

// lease is a promise to cast no vote at or above a slot until a time.
type lease struct {
	from  timeline.Slot
	until time.Duration
}

// longestLease bounds the channel's leases in every incarnation of a store, since its slots never change their
// length. An answer leases two slots, each until its end at most.
func (ch *Channel) longestLease() time.Duration {
	return min(policy.MaxLease, ch.Segment, time.Duration(len(wire.Answer{}.Leases))*ch.Cfg.Duration())
}

// LeasedFor returns how long the store must still refrain from voting on slot n. It does not know what
// leases an earlier incarnation gave, so it assumes the longest.
func (ch *Channel) LeasedFor(n timeline.Slot) time.Duration {
	until := ch.Clock.StartedAt + ch.longestLease()
	for _, l := range ch.leases {
		if l.from <= n {
			until = max(until, l.until)
		}
	}
	return until - ch.Clock.Now.Mono
}

// lease promises no vote from slot n on, unless one may be due. So a site whose clock is behind
// holds a slot up by one lease at most.
func (ch *Channel) lease(n timeline.Slot, d time.Duration) time.Duration {
	for _, t := range ch.Tracks {
		if d <= 0 || t.Reach(func(*slots.Range) bool { return true }) > n {
			return 0
		}
	}
	now, until := ch.Clock.Now.Mono, ch.Clock.Now.Mono+d
	ch.leases = slices.DeleteFunc(ch.leases, func(l lease) bool {
		if l.from == n {
			until = max(until, l.until)
		}
		return l.from == n || l.until <= now
	})
	ch.leases = append(ch.leases, lease{n, until})
	return d
}
