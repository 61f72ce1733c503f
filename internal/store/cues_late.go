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
	n := ch.slotAt(s.At)
	isAwaited := func(t *track) bool { return !t.isText() && t.awaits(n) }
	if ch.lead().ledger.At(n) == nil || !slices.ContainsFunc(ch.tracks, isAwaited) || len(ch.lateCues) == cue.MaxSignals {
		return
	}
	ch.lateCues = append(ch.lateCues, s.At)
}

// settleLateCues hands the board those whose slots have been decided since. If one has a gap, a cancel may be lost with it.
func (ch *channel) settleLateCues() {
	ch.lateCues = slices.DeleteFunc(ch.lateCues, func(at time.Duration) bool {
		n := ch.slotAt(at)
		for _, t := range ch.tracks {
			switch e := t.ledger.At(n); {
			case t.isText() || t == ch.lead():
			case e == nil:
				return !t.awaits(n)
			case e.Val.IsGap() && !e.Val.IsAbsent():
				return true
			}
		}
		for _, e := range ch.lead().ledger.Within(n, ch.horizon()) {
			ch.learnCues(e.Val.Cues) // it may have been listed before a restart
		}
		ch.board().Missed(at)
		return true
	})
}
