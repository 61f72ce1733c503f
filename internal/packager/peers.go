package packager

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/incident"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/protocol/witness"
)

const (
	// A packager has few stores, but may be a proxy of every other packager in its region. So those get heartbeats
	// as seldom as keeps a link from sending its own, and two of them still fit well within liveFor.
	storeHeartbeat, colleagueHeartbeat = 200 * time.Millisecond, 360 * time.Millisecond
	// liveFor is how recent a heartbeat a peer must have echoed to count as in reach.
	liveFor = 1200 * time.Millisecond
	// yieldsFor is how long after a store's backlog the archive still makes way. One below longBacklog is a hiccup, and does not count.
	yieldsFor, longBacklog = 3 * time.Second, time.Second
	// witnessesVersion is the first byte of what Witnesses returns.
	witnessesVersion = 1
)

// peer is a store, or another packager of the region, as this packager sees it.
type peer struct {
	name, address string
	isStore       bool
	linked        bool // this packager makes the link, and sends the heartbeats

	site        outcome.Site // these eight are a store's
	stamp       witness.Stamp
	starting    bool
	hasBacklog  bool
	backlogAt   time.Duration // when it last said that it had a long one
	waited      time.Duration // how long its live work has lately waited
	standsAside bool
	fullness    wire.Fullness

	unheard incident.Runs

	sentAt, warnedAt time.Duration
	heard            time.Duration // the last of a packager's times, which it wants repeated
	echoed           time.Duration // the last of our times that it repeated
	roundTrip        time.Duration
	out              wire.Outbox
}

func newPeer(name string) *peer {
	return &peer{name: name, sentAt: never, warnedAt: never, echoed: never, backlogAt: never, roundTrip: liveFor}
}

// meetPeers brings the peers that it has had to do with into line with the cluster file. It makes no
// others, so that the rest of a large cluster costs it nothing.
func (p *Packager) meetPeers() {
	p.storeList = slices.DeleteFunc(p.storeList, func(s *peer) bool {
		node := p.cluster.Store(s.name)
		if node == nil {
			delete(p.stores, s.name)
		} else {
			s.site, s.address = node.Site, node.Address
		}
		return node == nil
	})
	// A packager that has left the file keeps its region, and serves as a proxy until it is stopped.
	name := p.region.Name
	if self := p.cluster.Packager(p.name); self != nil {
		name = self.Region
	}
	p.region = config.Region{Name: name}
	if i := slices.IndexFunc(p.cluster.Regions, func(r config.Region) bool { return r.Name == name }); i >= 0 {
		p.region = p.cluster.Regions[i]
	}
	for name, s := range p.colleagues {
		if node := p.cluster.Packager(name); node != nil && node.Region == p.region.Name {
			s.address = node.Address
		} else {
			delete(p.colleagues, name)
		}
	}
}

// meet returns the named store, or packager of this region, or nil if the cluster file has none.
func (p *Packager) meet(name string) *peer {
	if s := cmp.Or(p.stores[name], p.colleagues[name]); s != nil {
		return s
	}
	s := newPeer(name)
	if node := p.cluster.Store(name); node != nil {
		s.isStore, s.site, s.address = true, node.Site, node.Address
		p.stores[name], p.storeList = s, append(p.storeList, s)
	} else if node := p.cluster.Packager(name); node != nil && node.Region == p.region.Name {
		s.address, p.colleagues[name] = node.Address, s
	} else {
		return nil
	}
	return s
}

// updateLinks keeps links to just the peers that the followed channels need.
func (p *Packager) updateLinks() {
	if !p.relink {
		return
	}
	for _, s := range p.linked {
		s.linked = false
	}
	addresses := map[string]string{}
	p.linked, p.relink = nil, false
	link := func(peers []*peer) {
		for _, s := range peers {
			if !s.linked {
				s.linked, addresses[s.name], p.linked = true, s.address, append(p.linked, s)
			}
		}
	}
	for _, ch := range p.channelList {
		if link(ch.owners); ch.followsStores() {
			link(ch.voters(config.Always))
		}
	}
	slices.SortFunc(p.linked, func(a, b *peer) int { return cmp.Compare(a.name, b.name) })
	p.env.Link(addresses)
}

// InTouch reports whether any store or owner is being heard, or none is needed.
func (p *Packager) InTouch(now timeline.Instant) bool {
	p.advance(now)
	needsStores := slices.ContainsFunc(p.channelList, func(ch *channel) bool { return ch.visit == nil })
	return len(p.linked) == 0 || slices.ContainsFunc(p.linked, func(s *peer) bool { return p.live(s) && (s.isStore || !needsStores) })
}

// Hears reports whether the named store is in reach.
func (p *Packager) Hears(store string) bool { return p.live(p.stores[store]) }

func (p *Packager) live(s *peer) bool { return s != nil && p.since(s.echoed) <= liveFor }

// storesWithBacklog reports whether the channel cannot do without a store that has said that it is short of time.
// It then asks less of them, since questions only lengthen the queues that hold its rows up.
func (ch *channel) storesWithBacklog() bool {
	if !slices.ContainsFunc(ch.p.storeList, func(s *peer) bool { return s.hasBacklog }) {
		return false
	}
	var overloaded, well outcome.SiteSet
	for _, s := range ch.voters(ch.view.Edge + 1) {
		if ch.p.hasBacklog(s) {
			overloaded = overloaded.With(s.site)
		} else if ch.p.live(s) {
			well = well.With(s.site)
		}
	}
	return overloaded != 0 && well&(well-1) == 0
}

func (p *Packager) hasBacklog(s *peer) bool { return s.hasBacklog && p.since(s.echoed) < watchedFor }

// HoldersOverloaded reports whether the named stores that voted for a segment are all short of time, if they are in reach.
func (p *Packager) HoldersOverloaded(stores []string, choice outcome.Choice) (overloaded bool) {
	for _, name := range stores {
		switch s := p.stores[name]; {
		case s == nil || !choice.Holders.Has(s.site):
		case p.hasBacklog(s):
			overloaded = true
		case p.live(s):
			return false
		}
	}
	return overloaded
}

// ArchiveMustYield reports whether a channel's voters need all their time for live slots: no two have any to spare.
// They keep whatever is not archived, so that loses nothing. But one that is short of room needs the archive too.
func (p *Packager) ArchiveMustYield(cfg *config.Channel) bool {
	ch := p.channels[cfg.ID()]
	if ch == nil {
		return false
	}
	var overloaded, well outcome.SiteSet
	for _, s := range ch.voters(ch.view.Edge) {
		switch {
		case p.live(s) && s.fullness != wire.Roomy:
			return false
		case p.since(s.backlogAt) < yieldsFor:
			overloaded = overloaded.With(s.site)
		case p.live(s):
			well = well.With(s.site)
		}
	}
	return overloaded != 0 && well&(well-1) == 0
}

// hearHeader reports whether the rest of the envelope may be believed.
func (p *Packager) hearHeader(s *peer, h wire.Header) bool {
	if s.isStore && !s.stamp.Follow(h.Mine, h.Checked) {
		return false
	}
	if !s.isStore && h.Sent != 0 {
		// A proxy's heartbeat is answered with one that needs no answer.
		if s.heard = h.Sent; !s.linked && p.since(s.sentAt) >= storeHeartbeat/2 {
			p.beat(s)
		}
	}
	s.starting, s.hasBacklog, s.fullness = h.Starting, h.BacklogTime > 0, h.Fullness
	s.waited, s.standsAside = h.Behind, h.Aside.IsSet()
	if h.BacklogTime >= longBacklog {
		s.backlogAt = p.now.Mono
	}
	// An echo from the future is one of an earlier run's times.
	if sample := p.since(h.Echo); h.Echo > s.echoed && sample >= 0 {
		s.echoed = h.Echo
		s.roundTrip = min(sample, s.roundTrip+(sample-s.roundTrip)/32)
	}
	return true
}

func (s *peer) heartbeat() time.Duration {
	if s.isStore {
		return storeHeartbeat
	}
	return colleagueHeartbeat
}

// beat sends a heartbeat, and with it whatever has waited for one.
func (p *Packager) beat(s *peer) {
	if len(s.out.Bodies) == 0 {
		p.send(s, nil)
	}
	p.sendGathered(s)
}

func (p *Packager) sendGathered(s *peer) {
	for _, body := range s.out.Take() {
		p.send(s, body)
		s.out.Reuse(body)
	}
}

func (p *Packager) send(s *peer, body []byte) {
	s.sentAt = p.now.Mono
	header := wire.Header{Yours: s.stamp, Echo: s.heard}
	if s.linked {
		header.Sent = p.now.Mono
	}
	p.env.Send(s.name, wire.Seal(header, body))
}

// queue returns how long a read would wait at a store. The waits of one that does not stand aside are too brief to go by.
func (s *peer) queue() time.Duration {
	if !s.standsAside {
		return 0
	}
	return s.waited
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
		case s != nil && !s.linked && choice.Holders.Has(s.site):
			return time.Minute
		case !p.live(s):
			return time.Hour
		case choice.Holders.Has(s.site):
			return s.roundTrip + s.queue()
		default:
			return 2*s.roundTrip + s.queue() + 5*time.Millisecond
		}
	}
	var names []string
	for _, tenures := range ch.tenures {
		if name := tenures.At(n).Store; name != "" {
			names = append(names, name)
		}
	}
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(cost(a), cost(b)) })
	// The plan does not say who has a segment. A store that heard of a move too late votes past the end of its tenure, one that
	// replaces a failed store votes before the start of its own if the source runs late, and each takes over what is not archived yet.
	for _, tenures := range ch.tenures {
		for _, t := range slices.Backward(tenures) {
			isHeir := t.From == config.Forever
			mayHave := t.From <= max(n, cfg.SlotAt(now.Wall)) || isHeir || p.Hears(t.Store)
			if mayHave && t.Store != "" && !slices.Contains(names, t.Store) {
				names = append(names, t.Store)
			}
		}
	}
	return names
}

// Witnesses returns how far each store has been heard to have written.
func (p *Packager) Witnesses() []byte {
	c := codec.Coder{Buf: []byte{witnessesVersion}}
	for _, s := range p.storeList {
		if s.stamp != (witness.Stamp{}) {
			codec.Bytes(&c, &s.name)
			s.stamp.Code(&c)
		}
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
		if stamp.Code(c); c.Err() == nil && p.cluster.Store(name) != nil {
			p.meet(name).stamp = stamp
		}
	}
}
