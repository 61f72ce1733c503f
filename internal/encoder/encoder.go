// Package encoder is the stand-in for a site's live encoder: it sorts the source's frames into slots
// by their timestamps alone, and uploads each track's segments to the site's store.
//
// An Encoder is a state machine. It starts no goroutine, reads no clock, does no I/O and saves
// nothing: its host calls it under one lock, and it acts through Options.Send. It holds only the
// frames' tokens. A segment's bytes are made from them outside the lock, each time that it is sent.
package encoder

import (
	"cmp"
	"log/slog"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/feed"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

// TickEvery is how often the host calls Tick.
const TickEvery = 50 * time.Millisecond

// DefaultMinPart is the fewest bytes that are worth sending ahead of a segment's end.
const DefaultMinPart = 32 << 10

// Options is what an Encoder starts from.
type Options struct {
	Cluster *config.Cluster
	Name    string
	// Send starts or continues an upload. It must not block, nor call the Encoder before it returns.
	// The host ends every upload with one call of Answered, even one that got no answer in time.
	Send func(Part)
	// MinPart replaces DefaultMinPart. With math.MaxInt, every upload is one part.
	MinPart int
	Log     *slog.Logger
}

// Encoder cuts one node's share of a site's channels.
type Encoder struct {
	name    string
	send    func(Part)
	minPart int

	channels []*channel // in the configuration's order, so that a simulation replays
	byID     map[uint64]*channel
	stores   map[string]*store
	keep     timeline.Slot // for how many slots a segment is worth sending
	alarms   alarms
}

// New returns an Encoder, which sends its init segments at the first Tick.
func New(o Options) *Encoder {
	e := &Encoder{
		name: o.Name, send: o.Send, minPart: cmp.Or(o.MinPart, DefaultMinPart),
		stores: map[string]*store{},
		alarms: alarms{log: cmp.Or(o.Log, slog.New(slog.DiscardHandler))},
	}
	e.Reconfigure(o.Cluster)
	return e
}

// Find returns the named encoder's site and settings.
func Find(c *config.Cluster, name string) (outcome.Site, config.Encoder, bool) {
	for i, site := range c.Sites {
		for _, node := range site.Encoders {
			if node.Name == name {
				return outcome.Site(i), node, true
			}
		}
	}
	return 0, config.Encoder{}, false
}

// Variant returns the picture.NewCoder variant of a site's encoder.
func Variant(site outcome.Site, node config.Encoder) uint8 {
	if node.Differ {
		return uint8(site) + 1
	}
	return 0
}

// Reconfigure follows a change of the cluster file. Channels that stay lose no frame.
func (e *Encoder) Reconfigure(c *config.Cluster) {
	const fewestKept, mostKept = 3, 30
	e.keep = min(max(c.Window, fewestKept), mostKept)

	site, node, found := Find(c, e.name)
	before, known := e.channels, e.byID
	e.channels, e.byID = nil, map[uint64]*channel{}
	for _, cfg := range c.Channels {
		if !found || cfg.External || c.EncoderOf(site, cfg) != e.name {
			continue
		}
		ch := known[cfg.ID()]
		if ch == nil || ch.cfg.Fingerprint() != cfg.Fingerprint() {
			ch = newChannel(e, cfg)
		}
		ch.configure(cfg, c.MaxSourceSkew, c.Tenures(site, cfg), Variant(site, node))
		e.channels, e.byID[cfg.ID()] = append(e.channels, ch), ch
	}
	for _, ch := range before {
		if e.byID[ch.cfg.ID()] != ch {
			ch.retire()
		}
	}
}

// Receive takes frames that have just arrived.
func (e *Encoder) Receive(frames []feed.Frame, now timeline.Instant) {
	for _, f := range frames {
		if ch := e.byID[f.Channel]; ch != nil && int(f.Stream) < len(ch.streams) {
			ch.receive(f, now)
		} else {
			e.alarms.raise(Stray, 1)
		}
	}
}

// Unreadable counts a datagram that the host could not parse.
func (e *Encoder) Unreadable(cause error) {
	if e.alarms.raise(Unreadable, 1) {
		e.alarms.describe(Unreadable, "cause", cause)
	}
}

// Tick closes slots whose input has stopped, and sends again what is due.
func (e *Encoder) Tick(now timeline.Instant) {
	for _, ch := range e.channels {
		ch.tick(now)
	}
	e.alarms.report(now.Mono)
}

// Count returns how often an alarm has been raised.
func (e *Encoder) Count(a Alarm) int64 { return e.alarms.kinds[a].total }
