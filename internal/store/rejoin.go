package store

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/agenda"
	"lockstep/internal/store/health"
	"lockstep/internal/store/slots"
)

// A store that comes back to a pair which went on without it has every slot since then open, and the pair has decided them all.
// To tell both of each track's slots, and have both answer, would take the time of the very stores that carry live. So it first asks
// one of them for the rows, a helping of channels at a time. journal/a-sites-return.md has the figures.
//
// Invariant: asking only puts a record off. It is told as soon as the peer shows that the range is open there too, or else when a repeat is due.

// presumesDecided reports whether p has probably decided a range while this store was away. p may be nil.
func (ch *channel) presumesDecided(p *health.Peer, sp *slots.Span) bool {
	if !p.Live() || !p.WentOn || !sp.Val.Records[p.Site].IsBlank() {
		return false
	}
	return ch.Late(sp.To-1) > ch.Clock.RanSince(p.LiveSince)
}

// asksFirst reports whether that holds, and p has not been asked since they met.
func (ch *channel) asksFirst(p *health.Peer, sp *slots.Span) bool {
	return ch.presumesDecided(p, sp) && sp.Val.ToldAt[p.Site] < p.LiveSince
}

// awaitsAsking reports whether that holds for either peer. A change of peers is then no reason to step the range.
func (ch *channel) awaitsAsking(sp *slots.Span) bool {
	return slices.ContainsFunc(ch.MembershipAt(sp.From).Peers[:], func(p *health.Peer) bool { return ch.asksFirst(p, sp) })
}

// askForMissed asks p for the rows of the ranges of one age that it is to be asked first, and returns how many that may bring.
func (ch *channel) askForMissed(p *health.Peer, a agenda.Age) (rows int) {
	from, to := config.Forever, timeline.Slot(0)
	ch.inPlay(a, func(_ *track, sp *slots.Span) {
		peers := ch.MembershipAt(sp.From).Peers
		if peers[p.Site] != p || !ch.asksFirst(p, sp) || sp.From-from >= wire.MaxRows {
			return
		}
		from, to = min(from, sp.From), max(to, sp.To)
		for _, either := range peers {
			if ch.asksFirst(either, sp) {
				sp.Val.ToldAt[either.Site] = ch.Clock.Running()
			}
		}
	})
	if from >= to {
		return 0
	}
	ch.Tell(p, &wire.Want{From: from, To: to})
	return int(min(to-from, wire.MaxRows))
}

// isOldNews reports whether slot n was overdue before this store came back to such a pair, which has then told the packagers of it.
// To tell them every row again would hold up their live ones. One that has missed some learns that from the newest, and asks.
func (ch *channel) isOldNews(n timeline.Slot) bool {
	return slices.ContainsFunc(ch.MembershipAt(n).Peers[:], func(p *health.Peer) bool {
		return p.Live() && p.WentOn && ch.Late(n) > ch.Clock.RanSince(p.LiveSince)+ch.Deadline()
	})
}
