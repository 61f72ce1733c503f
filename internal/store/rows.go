package store

import (
	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

// rowFrom returns the first row within [from, to) that is decided on every track.
func (ch *channel) rowFrom(from, to timeline.Slot) (outcome.Row, bool) {
	var choices [config.MaxTracks]outcome.Choice
	end := to
	for i := 0; i < len(ch.tracks); i++ {
		ledger := ch.tracks[i].ledger
		k := ledger.Search(from)
		if k == len(ledger) || max(from, ledger[k].From) >= to {
			return outcome.Row{}, false
		}
		if e := &ledger[k]; e.From > from {
			from, end, i = e.From, to, -1
		} else {
			choices[i], end = e.Val.Choice, min(end, e.To)
		}
	}
	return outcome.Row{From: from, To: end, Tracks: append([]outcome.Choice(nil), choices[:len(ch.tracks)]...)}, true
}

// top returns one past the newest slot that every track has reached.
func (ch *channel) top() timeline.Slot {
	top := config.Forever
	for _, t := range ch.tracks {
		if len(t.ledger) == 0 {
			return ch.floor.Below
		}
		top = min(top, t.ledger[len(t.ledger)-1].To)
	}
	return top
}

// announce tells packagers of the live rows that a new outcome completes, and of some older ones if
// this store has voted on them. They ask for the rest.
func (ch *channel) announce(from, to timeline.Slot, voted bool) {
	for told, live := 0, ch.top()-2*ch.s.cluster.Window; ; told++ {
		if !voted || told >= wire.MaxRows {
			from = max(from, live)
		}
		row, ok := ch.rowFrom(from, to)
		if !ok {
			return
		}
		ch.tellPackagers(&wire.Row{Row: row})
		from = row.To
	}
}

func (ch *channel) tellPackagers(m wire.Message) {
	for _, p := range ch.s.packagers {
		if ch.s.since(p.heardAt) < echoWithin {
			ch.tell(p, m)
		}
	}
}

func (ch *channel) hearWant(p *peer, m *wire.Want) {
	from, to := m.From, m.To
	if m.Newest {
		to = ch.top()
		from = to - min(ch.s.cluster.Window, wire.MaxRows)
	} else if to < ch.liveFrom() && p.next.Crowded() {
		return
	}
	ch.tell(p, &wire.Floor{Mark: ch.floor})
	for _, t := range ch.tracks {
		if m.Inits && t.inits.decided != nil {
			t.tellInit(p)
		}
	}
	for range wire.MaxRows {
		row, ok := ch.rowFrom(from, to)
		if !ok {
			return
		}
		ch.tell(p, &wire.Row{Row: row})
		from = row.To
	}
}
