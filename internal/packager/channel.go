package packager

import (
	"bytes"
	"slices"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/span"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

// channel is what a packager knows of one channel.
type channel struct {
	p          *Packager
	cfg        *config.Channel
	topic      wire.Topic
	tenures    [outcome.Sites]config.Tenures
	mismatched wire.Mismatches

	rows  span.Map[[]outcome.Choice] // a row's choices never change, so Views share them
	floor outcome.Mark
	whole timeline.Slot // there is no hole from the floor to here

	view     View
	changed  bool
	run      outcome.Mark // the last that was worked out for a View
	listedAt timeline.Instant

	wants     wants
	archive   archive
	freshness freshness
}

func (p *Packager) newChannel(cfg *config.Channel) *channel {
	start := outcome.Mark{Below: cfg.First, Run: cfg.First}
	return &channel{
		p: p, topic: wire.Topic{ID: cfg.ID(), Fingerprint: cfg.Fingerprint()},
		floor: start, whole: cfg.First, run: start, listedAt: p.now,
		view:      View{Edge: cfg.First - 1, Inits: make([][]byte, len(cfg.Tracks)), FreshUntil: never},
		wants:     wants{liveAt: never, pastAt: never, grewAt: never},
		archive:   archive{mark: start, toldAt: p.now.Mono},
		freshness: freshness{neededAt: never, askedAt: never, doubtAt: never},
	}
}

func (ch *channel) configure(cfg *config.Channel) {
	ch.cfg, ch.view.Channel = cfg, cfg
	for site := range ch.tenures {
		ch.tenures[site] = ch.p.cluster.Tenures(outcome.Site(site), cfg)
	}
	ch.touch()
}

func (ch *channel) tell(s *store, m wire.Message) {
	if s != nil {
		s.out.Add(ch.topic, m)
	}
}

// voters returns the stores that vote on any slot from n on.
func (ch *channel) voters(n timeline.Slot) []*store {
	stores := make([]*store, 0, outcome.Sites)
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
		return ch.floor.Below
	}
	return ch.rows[len(ch.rows)-1].To
}

func (ch *channel) hearRow(row outcome.Row) {
	from, to := max(row.From, ch.floor.Below), min(row.To, ch.cfg.End)
	if len(row.Tracks) != len(ch.cfg.Tracks) {
		return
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
		ch.whole, _ = ch.rows.Hole(ch.whole, config.Forever)
		ch.touch()
	}
}

func (ch *channel) hearInit(m *wire.Init) {
	if !m.Decided || int(m.Track) >= len(ch.view.Inits) {
		return
	}
	if known := ch.view.Inits[m.Track]; known == nil {
		ch.view.Inits = slices.Clone(ch.view.Inits)
		ch.view.Inits[m.Track] = m.Bytes
		ch.touch()
	} else if !bytes.Equal(known, m.Bytes) {
		ch.halt("a track has two init segments", "track", ch.cfg.Tracks[m.Track].Name)
	}
}

func (ch *channel) raiseFloor(mark outcome.Mark) {
	if mark.Below > ch.floor.Below {
		ch.floor = mark
		ch.rows.Delete(config.Always, mark.Below)
		ch.whole, _ = ch.rows.Hole(max(ch.whole, mark.Below), config.Forever)
		ch.touch()
	}
}

// markAt carries a mark forward to slot n, if every row is known back to it or to the start of a Period.
func (ch *channel) markAt(mark outcome.Mark, n timeline.Slot) (outcome.Mark, bool) {
	if mark.Below < ch.floor.Below {
		mark = ch.floor
	}
	known := n // every row from here to n is, and none starts a Period
	for _, sp := range slices.Backward(ch.rows.Within(mark.Below, n)) {
		switch row := (outcome.Row{Tracks: sp.Val}); {
		case sp.To < known:
			return mark, false
		case row.HasGap():
			return outcome.Mark{Below: n, Run: known}, true
		case row.Paused():
			return outcome.Mark{Below: n, Run: sp.From}, true
		}
		known = sp.From
	}
	if known != mark.Below {
		return mark, false
	}
	return outcome.Mark{Below: n, Run: mark.Run}, true
}

func (ch *channel) halt(why string, args ...any) {
	if !ch.view.Halted {
		ch.view.Halted = true
		ch.touch()
		ch.p.log.Error("a channel is halted", append([]any{"channel", ch.cfg.Name, "because", why}, args...)...)
	}
}

func (ch *channel) refuse(s *store) {
	ch.mismatched.Note(s.name, ch.p.now.Mono)
	if ch.p.since(s.warnedAt) >= wire.MismatchLasts {
		s.warnedAt = ch.p.now.Mono
		ch.p.log.Warn("refusing a store that has another timeline or ladder for a channel", "store", s.name, "channel", ch.cfg.Name)
	}
}
