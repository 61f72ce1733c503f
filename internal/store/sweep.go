package store

import "lockstep/internal/timeline"

// A sweep stops after sweepEffort, which is a few milliseconds. Looking at a run costs 1 and
// stepping it stepEffort. After an outage there can be far more open runs than that, and a Tick
// that took them all would keep the store from hearing its peers, without which none is decided.
const sweepEffort, stepEffort = 1 << 15, 8

// sweep steps the runs whose timers are due, taking the channels in turn.
func (s *Store) sweep() {
	effort := 0
	for range s.channelList {
		if effort >= sweepEffort {
			return
		}
		ch := s.channelList[s.turn%len(s.channelList)]
		s.turn = (s.turn + 1) % len(s.channelList)
		if ch.busy && ch.active() {
			ch.busy = false
			for _, t := range ch.tracks {
				effort += t.sweep()
				ch.busy = ch.busy || len(t.open) > 0
			}
		}
	}
}

// sweep steps the live runs and the oldest of the backlog.
func (t *track) sweep() (effort int) {
	if len(t.open) == 0 {
		return 0
	}
	t.noteOldest()
	ch := t.ch
	live, horizon := max(ch.liveFrom(), 0), max(t.horizon(), 0)
	for _, seat := range ch.seats {
		if seat.mine {
			effort += t.stepDue(max(seat.from, live), min(seat.to, horizon), int(horizon-live))
			effort += t.stepDue(seat.from, min(seat.to, live, horizon), backlogRuns)
		}
	}
	return effort
}

func (t *track) stepDue(from, to timeline.Slot, most int) (effort int) {
	for ; most > 0 && t.ch.active(); most-- {
		i := t.open.Search(from)
		if i == len(t.open) || max(from, t.open[i].From) >= to {
			break
		}
		r := &t.open[i]
		if r.Val.sentAt < t.ch.s.joinedAt {
			r.Val.sentAt, r.Val.stepAt = never, never // so the peer hears of all at once, and can choose its order
		}
		if t.ch.s.now.Mono < r.Val.stepAt {
			from, effort = r.To, effort+1
			continue
		}
		r = t.runAt(max(from, r.From), to)
		from, effort = r.To, effort+stepEffort
		t.step(r)
	}
	return effort
}
