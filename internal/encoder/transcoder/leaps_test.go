package transcoder_test

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// The voters have left no room for it to catch up, and its segments are whole before they hear that it has.
func TestAFeedThatBeganLateAirsNothingOfABlackoutAsItCatchesUp(t *testing.T) {
	t.Parallel()
	const end = 8
	away := func(w *watched) { w.setStoresAway(true) }
	for name, c := range map[string]struct {
		before, late int // frames from the blackout's end, and how many it gains
		first, then  func(*watched)
	}{
		"long before":             {before: 5 * perSlot, late: 3 * perSlot},
		"just before":             {before: 10, late: 3 * perSlot},
		"by under two seconds":    {before: 10, late: 40},
		"while stores are away":   {before: 70, late: 3 * perSlot, first: away},
		"while sites are cut off": {before: 70, late: 3 * perSlot, first: func(w *watched) { w.cutOff = true }},
		"and encoders restart":    {before: 10, late: 3 * perSlot, first: away, then: func(w *watched) { w.restartEncoders() }},
		"and gets late again":     {before: 10, late: 3 * perSlot, first: away, then: func(w *watched) { w.getLate(3*perSlot, 3*perSlot) }},
		"where a clock is fast":   {before: 10, late: 3 * perSlot, first: func(w *watched) { w.at[0].skew = 20 * time.Second }},
	} {
		for _, kind := range feedKinds {
			t.Run(fmt.Sprint(name, ", ", kind), func(t *testing.T) {
				t.Parallel()
				w := watch(newFeedOf(t, kind))
				w.goesByClock = true
				w.blackOut(2, end)
				if w.send(end*perSlot - c.before - perSlot); c.first != nil {
					c.first(w)
				}
				w.send(perSlot)
				w.burst(c.late)
				if w.send(2 * perSlot); c.then != nil {
					c.then(w)
				}
				w.send(perSlot)
				w.down, w.cutOff = [outcome.Sites]bool{}, false
				w.send(6 * perSlot)
				mostLost := 0
				if name == "and encoders restart" {
					mostLost = c.late + 2*perSlot // the next process asks for a new anchor, since no store has seen the feed catch up
				}
				w.expectHidden(mostLost)
				for site := range w.at {
					if hidden := w.hidden(site); hidden[len(hidden)-1] > first+end+4 {
						t.Errorf("site %d hides the slots %v", site, hidden)
					}
				}
			})
		}
	}
}

// Held runs read the brief push by its own anchor, which says nothing of how far ahead the newest is.
func TestABriefPushBeforeTheNewestLengthensNoBlackout(t *testing.T) {
	t.Parallel()
	for _, absent := range []int{3, 30} {
		w := watch(newReconnects(t, false))
		w.blackOut(2, 4)
		w.send(255)
		w.setStoresAway(true)
		w.leave(3, true)
		w.send(10)
		w.leave(absent, true)
		w.a.shift += timeline.PTSOf(time.Hour)
		w.send(30)
		w.setStoresAway(false)
		w.send(4 * perSlot)
		for _, m := range w.at[0].voter.Decision().Moves {
			if m.Later > 1 {
				t.Errorf("the voters have recorded %+v", m)
			}
		}
	}
}
