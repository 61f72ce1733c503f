// Package synthetic is the stand-in for a site's live encoder: it sorts the source's frames into slots
// by their timestamps alone, and hands each track's segments to an uploader for the site's store.
//
// An Encoder is a state machine. It starts no goroutine, reads no clock and does no I/O:
// its host calls it under one lock, and it acts through Options.
package synthetic

import (
	"cmp"
	"log/slog"
	"math"
	"time"

	"lockstep/internal/encoder/spool"
	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/encoder/uploader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// TickEvery is how often the host calls Tick.
const TickEvery = 50 * time.Millisecond

// DefaultMinPart is the fewest bytes that are worth sending ahead of a segment's end.
const DefaultMinPart = 32 << 10

// A process that has missed its ticks for longestTick, or read a frame as late, may have more waiting in
// its socket. It takes wakeUp to read them, and only then concludes anything from a lack of frames.
const longestTick, wakeUp = 10 * TickEvery, 4 * TickEvery

// Upload and Part are what a host sends.
type (
	Upload = uploader.Upload
	Part   = uploader.Part
)

// NoAnswer is the status of an upload that broke or timed out.
const NoAnswer = uploader.NoAnswer

// Options is what an Encoder starts from. Its habits are in the cluster file.
type Options struct {
	Cluster *config.Cluster
	Name    string
	Life    uint64 // differs from one start to the next
	// Send and State are as in courier.Options.
	Send  func(Part)
	State func(store string, all []wire.ProgressReport)
	// MinPart replaces DefaultMinPart.
	MinPart int
	// HasStreams reports whether an open upload costs no connection. Most of a small segment is then sent ahead too. It may be nil.
	HasStreams func() bool
	// Spool is as in uploader.Options.
	Spool *spool.Spool
	Log   *slog.Logger
}

// Encoder cuts one node's share of a site's channels.
type Encoder struct {
	options Options
	site    outcome.Site
	node    config.Encoder

	channels []*channel // in the configuration's order, so that a simulation replays
	byID     map[uint64]*channel
	streams  map[uint64]*stream // by streamKey
	uploader uploader.Uploader
	alarms   alarms

	heard             timeline.Instant // when the last frames arrived
	tickedAt, awakeAt time.Duration
	lateAt            time.Duration // when a tick or a frame last had to wait for a processor
}

// New returns an Encoder, which sends its init segments at the first Tick.
func New(o Options) *Encoder {
	e := &Encoder{options: o, alarms: alarms{log: cmp.Or(o.Log, slog.New(slog.DiscardHandler))}}
	e.uploader.Options = uploader.Options{Send: o.Send, State: o.State, Failed: e.alarms.failed, Abandoned: e.alarms.abandoned}
	if _, node, _ := Find(o.Cluster, o.Name); !node.Habits.NoResends && !node.Habits.NoProgressReports {
		e.uploader.Spool = o.Spool // one with those habits stands for an outside encoder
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

// Reconfigure follows a change of the cluster file. Channels that stay lose no frame.
func (e *Encoder) Reconfigure(c *config.Cluster) {
	site, node, found := Find(c, e.options.Name)
	e.site, e.node = site, node
	e.uploader.Terms = uploader.Terms{Keep: node.Keep, Window: c.Window, NoResends: node.Habits.NoResends, Chains: !node.Habits.Whole}
	e.uploader.Follow(c, site, e.options.Name)
	before, known := e.channels, e.byID
	e.channels, e.byID, e.streams = nil, map[uint64]*channel{}, map[uint64]*stream{}
	for _, cfg := range c.Channels {
		if !found || cfg.External || c.EncoderOf(site, cfg) != node.Name {
			continue
		}
		ch := known[cfg.ID()]
		if ch == nil || ch.cfg != cfg && ch.cfg.Fingerprint() != cfg.Fingerprint() {
			ch = newChannel(e, cfg)
		}
		ch.configure(cfg.Finishing(ch.cfg, ch.current), c.MaxSourceSkew, c.Tenures(site, cfg))
		e.channels, e.byID[cfg.ID()] = append(e.channels, ch), ch
		for i := range ch.streams {
			e.streams[streamKey(cfg.ID(), uint8(i))] = &ch.streams[i]
		}
	}
	for _, ch := range before {
		if e.byID[ch.cfg.ID()] != ch {
			ch.retire()
		}
	}
}

func streamKey(channel uint64, stream uint8) uint64 { return feed.Mix(channel, uint64(stream)) }

// Receive takes frames, which have waited so long in the host's socket. They are judged by when they
// arrived, or an encoder that is short of processors would take its own lateness for a jump of the source.
func (e *Encoder) Receive(frames []feed.Frame, waited time.Duration, now timeline.Instant) {
	if waited > longestTick {
		e.awakeAt = now.Mono + wakeUp
	}
	if waited > TickEvery {
		e.lateAt = now.Mono
	}
	e.heard = timeline.Instant{Mono: now.Mono - waited, Wall: now.Wall.Add(-waited)}
	for _, f := range frames {
		switch s := e.streams[streamKey(f.Channel, f.Stream)]; {
		case s == nil:
			e.alarms.raise(Stray, 1)
		case !s.hold(f, e.heard.Mono):
			e.byID[f.Channel].receive(f, e.heard, now)
		}
	}
}

// Unreadable counts a datagram that the host could not parse.
func (e *Encoder) Unreadable(cause error) {
	if e.alarms.raise(Unreadable, 1) {
		e.alarms.describe(Unreadable, "cause", cause)
	}
}

// Tick closes slots whose input has stopped, sends again what is due, and makes the progress reports.
func (e *Encoder) Tick(now timeline.Instant) {
	if now.Mono-e.tickedAt > longestTick {
		e.awakeAt = now.Mono + wakeUp
	}
	if now.Mono-e.tickedAt > 2*TickEvery {
		e.lateAt = now.Mono
	}
	e.tickedAt = now.Mono
	awake := now.Mono >= e.awakeAt
	for _, ch := range e.channels {
		if !ch.isSteady(now.Mono) {
			ch.tick(now, awake)
		}
	}
	if e.uploader.IsReportDue(now.Mono) { // and it needs every channel's time
		for _, ch := range e.channels {
			if ch.tickedAt != now.Mono {
				ch.tick(now, awake)
			}
		}
	}
	e.uploader.SetHostTime(now.Wall)
	e.uploader.Tick(now.Mono)
	if awake && !e.node.Habits.NoProgressReports {
		e.uploader.Report(now.Mono)
	}
	e.alarms.report(now.Mono)
}

// Answered is courier.Courier.Answered.
func (e *Encoder) Answered(u *Upload, status int, message string, now timeline.Instant) {
	e.uploader.Answered(u, status, message, now.Mono)
}

// Replied is courier.Courier.Replied.
func (e *Encoder) Replied(store string, all []wire.Reply) { e.uploader.Replied(store, all) }

// minPart returns the fewest bytes that are sent ahead of a segment's end.
func (e *Encoder) minPart() int {
	if e.node.Habits.Whole {
		return math.MaxInt
	}
	return cmp.Or(e.options.MinPart, DefaultMinPart)
}

// Uploader returns the encoder's, for the channels that a transcoder makes beside it.
func (e *Encoder) Uploader() *uploader.Uploader { return &e.uploader }

// Count returns how often an alarm has been raised.
func (e *Encoder) Count(a Alarm) int64 { return e.alarms.kinds[a].total }
