package store

import (
	"math"
	"slices"

	"lockstep/internal/store/agenda"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// visit does what is due on the channel with that id.
func (s *Store) visit(id uint64, a agenda.Age) int { return s.channels[id].visit(a) }

// visit does what is due on a channel, and returns how many steps that took.
func (ch *channel) visit(a agenda.Age) (steps int) {
	now := ch.Clock.Running()
	if ch.Clock.BacklogTime() > 0 {
		ch.Due.Rest(a, now)
	}
	if a == agenda.Live {
		if ch.Due.Stale(a) || now >= ch.choresAt {
			ch.chores()
		}
		ch.Due.Wake(a, ch.choresAt)
		if ch.Due.Asleep(agenda.Old) && ch.hasOldRange() {
			ch.Due.Wake(agenda.Old, now)
		}
	}
	stale := ch.Due.TakeStale(a)
	ch.inPlay(a, func(t *track, sp *slots.Span) {
		r := &sp.Val
		t.noteUnsent(a, sp)
		if stale || r.DueAt <= now || !r.HasCopy() && t.supply.Supply(sp) != r.Supply {
			steps++
			t.step(sp)
		} else {
			ch.Due.Wake(a, r.DueAt)
		}
		ch.Due.Wake(a, now+policy.Repeat)
	})
	return steps
}

// hasOldRange reports whether an open range has aged, or was old when it was opened.
func (ch *channel) hasOldRange() bool {
	return ch.Active() && slices.ContainsFunc(ch.tracks, func(t *track) bool { return len(t.Open()) > 0 && t.Open()[0].From < ch.LiveFrom() })
}

// inPlay calls do for each open range of one age that the store is working on. do may decide it.
func (ch *channel) inPlay(a agenda.Age, do func(*track, *slots.Span)) {
	if !ch.Active() {
		return
	}
	live := max(ch.LiveFrom(), 0)
	for _, t := range ch.tracks {
		if len(t.Open()) == 0 {
			continue
		}
		from, to, most := live, t.Horizon(), math.MaxInt
		if a == agenda.Old {
			from, to, most = 0, min(live, to), policy.OldRanges
		}
		for _, membership := range ch.Memberships {
			n, end := max(from, membership.From), min(to, membership.To)
			for left := most; left > 0 && ch.Active(); left-- {
				i := t.Open().Search(n)
				for i < len(t.Open()) && t.Open()[i].From < end && !membership.Follows(&t.Open()[i].Val) {
					i++
				}
				if i == len(t.Open()) || max(n, t.Open()[i].From) >= end {
					break
				}
				sp := t.rangeAt(max(n, t.Open()[i].From), end)
				n = sp.To
				do(t, sp)
			}
		}
	}
}
