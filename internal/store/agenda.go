package store

import (
	"math"
	"slices"
	"time"

	"lockstep/internal/base/minheap"
	"lockstep/internal/store/policy"
)

// age divides a channel's open slots. Each age has its own share of every tick and every link, so
// old slots neither delay live ones nor starve.
type age uint8

const (
	liveSlots age = iota // those that a live manifest may be waiting for
	oldSlots
	ages
)

const oldRanges = policy.OldRanges

// notDue is later than any running time.
const notDue = time.Duration(math.MaxInt64)

var tickSteps = [ages]int{liveSlots: policy.LiveSteps, oldSlots: policy.OldSteps}

// rest is the least time between two visits by a store backlogged. A visit walks every range in play,
// and would otherwise take the more of its time the later it is. News still gets its step at once.
var rest = [ages]time.Duration{liveSlots: 2 * policy.Chores, oldSlots: policy.Recheck}

// agenda is the queue of due times, for one age.
//
// Invariant: a channel's dueAt is in the queue, and is no later than the due time of any of its
// ranges in play, or the end of its rest. So a tick costs what is due in it, however many slots are waiting.
type agenda = minheap.Heap[appointment]

type appointment struct {
	at time.Duration // running time; out of date unless it is the channel's dueAt
	ch *channel
}

func (a appointment) Before(b appointment) bool { return a.at < b.at }

// wake has the channel's ranges of one age looked at by the given running time.
func (ch *channel) wake(a age, at time.Duration) {
	if at = max(at, ch.restsUntil[a]); at < ch.dueAt[a] {
		ch.dueAt[a] = at
		ch.s.agendas[a].Push(appointment{at, ch})
	}
}

// reconsider has every range in play stepped, because something that they all depend on has changed.
func (ch *channel) reconsider() {
	for a := range ages {
		ch.stale[a] = true
		ch.wake(a, ch.s.running())
	}
}

// keepAppointments visits the channels that are due, longest overdue first.
func (s *Store) keepAppointments() {
	now := s.running()
	for a := range ages {
		queue := &s.agendas[a]
		for steps := 0; steps < tickSteps[a] && len(*queue) > 0 && (*queue)[0].at <= now; {
			if next := queue.Pop(); next.at == next.ch.dueAt[a] {
				next.ch.dueAt[a] = notDue
				steps += next.ch.visit(a)
			}
		}
	}
}

// visit does what is due on a channel, and returns how many steps that took.
func (ch *channel) visit(a age) (steps int) {
	now := ch.s.running()
	if ch.s.backlogTime() > 0 {
		ch.restsUntil[a] = now + rest[a]
	}
	if a == liveSlots {
		if ch.stale[a] || now >= ch.choresAt {
			ch.chores()
		}
		ch.wake(a, ch.choresAt)
		if ch.dueAt[oldSlots] == notDue && ch.hasOldRange() {
			ch.wake(oldSlots, now)
		}
	}
	stale := ch.stale[a]
	ch.stale[a] = false
	ch.inPlay(a, func(t *track, sp *openSpan) {
		r := &sp.Val
		t.noteUnsent(a, sp)
		if stale || r.dueAt <= now || r.copies[0].IsGap() && t.supply(sp) != r.supply {
			steps++
			t.step(sp)
		} else {
			ch.wake(a, r.dueAt)
		}
		ch.wake(a, now+policy.Repeat)
	})
	return steps
}

// hasOldRange reports whether an open range has aged, or was old when it was opened.
func (ch *channel) hasOldRange() bool {
	return ch.active() && slices.ContainsFunc(ch.tracks, func(t *track) bool { return len(t.open) > 0 && t.open[0].From < ch.liveFrom() })
}

// inPlay calls do for each open range of one age that the store is working on. do may decide it.
func (ch *channel) inPlay(a age, do func(*track, *openSpan)) {
	if !ch.active() {
		return
	}
	live := max(ch.liveFrom(), 0)
	for _, t := range ch.tracks {
		if len(t.open) == 0 {
			continue
		}
		from, to, most := live, t.horizon(), math.MaxInt
		if a == oldSlots {
			from, to, most = 0, min(live, to), policy.OldRanges
		}
		for _, membership := range ch.memberships {
			n, end := max(from, membership.from), min(to, membership.to)
			for left := most; left > 0 && ch.active(); left-- {
				i := t.open.Search(n)
				for i < len(t.open) && t.open[i].From < end && !membership.follows(&t.open[i].Val) {
					i++
				}
				if i == len(t.open) || max(n, t.open[i].From) >= end {
					break
				}
				sp := t.rangeAt(max(n, t.open[i].From), end)
				n = sp.To
				do(t, sp)
			}
		}
	}
}
