package cues

import (
	"slices"
	"time"

	"lockstep/internal/protocol/cue"
	"lockstep/internal/store/slots"
)

// A site that nobody has heard for long may come back with a slot's only pictures, and a cue in them, after its sound is decided.
// The break is then listed from the next slot that is undecided. That holds even if it is over, once those pictures are
// decided too: any cancel was sent before the break's start, and so has come with them.

// noteLateCue remembers a signal that is due in a slot whose lead track is decided, and whose pictures or sound are not.
func (ch *Channel) noteLateCue(s cue.Signal) {
	n := ch.SlotAt(s.At)
	isAwaited := func(t *slots.Track) bool { return !t.IsText() && t.Awaits(n) }
	if ch.Lead().Decided(n) == nil || !slices.ContainsFunc(ch.Tracks, isAwaited) || len(ch.lateCues) == cue.MaxSignals {
		return
	}
	ch.lateCues = append(ch.lateCues, s.At)
}

// settleLateCues hands the board those whose slots have been decided since. If one has a gap, a cancel may be lost with it.
func (ch *Channel) settleLateCues() {
	ch.lateCues = slices.DeleteFunc(ch.lateCues, func(at time.Duration) bool {
		n := ch.SlotAt(at)
		for _, t := range ch.Tracks {
			switch e := t.Decided(n); {
			case t.IsText() || t.IsLead():
			case e == nil:
				return !t.Awaits(n)
			case e.Val.IsGap() && !e.Val.IsAbsent():
				return true
			}
		}
		for _, e := range ch.Lead().Ledger().Within(n, ch.Horizon()) {
			ch.LearnCues(e.Val.Cues) // it may have been listed before a restart
		}
		ch.board().Missed(at)
		return true
	})
}

// NewLateCancels returns the breaks that are listed though they were cancelled, but for those that it has returned before.
func (ch *Channel) NewLateCancels() (news []cue.Break) {
	if ch.cues == nil {
		return nil
	}
	for _, b := range ch.cues.ListedThoughCancelled() {
		if i := slices.IndexFunc(ch.lateCancels, b.Is); i >= 0 {
			ch.lateCancels[i] = b
		} else {
			news = append(news, b)
		}
	}
	ch.lateCancels = append(ch.lateCancels, news...)
	ch.lateCancels = ch.lateCancels[max(0, len(ch.lateCancels)-cue.MaxSignals):]
	return news
}

// LateCancels returns the newest of those that NewLateCancels has. They outlast the board.
func (ch *Channel) LateCancels() []cue.Break { return slices.Clone(ch.lateCancels) }
