package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// announce tells packagers of the live rows that a new outcome completes, and of some older ones if
// this store has voted on them. They ask for the rest.
func (ch *channel) announce(from, to timeline.Slot, voted bool) {
	ch.report.NoteDecided(from, to)
	if !voted && ch.isOldNews(to-1) {
		return
	}
	for told, live := 0, ch.Top()-2*ch.Window(); ; told++ {
		if !voted || told >= wire.MaxRows {
			from = max(from, live)
		}
		row, ok := ch.RowFrom(from, to)
		if !ok {
			return
		}
		if ch.recall.MayTellPackagers(row) {
			ch.TellPackagers(&wire.Row{Row: ch.Published(row)})
		}
		from = row.To
	}
}

func (ch *channel) hearWant(p *health.Peer, m *wire.Want) {
	if !p.IsStore && ch.putsOffWant(p, m) {
		return
	}
	ch.wantedAt = ch.Clock.Running()
	from, to := m.From, m.To
	if m.Newest {
		to = ch.Top()
		from = to - min(ch.Window()+ch.Cfg.LeadIn(), wire.MaxRows)
	} else if to < ch.LiveFrom() && p.Next.Crowded() {
		return
	}
	if p.IsStore && from == slots.BeforeAll {
		ch.retention.AnswerPeer(p)
	}
	ch.retention.TellLowWatermark(p)
	ch.voters.RemindOfEnd(p)
	ch.tellWaypoint(p)
	for range wire.MaxRows {
		row, ok := ch.RowFrom(from, to)
		if !ok {
			return
		}
		if p.IsStore {
			ch.Tell(p, &wire.Row{Row: row})
		} else if ch.recall.MayTellPackagers(row) {
			ch.Tell(p, &wire.Row{Row: ch.Published(row)})
		}
		from = row.To
	}
}

// putsOffWant reports whether a packager's Want goes unanswered. Packagers ask often while a channel is paused, which must not
// keep a store that is behind from ending the pause. But one that has just started can serve nothing until it has a window.
func (ch *channel) putsOffWant(p *health.Peer, m *wire.Want) bool {
	isFirst := (m.Newest || m.To > ch.LiveFrom()) && ch.NoteLiveWant(p)
	return !isFirst && ch.Clock.Overloaded() && ch.Clock.RanSince(ch.wantedAt) < policy.RepeatWhenOverloaded
}

// tellWaypoint gives a packager the newest point that an archive has reported, behind any live window.
func (ch *channel) tellWaypoint(p *health.Peer) {
	if p.IsStore {
		return
	}
	mark, found := ch.retention.Archives.LastMark(ch.Top() - 2*ch.Window())
	if found {
		ch.Tell(p, &wire.Waypoint{Bookmark: mark})
	}
}
