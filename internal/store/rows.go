package store

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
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
	row := outcome.Row{From: from, To: end, Tracks: append([]outcome.Choice(nil), choices[:len(ch.tracks)]...)}
	return row, ch.knowsTracksOf(choices[ch.cfg.Lead()].Marks)
}

// top returns one past the newest slot that every track has reached.
func (ch *channel) top() timeline.Slot {
	top := config.Forever
	for _, t := range ch.tracks {
		if len(t.ledger) == 0 {
			return ch.lowWatermark.Below
		}
		top = min(top, t.ledger[len(t.ledger)-1].To)
	}
	return max(top, ch.lowWatermark.Below)
}

// announce tells packagers of the live rows that a new outcome completes, and of some older ones if
// this store has voted on them. They ask for the rest.
func (ch *channel) announce(from, to timeline.Slot, voted bool) {
	ch.noteDecided(from, to)
	for told, live := 0, ch.top()-2*ch.window(); ; told++ {
		if !voted || told >= wire.MaxRows {
			from = max(from, live)
		}
		row, ok := ch.rowFrom(from, to)
		if !ok {
			return
		}
		if ch.mayTellPackagers(row) {
			ch.tellPackagers(&wire.Row{Row: row})
		}
		from = row.To
	}
}

func (ch *channel) hearWant(p *peer, m *wire.Want) {
	// Packagers ask often while a channel is paused, which must not keep a store that is behind from ending the pause.
	if !p.isStore && ch.s.overloaded() && ch.s.ranSince(ch.wantedAt) < policy.RepeatWhenOverloaded {
		return
	}
	ch.wantedAt = ch.s.running()
	from, to := m.From, m.To
	if m.Newest {
		to = ch.top()
		from = to - min(ch.window(), wire.MaxRows)
	} else if to < ch.liveFrom() && p.next.Crowded() {
		return
	}
	if p.isStore && from == beforeAll && ch.isMember() {
		ch.tell(p, &wire.Archived{Bookmark: outcome.Outset(ch.recordedBelow())}) // see askForLowWatermark
	}
	ch.tell(p, &wire.LowWatermark{Bookmark: ch.lowWatermark})
	ch.remindOfEnd(p)
	ch.tellWaypoint(p)
	for range wire.MaxRows {
		row, ok := ch.rowFrom(from, to)
		if !ok {
			return
		}
		if p.isStore || ch.mayTellPackagers(row) {
			ch.tell(p, &wire.Row{Row: row})
		}
		from = row.To
	}
}

// tellWaypoint gives a packager the newest point that an archive has reported, behind any live window.
func (ch *channel) tellWaypoint(p *peer) {
	if p.isStore {
		return
	}
	overloaded := ch.top() - 2*ch.window()
	for _, mark := range slices.Backward(ch.archives.marks) {
		if mark.Below <= overloaded {
			ch.tell(p, &wire.Waypoint{Bookmark: mark})
			return
		}
	}
}
