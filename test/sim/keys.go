package sim

import (
	"encoding/binary"
	"errors"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/store/policy"
)

// ProtectSeeds is where the seeds with keys and blackouts start, counted from the start of any other kind.
const ProtectSeeds = EvidenceSeeds / 2

// protected is the focus that gives every seed those.
const protected = "keys and blackouts"

// rightWrapping names the wrapping key that packagers have.
const rightWrapping = 1

// protection is the key server, and what the judge knows of keys and blackouts.
type protection struct {
	// keyServer says how long a request takes, and whether it is answered. No two answers are alike. It is nil if no channel is protected.
	keyServer     func(outcome.Site, presentation.KeyRequest) (took time.Duration, answered bool)
	wrongWrapping outcome.SiteSet
	keysGiven     uint64
	keylessUntil  time.Duration // no request is answered before then

	records  map[outcome.Digest]*presentation.Record // that any vote has named
	shown    map[*channel][]shownSlots
	promised map[*channel][]config.BlackoutStart // by the API
}

// protect gives most channels keys that rotate as often as they may, from a server that has good and bad spells.
// First keys come at once, but for a spell at the start of some runs.
func (w *world) protect(c *config.Cluster) {
	d := newDice(w.seed, 47)
	for _, ch := range c.Channels {
		if d.chance(0.8) {
			ch.Protect = config.Protection{Keys: config.BuiltInKeys, Rotate: ch.Segment.Times(pick[int64](d, 3, 3, 5, 0))}
		}
	}
	if d.chance(0.15) {
		w.keylessUntil = d.between(0, 30*time.Second)
	}
	w.keyServer = func(site outcome.Site, r presentation.KeyRequest) (time.Duration, bool) {
		spell := w.lot("key server", int64(w.now/(15*time.Second))) % 8
		switch {
		case w.now < w.keylessUntil:
			w.mark("first key is late")
			return ms, false
		case r.First || spell < 3:
			return d.between(0, 50*ms), true
		case spell < 5:
			return d.between(0, 20*time.Second), true
		}
		return d.skewed(ms, 20*time.Second), spell == 5 && site == 0
	}
}

// awaitsFirstKey reports whether a channel may list nothing yet, or is still making up for that.
func (w *world) awaitsFirstKey(ch *channel) bool {
	return ch.Protected() && w.keylessUntil > 0 && w.now < w.keylessUntil+policy.KeyRetry+grace+w.catchUp
}

// fetchKeys is the store's host.
func (s *storeNode) fetchKeys() {
	wrapping := uint64(rightWrapping)
	if s.wrongWrapping.Has(s.site) {
		wrapping += 1 + uint64(s.site)
	}
	for _, r := range s.core.KeyRequests(wrapping, "") {
		took, answered := s.keyServer(s.site, r)
		s.later(took, func() {
			if answered {
				s.core.PutKeys(r, s.newKeys(r, wrapping), nil, s.instant())
			} else {
				s.core.PutKeys(r, nil, errors.New("the key server is down"), s.instant())
			}
			s.core.Flush(s.instant())
		})
	}
}

func (w *world) newKeys(r presentation.KeyRequest, wrapping uint64) *presentation.KeySet {
	w.keysGiven++
	set := &presentation.KeySet{From: r.From, Layout: presentation.CBCS, WrappingID: wrapping}
	for _, class := range presentation.ClassesIn(r.Channel, r.From) {
		k := presentation.Key{Class: class, ID: [16]byte{15: byte(class)}}
		binary.BigEndian.PutUint64(k.ID[:], w.keysGiven)
		k.Wrapped = k.ID[:]
		set.Keys = append(set.Keys, k)
	}
	return set
}
