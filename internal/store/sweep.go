package store

import (
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/span"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

// pace is how urgent an open run's timers are. A pause leaves tens of thousands of runs that wait
// for a message or a fetch, and running all their timers would take the time that those need.
type pace uint8

const (
	livePace    pace = iota // init segments, and the live window of a track that is being published
	pausedPace              // the live window of a track that is not
	backlogPace             // older slots
	paces
)

// sweepEffort is what a tick spends at each pace. Looking at a run costs 1 and stepping it stepEffort,
// so the largest is a few milliseconds.
var sweepEffort = [paces]int{livePace: 1 << 15, pausedPace: 1 << 12, backlogPace: 1 << 12}

const (
	stepEffort = 8
	// repeatSpacing bounds the repeats at each pace, so that a peer which is behind is not put further behind.
	repeatSpacing = 100 * time.Microsecond
)

// lap is a walk through all the channels at one pace, which may take many ticks.
type lap struct {
	next           int // in channelList
	hurry          int // so many more channels have every run stepped, with the effort of livePace
	runs, lastRuns int // met in this lap and in the one before
	effort         int // spent in this tick
}

// outlook is what all the waiting runs may be waiting for.
type outlook struct {
	started, resending bool
	live, starting     int // stores
}

// sweep steps the runs whose timers are due, and all of them when the outlook changes.
func (s *Store) sweep() {
	now := outlook{started: s.started(), resending: s.since(s.resentAt) < resendGrace}
	for _, p := range s.peerList {
		if p.isStore && s.live(p) {
			if now.live++; p.starting {
				now.starting++
			}
		}
	}
	if now.started && !s.outlook.started {
		s.retellAt = s.now.Mono // it has kept back the records on its disk
	}
	for p := range paces {
		if now != s.outlook {
			s.laps[p].hurry = len(s.channelList)
		}
		s.sweepAt(p)
	}
	s.outlook = now
}

func (s *Store) sweepAt(p pace) {
	l := &s.laps[p]
	l.effort = 0
	for range s.channelList {
		if l.effort >= sweepEffort[p] && (l.hurry == 0 || l.effort >= sweepEffort[livePace]) {
			return
		}
		if ch := s.channelList[l.next]; ch.busy && ch.active() {
			ch.sweep(p)
		}
		if l.next, l.hurry = (l.next+1)%len(s.channelList), max(l.hurry-1, 0); l.next == 0 {
			l.runs, l.lastRuns = 0, l.runs
		}
	}
}

func (ch *channel) sweep(p pace) {
	live := max(ch.liveFrom(), 0)
	ch.busy = false
	for _, t := range ch.tracks {
		if len(t.open) > 0 {
			t.sweep(p, live)
			ch.busy = ch.busy || len(t.open) > 0
		}
	}
}

// sweep steps the track's runs of one pace. Of the backlog it takes only the oldest.
func (t *track) sweep(p pace, live timeline.Slot) {
	if p == livePace {
		t.noteOldest()
		t.windowPace = livePace
		if i := t.open.Search(live); i < len(t.open) && t.ch.late(max(t.open[i].From, live)) > outcome.PauseSlots*t.ch.segment {
			t.windowPace = pausedPace
		}
		t.stepDue(p, wire.InitSlot, 0, 1)
	}
	switch {
	case p == t.windowPace:
		horizon := t.horizon()
		t.stepDue(p, live, horizon, int(horizon-live))
	case p == backlogPace && len(t.open) > 0 && t.open[0].From < live:
		t.stepDue(p, 0, min(live, t.horizon()), backlogRuns)
	}
}

// stepDue looks at so many runs, at most, in each of the store's seats within [from, to).
func (t *track) stepDue(p pace, from, to timeline.Slot, most int) {
	s := t.ch.s
	l := &s.laps[p]
	for _, seat := range t.ch.seats {
		n, end := max(from, seat.from), min(to, seat.to)
		for left := most; left > 0 && seat.mine && t.ch.active(); left-- {
			i := t.open.Search(n)
			if i == len(t.open) || max(n, t.open[i].From) >= end {
				break
			}
			r := &t.open[i]
			if r.Val.sentAt < s.retellAt {
				r.Val.sentAt, r.Val.stepAt = never, never // so the peer hears of all at once, and can choose its order
			}
			if l.runs++; s.now.Mono < r.Val.stepAt && l.hurry == 0 {
				n, l.effort = r.To, l.effort+1
				continue
			}
			r = t.runAt(max(n, r.From), end)
			n, l.effort = r.To, l.effort+stepEffort
			t.step(r)
		}
	}
}

// repeatDue reports whether it is time to tell the peers of a run again.
func (t *track) repeatDue(r *span.Span[run]) bool {
	s, p := t.ch.s, t.windowPace
	waited := s.since(r.Val.sentAt)
	switch {
	case waited < resendEvery:
		return false
	case r.From == wire.InitSlot:
		p = livePace
	case r.To <= t.ch.liveFrom():
		p = backlogPace
	}
	return waited >= time.Duration(max(s.laps[p].runs, s.laps[p].lastRuns))*repeatSpacing
}
