// Package source simulates contribution feeds: it sends every frame of every channel to each site's
// encoder, over a path that delays, reorders, doubles and loses frames, and it keeps a record of
// what it did.
//
// A Source is a state machine. It starts no goroutine, reads no clock and does no I/O: its host calls
// it under one lock, with a time that never goes back. Every chance is a hash of the seed and the
// frame, so a restarted source goes on as the last one would have.
package source

import (
	"reflect"
	"slices"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

const (
	// Slack is how late a frame may leave before the record calls it Delayed. The host calls Advance
	// more often than this.
	Slack = 50 * time.Millisecond
	// maxCatchUp is how old a frame may be and still be sent, after the source could not run.
	maxCatchUp = time.Second
)

// Send hands frames to an encoder. It must not keep the slice, nor call the Source.
type Send func(site outcome.Site, encoder string, frames []feed.Frame)

// Source is every channel's feed. Inside it, a host time is a duration since it started.
type Source struct {
	// SendCue is to cues as Send is to frames. A host that calls Cue sets it first.
	SendCue func(encoder string, c feed.Cue)

	shard   Shard
	cluster *config.Cluster
	send    Send
	started time.Time
	now     time.Duration

	channels []*channel
	streams  []*stream
	due      []time.Duration // of each stream's next frame; apart, so that a scan is cheap
	outlets  []*outlet
	faults   []fault
	transit  transit
	ledger   ledger
	sections []section
	event    uint32 // the last splice event's id
}

// outlet gathers the frames that leave for one encoder at the same time.
type outlet struct {
	site    outcome.Site
	encoder string
	frames  []feed.Frame
	// overflow is the latest of its socket, or nil.
	overflow *entry
}

// New returns a Source whose first frames are those due at or after now. The cluster must have a source.
func New(c *config.Cluster, shard Shard, send Send, now time.Time) *Source {
	s := &Source{shard: shard, send: send, started: now, transit: transit{buckets: map[time.Duration]*[]packet{}}}
	s.Reconfigure(c, now)
	return s
}

// Reconfigure follows a change of the plan. Channels that stay lose no frame. No frame leaves meanwhile, and a scheduler
// makes many changes a second, so a channel that is as it was must cost next to nothing.
func (s *Source) Reconfigure(c *config.Cluster, now time.Time) {
	s.Advance(now)
	known := make(map[string]*channel, len(s.channels))
	for _, ch := range s.channels {
		known[ch.cfg.Name] = ch
	}
	sameNodes := s.cluster != nil && reflect.DeepEqual(s.cluster.Source, c.Source) && reflect.DeepEqual(s.cluster.Sites, c.Sites)
	s.cluster, s.channels, s.streams = c, s.channels[:0], s.streams[:0]
	for _, cfg := range c.Channels {
		if cfg.External || c.Source == nil {
			continue
		}
		ch := known[cfg.Name]
		if ch != nil && cfg.End < ch.cfg.End && cfg.Fingerprint() == ch.cfg.Fingerprint() {
			cfg = cfg.Finishing(ch.cfg, cfg.Segment.Into(ch.clock.read(now.Sub(s.started))))
		}
		if ch == nil || !sameNodes || !isFedAlike(ch.cfg, cfg) {
			ch = s.configure(ch, cfg)
		}
		ch.cfg = cfg
		if s.channels = append(s.channels, ch); ch.isFed() {
			s.streams = append(s.streams, ch.streams...)
		}
	}
	s.reschedule()
}

// isFedAlike reports whether two states of a channel have the same frames, and the same encoders among the same nodes.
func isFedAlike(a, b *config.Channel) bool {
	sameSlots := a.Epoch.Equal(b.Epoch) && a.Segment == b.Segment && a.Offset == b.Offset && a.First == b.First && a.End == b.End
	sameEncoders := a.Group == b.Group && a.Encoders == b.Encoders && a.Assigned.Encoders == b.Assigned.Encoders
	return sameSlots && sameEncoders && slices.Equal(a.Tracks, b.Tracks)
}

// configure returns ch brought up to date, or a new channel if ch is nil, has stood still or only shares the name.
func (s *Source) configure(ch *channel, cfg *config.Channel) *channel {
	if ch == nil || !ch.isFed() || ch.cfg.Fingerprint() != cfg.Fingerprint() {
		ch = newChannel(cfg, s.started)
	}
	ch.configure(cfg, s.cluster.Source, s.now)
	for site := range outcome.Site(outcome.Sites) {
		ch.outlets[site] = s.outlet(site, s.cluster.EncoderOf(site, cfg))
	}
	return ch
}

func (s *Source) outlet(site outcome.Site, encoder string) *outlet {
	if !s.shard.feeds(&s.cluster.Sites[site], encoder) {
		return nil
	}
	for _, o := range s.outlets {
		if o.site == site && o.encoder == encoder {
			return o
		}
	}
	s.outlets = append(s.outlets, &outlet{site: site, encoder: encoder})
	return s.outlets[len(s.outlets)-1]
}

func (s *Source) reschedule() {
	s.due = s.due[:0]
	for _, st := range s.streams {
		s.due = append(s.due, st.due())
	}
}

// Advance makes the frames that were due before now, and sends those that have served their delay.
func (s *Source) Advance(now time.Time) {
	s.now = max(s.now, now.Sub(s.started))
	for i, due := range s.due {
		if due >= s.now {
			continue
		}
		st := s.streams[i]
		if due < s.now-maxCatchUp {
			s.moveTo(st, max(st.next, st.firstDue(s.now-maxCatchUp)))
		}
		for due = st.due(); due < s.now; due = st.due() {
			s.dispatch(st, due)
			st.next++
		}
		s.due[i] = due
	}
	s.sendCues()
	s.endFaults()

	s.transit.release(s.now, func(p *packet, late time.Duration) {
		switch odd := p.odd; {
		case late <= Slack:
		case odd == nil:
			s.ledger.noteHoldup(p.outlet.site, p.due, late, s.now)
		default:
			s.ledger.note(odd.stream, p.outlet.site, odd.k, odd.k+1, Delayed, odd.extra+late, s.now)
		}
		p.outlet.frames = append(p.outlet.frames, p.frame)
	})
	for _, o := range s.outlets {
		if len(o.frames) > 0 {
			s.send(o.site, o.encoder, o.frames)
			o.frames = o.frames[:0]
		}
	}
}

// moveTo makes k a stream's next frame, and records any that it passes over.
func (s *Source) moveTo(st *stream, k int64) {
	if to := min(k, st.end); to > st.next {
		for _, o := range st.channel.outlets {
			if o != nil {
				s.ledger.note(st, o.site, st.next, to, Skipped, 0, s.now)
			}
		}
	}
	st.next = k
}
