package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/agenda"
	"lockstep/internal/store/policy"
)

func TestAStoreWithABacklogPutsOffTimersThatHaveHadTheirShare(t *testing.T) {
	r := newTrio(t)
	b := crowd(r, 50)
	b.SetSaturated(policy.Saturated)
	r.run(2 * time.Second)
	wakeAll := func() {
		for _, ch := range b.channelList {
			ch.Due.RestUntil(agenda.Live, 0)
			ch.Reconsider()
		}
	}
	const took = 100 * time.Millisecond
	for range policy.TimersBurst/took + 2 {
		wakeAll()
		b.Tick(r.now)
		b.Ticked(timeline.Instant{Mono: r.now.Mono + took})
	}
	wakeAll()
	if stepped, _ := b.stepsIn(took * policy.TimersShare / 2); stepped > 0 {
		t.Errorf("%d ranges got a step in the time that belongs to uploads and votes", stepped)
	}
	if stepped, open := b.stepsIn(4 * time.Second); open == 0 || stepped < open/2 { // some have only just opened
		t.Errorf("after it, only %d of %d ranges got a turn", stepped, open)
	}
}

// An overloaded store has its encoder hold segments back. Only where two other sites have time to spare should that turn the route.
func TestOverloadedSitesDoNotEjectThemselvesForWhatTheirEncodersHoldBack(t *testing.T) {
	for overloaded, ejects := range map[int]bool{1: true, 3: false} {
		r := afterOneSlot(t)
		for _, h := range r.hosts[:overloaded] {
			h.SetSaturated(policy.Saturated)
		}
		for range 12 * time.Second / StateEvery {
			r.run(StateEvery)
			for _, h := range r.hosts {
				pending := [][]Slots{{{From: 101, To: r.ch.SlotAt(r.now.Wall) + 1}}}
				h.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch), Pending: pending}, r.now)
				h.Reply(r.ch)
			}
		}
		a := r.hosts[0].channels[r.ch.ID()]
		if a.supply.OwnHints().Ejects.Has(0) != ejects || a.supply.HasInput() == ejects || r.stateOf(101) == "gap" {
			t.Errorf("with %d stores overloaded, a ejects %03b, and slot 101 is %s", overloaded, a.supply.OwnHints().Ejects, r.stateOf(101))
		}
	}
}
