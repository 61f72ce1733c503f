package store

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// A new store may found a channel alone only if the channel was added after its turn began. Its own file cannot
// show that, since it may have missed others. But no channel is added unless two of the stores that serve at
// the time accept the file. So once two sites' stores have served up to a change with no such file, there was none.
// Each change is settled in that way by the stores before it, in order, and anyone with the same file may pass that on.

// hindsight is what a store knows to be older than any channel that its disk lacks.
type hindsight struct {
	// through is the last change of its group's stores that is settled, in Unix nanoseconds. It is durable.
	through int64
	// outdated means that the store has lost state, and may since have had only older files than before.
	// It may then have voted on such a channel. It is durable.
	outdated bool
	// currentSince is when it last ceased to be outdated, in Unix nanoseconds. No earlier incarnation has voted on
	// a channel that its disk lacks and that starts after that. It is durable.
	currentSince int64

	// From the cluster file.
	stores  []config.Store // of its group
	changes []int64        // when those come or go, in order
	digest  uint64         // of the stores and the group's channels
	pending bool           // the store has accepted a later file
}

func (h *hindsight) code(c *codec.Coder) {
	codec.Int(c, &h.through)
	codec.Bool(c, &h.outdated)
	if c.Later() {
		codec.Int(c, &h.currentSince)
	}
}

// catchUp notes that the store has had every channel that an earlier incarnation can have voted on.
func (h *hindsight) catchUp(now time.Time) {
	if h.outdated {
		h.outdated, h.currentSince = false, now.UnixNano()
	}
}

// predates reports whether the store's earlier lives were all over before a channel started.
func (h *hindsight) predates(cfg *config.Channel) bool {
	return !h.outdated && cfg.Start(cfg.First).UnixNano() > h.currentSince
}

// read takes in a store's group from its cluster file.
func (h *hindsight) read(cluster *config.Cluster, name string) {
	h.stores, h.changes, h.digest = nil, nil, 0
	self := cluster.Store(name)
	if self == nil {
		return
	}
	group := cluster.Group(self.Group)
	h.stores = group.AllStores()
	for _, s := range h.stores {
		h.digest += config.NameID(fmt.Sprintln(s.Name, s.From.UTC(), s.Until.UTC()))
		for _, at := range [...]time.Time{s.From, s.Until} {
			if !at.IsZero() {
				h.changes = append(h.changes, at.UnixNano())
			}
		}
	}
	slices.Sort(h.changes)
	for _, ch := range group.Channels {
		h.digest += ch.Fingerprint()
	}
}

// upTo returns the changes until a time.
func (h *hindsight) upTo(at int64) []int64 {
	n, _ := slices.BinarySearch(h.changes, at+1)
	return h.changes[:n]
}

// slots returns where the settled changes fall in a channel.
func (h *hindsight) slots(cfg *config.Channel) (slots []timeline.Slot) {
	for _, at := range h.upTo(h.through) {
		slots = append(slots, cfg.SlotFrom(time.Unix(0, at)))
	}
	return slots
}

// SetPending says whether the store has accepted a cluster file that is not yet in use. That may be in force elsewhere.
func (s *Store) SetPending(pending bool) { s.hindsight.pending = pending }

// testimony is the store's word on its group's changes.
func (s *Store) testimony() wire.Testimony {
	h := &s.hindsight
	passed := h.upTo(s.clock.Now.Wall.UnixNano())
	if len(passed) == 0 || h.outdated || h.pending || !s.self.Started() {
		return wire.Testimony{}
	}
	return wire.Testimony{Passed: passed[len(passed)-1], Settled: h.through, Group: h.digest}
}

// lookBack brings the store's hindsight up to date. Every channel of its file must have been founded.
func (s *Store) lookBack() {
	h := &s.hindsight
	through, outdated := h.through, h.outdated
	if h.outdated && s.hasNewestFile() {
		h.catchUp(s.clock.Now.Wall)
	}
	if unsettled := h.changes[len(h.upTo(h.through)):]; len(unsettled) > 0 && s.isSettled(unsettled[0]) {
		h.through = unsettled[0]
	}
	if h.through != through || h.outdated != outdated {
		s.saveSelf()
	}
}

// isSettled reports whether no channel that the file lacks was added before a change. The one before it must be settled.
func (s *Store) isSettled(change int64) bool {
	if change > s.clock.Now.Wall.UnixNano() {
		return false
	}
	var silent outcome.SiteSet
	for _, store := range s.hindsight.stores {
		var word wire.Testimony
		if store.Name == s.name {
			word = s.testimony()
		} else if p := s.peers.Named(store.Name); p != nil && p.Testimony.Group == s.hindsight.digest {
			word = p.Testimony
		}
		if word.Settled >= change {
			return true
		}
		if servesUpTo(store, time.Unix(0, change)) && word.Passed < change {
			silent = silent.With(store.Site)
		}
	}
	return silent.Count() <= 1
}

func servesUpTo(store config.Store, at time.Time) bool {
	return store.From.Before(at) && (store.Until.IsZero() || !store.Until.Before(at))
}

// hasNewestFile reports whether both other sites are in reach, and no store has shown a newer file. An
// earlier incarnation voted on a channel only together with a peer that had it.
func (s *Store) hasNewestFile() bool {
	heard := outcome.SiteSet(0).With(s.site)
	for _, p := range s.peers.All() {
		if p.IsStore && p.Present && p.Edition > s.cluster.Edition {
			return false
		} else if p.IsStore && p.Live() {
			heard = heard.With(p.Site)
		}
	}
	return heard.Count() == outcome.Sites
}
