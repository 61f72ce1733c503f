package packager

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/codec"
	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
	"lockstep/internal/witness"
)

const (
	heartbeatEvery = 200 * time.Millisecond
	// liveFor is how recent a heartbeat a store must have echoed to count as in reach.
	liveFor = 1200 * time.Millisecond
	// witnessesVersion is the first byte of what Witnesses returns.
	witnessesVersion = 1
)

// store is a store as a packager sees it.
type store struct {
	name     string
	site     outcome.Site
	stamp    witness.Stamp
	starting bool

	sentAt, warnedAt time.Duration
	echoed           time.Duration // the last of our times that it repeated
	roundTrip        time.Duration
	out              wire.Outbox
}

func (p *Packager) meetStores() {
	before := p.stores
	p.stores, p.storeList = map[string]*store{}, nil
	for _, node := range p.cluster.Stores() {
		s := before[node.Name]
		if s == nil {
			s = &store{name: node.Name, site: node.Site, sentAt: never, warnedAt: never, echoed: never, roundTrip: liveFor}
		}
		p.stores[s.name], p.storeList = s, append(p.storeList, s)
	}
}

func (p *Packager) live(s *store) bool { return s != nil && p.since(s.echoed) <= liveFor }

// hearHeader reports whether the rest of the envelope may be believed.
func (p *Packager) hearHeader(s *store, h wire.Header) bool {
	if !s.stamp.Follow(h.Mine, h.Checked) {
		return false
	}
	s.starting = h.Starting
	// An echo from the future is one of an earlier run's times.
	if sample := p.since(h.Echo); h.Echo > s.echoed && sample >= 0 {
		s.echoed = h.Echo
		s.roundTrip = min(sample, s.roundTrip+(sample-s.roundTrip)/32)
	}
	return true
}

func (p *Packager) send(s *store, body []byte) {
	s.sentAt = p.now.Mono
	p.env.Send(s.name, wire.Seal(wire.Header{Yours: s.stamp, Sent: p.now.Mono}, body))
}

// Holders returns the stores to ask for a segment, best first. A site that did not vote for it
// usually has it too, so one is tried first if a miss there would cost little.
func (p *Packager) Holders(cfg *config.Channel, n timeline.Slot, choice outcome.Choice, now timeline.Instant) []string {
	p.advance(now)
	ch := p.channels[cfg.ID()]
	if ch == nil {
		return nil
	}
	cost := func(name string) time.Duration {
		switch s := p.stores[name]; {
		case !p.live(s):
			return time.Hour
		case choice.Holders.Has(s.site):
			return s.roundTrip
		default:
			return 2*s.roundTrip + 5*time.Millisecond
		}
	}
	var names []string
	for _, tenures := range ch.tenures {
		if name := tenures.At(n).Store; name != "" {
			names = append(names, name)
		}
	}
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(cost(a), cost(b)) })
	// A store that heard of a move too late may have voted past the end of its tenure.
	for _, tenures := range ch.tenures {
		if t := tenures.At(n); t.From != config.Always && tenures.At(t.From-1).Store != "" {
			names = append(names, tenures.At(t.From-1).Store)
		}
	}
	return names
}

// Witnesses returns how far each store has been heard to have written.
func (p *Packager) Witnesses() []byte {
	c := codec.Coder{Buf: []byte{witnessesVersion}}
	for _, s := range p.storeList {
		codec.Bytes(&c, &s.name)
		s.stamp.Code(&c)
	}
	return c.Buf
}

// loadWitnesses keeps what it can read. A packager that has lost the rest is one witness fewer.
func (p *Packager) loadWitnesses(saved []byte) {
	if len(saved) == 0 || saved[0] != witnessesVersion {
		return
	}
	for c := codec.Reader(saved[1:]); c.More(); {
		var name string
		var stamp witness.Stamp
		codec.Bytes(c, &name)
		if stamp.Code(c); c.Err() == nil && p.stores[name] != nil {
			p.stores[name].stamp = stamp
		}
	}
}
