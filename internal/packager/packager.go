// Package packager follows the stores' outcomes, and finds out when its live edge is safe to show.
//
// A packager follows the stores of the channels whose owner it is. Any other channel it follows only
// while viewers ask for it, as a proxy of that channel's owners (see proxy.go and host.go).
//
// A Packager is a state machine. It starts no goroutine, reads no clock and does no I/O: its host
// calls it under one lock, and it acts through Env. It casts no votes and keeps nothing that the
// stores and archives could not give it again.
package packager

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

const (
	// TickEvery is how often the host calls Tick.
	TickEvery = 20 * time.Millisecond
	// choresEvery is how often each channel's timers are looked at.
	choresEvery = 100 * time.Millisecond
	// never is a monotonic time long before any other.
	never = -1000 * time.Hour
)

// Env is the world outside a Packager. No method may block, or call the Packager before it returns.
type Env interface {
	// Link replaces the peers to which this packager keeps a link, given as name to address.
	Link(peers map[string]string)
	// Send hands an envelope to such a peer, or to a proxy that has made the link. It may be lost.
	Send(to string, envelope []byte)
	Publish(View)
}

// Options is what a Packager starts from.
type Options struct {
	Cluster   *config.Cluster
	Name      string
	Env       Env
	Witnesses []byte // what Witnesses returned in an earlier run, if anything
	Boot      uint64 // random
	NoLeases  bool   // ask the question for every request; for measuring what leases save
	Log       *slog.Logger

	WasHalted func(*config.Channel) bool // whether Halted returned it in an earlier run; nil for none
}

// Packager is one origin's knowledge of the channels that it follows.
type Packager struct {
	env     Env
	log     *slog.Logger
	name    string
	boot    uint64
	leases  bool
	cluster *config.Cluster
	region  config.Region
	now     timeline.Instant

	recentRows wire.RecentRows
	behind     map[string]time.Duration // by the name of each store whose last word was that it is

	wasHalted func(*config.Channel) bool
	claimed   *wire.Claimed // nil until it has looked at its archive

	// Each map has a list beside it, so that every walk is in a repeatable order.
	stores      map[string]*peer
	storeList   []*peer
	colleagues  map[string]*peer // the region's other packagers
	channels    map[uint64]*channel
	channelList []*channel

	linked     []*peer       // those that the followed channels need
	relink     bool          // linked is out of date
	owed       []*peer       // something has gathered for them
	changed    []*channel    // their Views are to be published
	asking     []*channel    // a question is due
	putOff     int           // so many of those had to wait, when they were last looked at
	reviewedAt time.Duration // when all were
	choresAt   time.Duration
	questions  int64
	gapSlots   int64
}

// New returns a Packager that knows no outcome yet.
func New(o Options, now timeline.Instant) *Packager {
	p := &Packager{
		env: o.Env, log: o.Log, name: o.Name, boot: o.Boot, leases: !o.NoLeases, wasHalted: o.WasHalted,
		now: now, stores: map[string]*peer{}, colleagues: map[string]*peer{},
	}
	p.Reconfigure(o.Cluster, now)
	p.loadWitnesses(o.Witnesses)
	return p
}

// Reconfigure adopts a new cluster file.
func (p *Packager) Reconfigure(cluster *config.Cluster, now timeline.Instant) {
	p.advance(now)
	sameNodes := cluster != p.cluster && cluster.EqualButForChannels(p.cluster) // the same plan is taken anew
	p.cluster = cluster
	p.meetPeers()
	before, followed := p.channels, p.channelList
	p.channels, p.channelList, p.relink = map[uint64]*channel{}, nil, true
	for _, cfg := range cluster.ShareOf(p.name).Channels {
		ch := before[cfg.ID()]
		if ch != nil && sameNodes && cfg.Equal(ch.planned) {
			ch.planned = cfg // so that the next plan is compared by pointer
			p.keep(ch)
			continue
		}
		if ch == nil || !ch.continuesAs(cfg) {
			ch = p.newChannel(cfg)
		}
		p.follow(ch, cfg)
	}
	for _, ch := range followed {
		cfg := cluster.Channel(ch.cfg.Name)
		switch {
		case p.channels[ch.topic.ID] != nil || cfg == nil:
		case sameNodes && cfg.Equal(ch.planned):
			ch.planned = cfg
			p.keep(ch)
		case ch.continuesAs(cfg):
			p.follow(ch, cfg)
		case cfg.Archived:
			p.changed = slices.DeleteFunc(p.changed, func(other *channel) bool { return other == ch })
			p.env.Publish(NoView(cfg))
		}
	}
}

func (p *Packager) follow(ch *channel, cfg *config.Channel) {
	owners := p.cluster.Owners(p.region.Name, cfg)
	for _, name := range append(p.cluster.Voters(cfg), owners[:]...) {
		p.meet(name)
	}
	if ch.configure(cfg); p.wasHalted != nil && p.wasHalted(cfg) {
		ch.halt("it was halted before this packager restarted")
	}
	ch.planned = cfg
	p.keep(ch)
}

func (p *Packager) keep(ch *channel) {
	p.channels[ch.topic.ID], p.channelList = ch, append(p.channelList, ch)
}

// Tick runs the timers.
func (p *Packager) Tick(now timeline.Instant) {
	p.advance(now)
	if p.now.Mono >= p.choresAt {
		p.choresAt = p.now.Mono + choresEvery
		p.leaveIdle()
		p.noteUnheard()
		for _, ch := range p.channelList {
			if ch.cfg.Archived {
				continue
			}
			ch.keepVisiting()
			ch.dropAbsentProxies()
			ch.checkLoneLowWatermark()
			ch.catchUp()
			ch.wantRecent()
			ch.wantOlderRows()
			ch.wantInits()
			ch.reportArchived()
			ch.renewLeases()
		}
	}
	p.Flush(now)
	for _, s := range p.linked {
		if p.since(s.sentAt) >= s.heartbeat() {
			p.beat(s)
		}
	}
}

// Flush publishes the Views that have changed, and sends what has gathered.
func (p *Packager) Flush(now timeline.Instant) {
	p.advance(now)
	for _, ch := range p.changed {
		ch.publish()
	}
	p.changed = p.changed[:0]
	p.askQuestions()
	p.updateLinks()
	for _, s := range p.owed {
		p.sendGathered(s)
	}
	p.owed = p.owed[:0]
}

// Receive takes an envelope from a store, an owner or a proxy.
func (p *Packager) Receive(from string, envelope []byte, now timeline.Instant) error {
	p.advance(now)
	s := p.meet(from)
	if s == nil {
		return fmt.Errorf("%s is neither a store nor a packager of this region", from)
	}
	header, items, err := p.recentRows.Open(envelope)
	if err != nil {
		return err
	}
	if !p.hearHeader(s, header) {
		return nil
	}
	p.noteBehind(s, header.Behind)
	for _, item := range items {
		if ch := p.channels[item.ID]; ch != nil && item.Fingerprint == ch.topic.Fingerprint {
			ch.hear(s, item.Message)
		} else if ch != nil {
			ch.refuse(s)
		}
	}
	return nil
}

func (ch *channel) hear(s *peer, message wire.Message) {
	if ch.cfg.Archived {
		return
	}
	switch m := message.(type) {
	case *wire.Row:
		ch.hearRow(m.Row)
	case *wire.Init:
		ch.hearInit(m)
	case *wire.LowWatermark:
		ch.hearLowWatermark(s, m)
	case *wire.Waypoint:
		ch.hearWaypoint(m.Bookmark)
	case *wire.End:
		ch.hearEnd(m)
	case *wire.Answer:
		ch.hearAnswer(m)
	case *wire.Vouch:
		ch.hearVouch(s, m)
	case *wire.Question:
		ch.hearProxyQuestion(s, m)
	case *wire.Subscribe:
		ch.hearSubscribe(s)
	case *wire.Want:
		if s.isStore {
			ch.hearWant(s, m)
		} else {
			ch.hearProxyWant(s, m)
		}
	case *wire.WantInit:
		ch.hearWantInit(s, m)
	}
}

func (p *Packager) advance(now timeline.Instant) {
	if now.Mono >= p.now.Mono {
		p.now = now
	}
}

func (p *Packager) since(t time.Duration) time.Duration { return p.now.Mono - t }
