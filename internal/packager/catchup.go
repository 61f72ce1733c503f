package packager

import (
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

const (
	// Wants that go unmet slow down from one in wantEvery to one in pollEvery. Their rows are mostly
	// undecided, and asking would only add to the work of stores that are late.
	wantEvery = 200 * time.Millisecond
	// pollEvery is how often a channel that has stopped is asked about.
	pollEvery = time.Second
)

// wants is the asking for rows whose announcements were lost or never made.
type wants struct {
	liveAt, pastAt   time.Duration // when each kind was last asked for
	liveGap, pastGap time.Duration // how long until it may be again
	pastWhole        timeline.Slot // the channel's whole, at pastAt
	grewAt           time.Duration // when the newest row came
	hinted           timeline.Slot // a store has voted up to here on every track
	next             timeline.Slot // where to look for the next old hole
	liveTurn         int           // sites are asked in turn
	pastTurn         int

	recentAt, recentGap time.Duration
	recentTo            timeline.Slot // the end of what was asked for at recentAt
	recentTurn          int

	inits   []outcome.InitName // named by a row, and not here
	initsAt time.Duration
}

// catchUp asks for what the live edge lacks, and for older rows back to the low watermark.
func (ch *channel) catchUp() {
	p, w, top := ch.p, &ch.wants, ch.top()
	live := top // where the live window starts matters only if a row is lacking
	if ch.whole < top {
		live = max(ch.neededFrom(top), ch.lowWatermark.Below)
	}
	if p.since(max(w.liveAt, w.pastAt)) < 3*pollEvery && ch.storesWithBacklog() {
		return
	}
	if p.since(w.liveAt) >= max(w.liveGap, wantEvery) {
		w.liveGap = slower(w.liveGap)
		if ch.wantLive(live, top); w.liveAt != p.now.Mono {
			w.liveGap = 0
		}
	}
	if ch.whole != w.pastWhole {
		w.pastWhole, w.pastGap = ch.whole, 0
	}
	if ch.whole >= live || p.since(w.pastAt) < max(w.pastGap, wantEvery) {
		return
	}
	w.pastGap = slower(w.pastGap)
	from, to := ch.rows.Hole(max(w.next, ch.whole), live)
	if from >= to {
		from, to = ch.rows.Hole(ch.whole, live)
	}
	if peers, until := ch.choose(from, &w.pastTurn); peers != nil {
		w.pastAt, to = p.now.Mono, min(to, until)
		ch.tellEach(peers, &wire.Want{From: from, To: to})
	}
	w.next = to
}

// wantRecent asks, newest first, for the rows that viewers need before all others behind the live
// window: those that no archive has yet, and those back to the start of the live MPD's Period.
func (ch *channel) wantRecent() {
	p, w, v := ch.p, &ch.wants, &ch.view
	if len(v.Rows) == 0 || ch.whole >= v.Rows[0].From || ch.storesWithBacklog() {
		return
	}
	oldest := ch.waypoint.Below
	if !v.PeriodKnown {
		oldest = ch.run.Below
	} else if oldest <= ch.whole {
		return // catchUp has come so far
	}
	oldest = max(oldest, ch.whole)
	to := knownFrom(ch.rows, v.Rows[0].From)
	if to != w.recentTo {
		w.recentGap = 0
	}
	if to <= oldest || p.since(w.recentAt) < w.recentGap {
		return
	}
	if peers, _ := ch.choose(to-1, &w.recentTurn); peers != nil {
		w.recentAt, w.recentTo, w.recentGap = p.now.Mono, to, slower(w.recentGap)
		from, _ := ch.rows.Hole(max(oldest, to-wire.MaxRows), to)
		ch.tellEach(peers, &wire.Want{From: from, To: to})
	}
}

// knownFrom returns the first slot from which every row is known up to slot n.
func knownFrom(rows span.Map[[]outcome.Choice], n timeline.Slot) timeline.Slot {
	for _, row := range slices.Backward(rows.Within(config.Always, n)) {
		if row.To < n {
			break
		}
		n = row.From
	}
	return n
}

func slower(gap time.Duration) time.Duration { return min(max(2*gap, wantEvery), pollEvery) }

func (ch *channel) wantLive(live, top timeline.Slot) {
	p, w := ch.p, &ch.wants
	var want wire.Want
	want.From, want.To = ch.rows.Hole(max(live, ch.whole), top)
	quiet := p.since(w.grewAt) - ch.cfg.Duration()
	switch {
	case want.From < want.To:
		want.To = top
	case top >= ch.cfg.End:
		return
	case w.hinted > top, top > ch.view.Edge+1:
		want.Newest = true
	case quiet < 2*wantEvery, quiet > 2*pollEvery && p.since(w.liveAt) < pollEvery:
		return
	default:
		want.Newest = true
	}
	if want.Newest {
		want.From = max(top, ch.cfg.SlotAt(p.now.Wall)-1)
	}
	if peers, _ := ch.choose(want.From, &w.liveTurn); peers != nil {
		w.liveAt = p.now.Mono
		ch.tellEach(peers, new(want)) // a copy, or every look at every channel would allocate
	}
}

func (ch *channel) tellEach(peers []*peer, m wire.Message) {
	for _, s := range peers {
		ch.tell(s, m)
	}
}

// choose returns whom to ask about slot n at the next site that is in reach, and the end of that tenure.
// A proxy asks its owners instead.
func (ch *channel) choose(n timeline.Slot, turn *int) ([]*peer, timeline.Slot) {
	if !ch.followsStores() {
		return ch.chooseOwner(turn), config.Forever
	}
	for range outcome.Sites {
		*turn++
		tenure := ch.tenures[*turn%outcome.Sites].At(min(n, ch.cfg.End-1))
		if stores := ch.storesFor(outcome.Site(*turn%outcome.Sites), tenure, *turn/outcome.Sites); stores != nil {
			return stores, tenure.To
		}
	}
	if ch.visit != nil {
		return ch.chooseOwner(turn), config.Forever
	}
	return nil, 0
}

// hearWant answers a store that an operator is recovering.
func (ch *channel) hearWant(s *peer, m *wire.Want) {
	if s.out.Crowded() || ch.view.Halted {
		return
	}
	lowWatermark := ch.lowWatermark
	if below := ch.archive.report.Below; below > ch.whole {
		lowWatermark = outcome.Bookmark{Below: below, PeriodStart: below} // only the archive knows these now
	}
	ch.tell(s, &wire.LowWatermark{Bookmark: lowWatermark})
	if ch.cfg.End != config.Forever {
		ch.tell(s, &wire.End{Slot: ch.cfg.End, Stage: wire.EndDecided})
	}
	rows := ch.rows.Within(m.From, m.To)
	for _, row := range rows[:min(len(rows), wire.MaxRows)] {
		ch.tell(s, &wire.Row{Row: outcome.Row{From: row.From, To: row.To, Tracks: row.Val}})
	}
}
