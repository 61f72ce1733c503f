package store

import (
	"slices"
	"time"

	"lockstep/internal/protocol/cue"
)

// A site that nobody has heard for long may come back with a slot's only pictures, and a cue in them, after its sound is decided.
// The break is then listed from the next slot that is undecided. That holds even if it is over, once those pictures are
// decided too: any cancel was sent before the break's start, and so has come with them.

// noteLateCue remembers a signal that is due in a slot whose lead track is decided, and whose pictures or sound are not.
func (ch *channel) noteLateCue(s cue.Signal) {
	n := ch.SlotAt(s.At)
	isAwaited := func(t *track) bool { return !t.IsText() && t.Awaits(n) }
	if ch.lead().Ledger().At(n) == nil || !slices.ContainsFunc(ch.tracks, isAwaited) || len(ch.lateCues) == cue.MaxSignals {
		return
	}
	ch.lateCues = append(ch.lateCues, s.At)
}

// settleLateCues hands the board those whose slots have been decided since. If one has a gap, a cancel may be lost with it.
func (ch *channel) settleLateCues() {
	ch.lateCues = slices.DeleteFunc(ch.lateCues, func(at time.Duration) bool {
		n := ch.SlotAt(at)
		for _, t := range ch.tracks {
			switch e := t.Ledger().At(n); {
			case t.IsText() || t.IsLead():
			case e == nil:
				return !t.Awaits(n)
			case e.Val.IsGap() && !e.Val.IsAbsent():
				return true
			}
		}
		for _, e := range ch.lead().Ledger().Within(n, ch.Horizon()) {
			ch.learnCues(e.Val.Cues) // it may have been listed before a restart
		}
		ch.board().Missed(at)
		return true
	})
}
