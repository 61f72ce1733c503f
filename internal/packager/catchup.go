package packager

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

const (
	wantEvery = 200 * time.Millisecond
	// pollEvery is how often a channel that has stopped is asked about.
	pollEvery = time.Second
)

// wants is the asking for rows whose announcements were lost or never made.
type wants struct {
	liveAt, pastAt time.Duration // when each kind was last asked for
	grewAt         time.Duration // when the newest row came
	hinted         timeline.Slot // a store has voted up to here on every track
	next           timeline.Slot // where to look for the next old hole
	liveTurn       int           // sites are asked in turn
	pastTurn       int
}

// catchUp asks for what the live edge lacks, and for older rows back to the floor.
func (ch *channel) catchUp() {
	p, w, top := ch.p, &ch.wants, ch.top()
	live := max(top-p.cluster.Window, ch.floor.Below)
	if p.since(w.liveAt) >= wantEvery {
		ch.wantLive(live, top)
	}
	if ch.whole >= live || p.since(w.pastAt) < wantEvery {
		return
	}
	from, to := ch.rows.Hole(max(w.next, ch.whole), live)
	if from >= to {
		from, to = ch.rows.Hole(ch.whole, live)
	}
	if s, until := ch.choose(from, &w.pastTurn); s != nil {
		w.pastAt, to = p.now.Mono, min(to, until)
		ch.tell(s, &wire.Want{From: from, To: to})
	}
	w.next = to
}

func (ch *channel) wantLive(live, top timeline.Slot) {
	p, w := ch.p, &ch.wants
	want := wire.Want{Inits: slices.ContainsFunc(ch.view.Inits, func(b []byte) bool { return b == nil })}
	want.From, want.To = ch.rows.Hole(max(live, ch.whole), top)
	quiet := p.since(w.grewAt) - ch.cfg.Duration()
	switch {
	case want.From < want.To:
		want.To = top
	case top >= ch.cfg.End && !want.Inits:
		return
	case w.hinted > top, top > ch.view.Edge+1:
		want.Newest = true
	case quiet < 2*wantEvery && !want.Inits, quiet > 2*pollEvery && p.since(w.liveAt) < pollEvery:
		return
	default:
		want.Newest = true
	}
	if want.Newest {
		want.From = max(top, ch.cfg.SlotAt(p.now.Wall)-1)
	}
	if s, _ := ch.choose(want.From, &w.liveTurn); s != nil {
		w.liveAt = p.now.Mono
		ch.tell(s, &want)
	}
}

// choose returns the next site's store for slot n that is in reach, and the end of its tenure.
func (ch *channel) choose(n timeline.Slot, turn *int) (*store, timeline.Slot) {
	for range outcome.Sites {
		*turn++
		tenure := ch.tenures[*turn%outcome.Sites].At(min(n, ch.cfg.End-1))
		if s := ch.p.stores[tenure.Store]; ch.p.live(s) {
			return s, tenure.To
		}
	}
	return nil, 0
}

// hearWant answers a store that an operator is recovering.
func (ch *channel) hearWant(s *store, m *wire.Want) {
	if s.out.Crowded() || ch.view.Halted {
		return
	}
	floor := ch.floor
	if below := ch.archive.below; below > ch.whole {
		floor = outcome.Mark{Below: below, Run: below} // only the archive knows these now
	}
	ch.tell(s, &wire.Floor{Mark: floor})
	for track, segment := range ch.view.Inits {
		if m.Inits && segment != nil {
			ch.tell(s, &wire.Init{Track: uint8(track), Decided: true, Bytes: segment})
		}
	}
	rows := ch.rows.Within(m.From, m.To)
	for _, row := range rows[:min(len(rows), wire.MaxRows)] {
		ch.tell(s, &wire.Row{Row: outcome.Row{From: row.From, To: row.To, Tracks: row.Val}})
	}
}
