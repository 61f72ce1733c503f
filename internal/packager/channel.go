package packager

import (
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// channel is what a packager knows of one channel.
type channel struct {
	p          *Packager
	cfg        *config.Channel
	planned    *config.Channel // cfg, but with the end that the plan has
	topic      wire.Topic
	tenures    [outcome.Sites]config.Tenures
	mismatched wire.Mismatches

	rows         span.Map[[]outcome.Choice] // a row's choices never change, so Views share them
	lowWatermark outcome.Bookmark
	whole        timeline.Slot // there is no hole from the low watermark to here

	view     View
	changed  bool
	hasNews  bool             // more than answers has come since the View was published
	run      outcome.Bookmark // the last that was worked out for a View
	waypoint outcome.Bookmark // the newest that a store or an owner has given
	unfed    outcome.Bookmark // how far findFirstInits has come
	listedAt timeline.Instant

	endIsRecorded bool // an archive has told its end, since no store gave its last window

	owners  []*peer // those to ask before the stores: none for the first owner, and both for a proxy
	visit   *visit  // nil at an owner
	proxies []*proxy

	lowWatermarks lowWatermarks
	stored        stored
	wants         wants
	archive       archive
	freshness     freshness
	trouble       trouble
	record        lastRecord
}

func (p *Packager) newChannel(cfg *config.Channel) *channel {
	start := outcome.Outset(cfg.First)
	return &channel{
		p: p, topic: wire.Topic{ID: cfg.ID(), Fingerprint: cfg.Fingerprint()},
		lowWatermark: start, whole: cfg.First, run: start, waypoint: start, unfed: start, listedAt: p.now,
		view:          NoView(cfg),
		trouble:       trouble{countFrom: cfg.SlotAt(p.now.Wall)},
		lowWatermarks: lowWatermarks{said: [outcome.Sites]outcome.Bookmark{start, start, start}, askedAt: never},
		wants:         wants{liveAt: never, pastAt: never, recentAt: never, grewAt: never},
		archive:       archive{mark: start, toldAt: p.now.Mono},
		freshness:     freshness{neededAt: never, awaitedAt: never, polledAt: never, firstPolledAt: never, askedAt: never, doubtAt: never},
	}
}

func (ch *channel) configure(cfg *config.Channel) {
	if cfg.Archived {
		ch.configureArchived(cfg)
		return
	}
	ch.adopt(cfg)
	for site := range ch.tenures {
		ch.tenures[site] = ch.p.cluster.Lineage(outcome.Site(site), cfg)
	}
	ch.findOwners()
	ch.touch()
}

func (ch *channel) tell(s *peer, m wire.Message) {
	if s == nil {
		return
	}
	if !s.out.Urgent {
		ch.p.owed = append(ch.p.owed, s)
	}
	s.out.Add(ch.topic, m)
}

// tellLater is tell for what no viewer waits for. It leaves with the next envelope, which is a heartbeat at the latest.
func (ch *channel) tellLater(s *peer, m wire.Message) {
	if s != nil {
		s.out.AddUnhurried(ch.topic, m)
	}
}

// informants returns whom to ask about the slots from n on.
func (ch *channel) informants(n timeline.Slot) []*peer {
	switch {
	case ch.visit == nil:
		return ch.withPredecessors(ch.voters(n))
	case ch.visit.direct:
		return append(ch.withPredecessors(ch.voters(n)), ch.owners...)
	}
	return ch.owners
}

// voters returns the stores that vote on any slot from n on.
func (ch *channel) voters(n timeline.Slot) []*peer {
	stores := make([]*peer, 0, outcome.Sites)
	for _, tenures := range ch.tenures {
		for _, t := range tenures {
			if s := ch.p.stores[t.Store]; s != nil && t.To > n && !slices.Contains(stores, s) {
				stores = append(stores, s)
			}
		}
	}
	return stores
}

// top returns one past the newest row.
func (ch *channel) top() timeline.Slot {
	if len(ch.rows) == 0 {
		return ch.lowWatermark.Below
	}
	return ch.rows[len(ch.rows)-1].To
}

func (ch *channel) hearRow(row outcome.Row) {
	from, to := max(row.From, ch.lowWatermark.Below), min(row.To, ch.cfg.End)
	if row = row.Trimmed().Padded(len(ch.cfg.Tracks)); len(row.Tracks) != len(ch.cfg.Tracks) {
		return // it has a track that this packager's cluster file lacks
	}
	if row.From < ch.lowWatermark.Below {
		ch.keepOlderRow(row, ch.unverified())
	}
	for _, known := range ch.rows.Within(from, to) {
		if !slices.EqualFunc(known.Val, row.Tracks, func(a, b outcome.Choice) bool { return a.Value == b.Value }) {
			ch.halt("a slot has two outcomes", "slot", max(from, known.From))
			return
		}
	}
	if to > ch.top() {
		ch.wants.grewAt = ch.p.now.Mono
	}
	for {
		start, end := ch.rows.Hole(from, to)
		if start >= end {
			return
		}
		ch.rows.Set(start, end, row.Tracks)
		ch.noteInits(row)
		ch.noteGaps(outcome.Row{From: start, To: end, Tracks: row.Tracks})
		ch.noteLateCues(outcome.Row{From: start, To: end, Tracks: row.Tracks})
		ch.tellProxies(&wire.Row{Row: outcome.Row{From: start, To: end, Tracks: row.Tracks}})
		ch.whole, _ = ch.rows.Hole(ch.whole, config.Forever)
		ch.touch()
	}
}

func (ch *channel) halt(why string, args ...any) {
	if !ch.view.Halted {
		ch.view.Halted = true
		ch.touch()
		ch.p.log.Error("a channel is halted", append([]any{"channel", ch.cfg.Name, "because", why}, args...)...)
	}
}

// Halted returns the channels that are halted.
func (p *Packager) Halted() (channels []*config.Channel) {
	for _, ch := range p.channelList {
		if ch.view.Halted {
			channels = append(channels, ch.cfg)
		}
	}
	return channels
}

func (ch *channel) refuse(s *peer) {
	ch.mismatched.Note(s.name, ch.p.now.Mono)
	if ch.p.since(s.warnedAt) >= wire.MismatchLasts {
		s.warnedAt = ch.p.now.Mono
		ch.p.log.Warn("refusing a peer that has another timeline or ladder for a channel", "peer", s.name, "channel", ch.cfg.Name)
	}
}
