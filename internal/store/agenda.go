package store

import (
	"math"
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/agenda"
	"lockstep/internal/store/catchup"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// visit does what is due on the channel with that id.
func (s *Store) visit(id uint64, a agenda.Age) int { return s.channels[id].visit(a) }

// visit does what is due on a channel, and returns how many steps that took.
func (ch *channel) visit(a agenda.Age) (steps int) {
	now := ch.Clock.Running()
	if ch.Clock.BacklogTime() > 0 {
		ch.Due.RestUntil(a, now+ch.Rest(a))
	}
	if a == agenda.Live {
		ch.tend(now)
		ch.handOverAged()
	}
	stale := ch.Due.TakeStale(a)
	wasPutOff := ch.putOffBelow[a]
	ch.putOffBelow[a] = ch.inPlay(a, func(t *track, sp *slots.Span) {
		r := &sp.Val
		awaitsTurn := a == agenda.Old && r.Queued[policy.BacklogFetch] != 0 // and looks afresh when that comes
		wasLeft := sp.From < wasPutOff && catchup.PutsOff(t.Track) && r.Supply != policy.Missing
		isOutdated := stale && !awaitsTurn && !ch.awaitsAsking(sp)
		isDue := isOutdated || wasLeft || r.DueAt <= now
		if isDue || r.AwaitsEncoder() && t.supply.Supply(sp) != r.Supply {
			t.noteUnsent(a, sp)
			steps++
			t.step(sp)
		} else {
			ch.Due.Wake(a, min(t.noteUnsent(a, sp), r.NextLook(a, now)))
		}
	})
	if ch.putOffBelow[a] != slots.BeforeAll {
		ch.Due.Wake(a, now+agenda.Watch[a])
	}
	return steps
}

// handOverAged has the old ranges looked at if any has aged since the last visit, or was old when it was opened.
func (ch *channel) handOverAged() {
	if !ch.Active() {
		return
	}
	from, live := ch.agedBelow, ch.LiveFrom()
	if ch.Due.Asleep(agenda.Old) {
		from = 0
	}
	ch.agedBelow = live
	if from < live && ch.HasOpen() && slices.ContainsFunc(ch.Tracks, func(t *slots.Track) bool { return len(t.Open().Within(from, live)) > 0 }) {
		ch.Due.Wake(agenda.Old, ch.Clock.Running())
	}
}

// inPlay calls do for each open range of one age that the store is working on. do may decide it.
// It folds the old ranges beyond those, and returns the slot below which it has put some off.
func (ch *channel) inPlay(a agenda.Age, do func(*track, *slots.Span)) (putOffBelow timeline.Slot) {
	if !ch.Active() || !ch.HasOpen() {
		return slots.BeforeAll
	}
	live, putOffBelow := max(ch.LiveFrom(), 0), ch.catchup.PutOffBelow()
	for _, t := range ch.tracks {
		if len(t.Open()) == 0 {
			continue
		}
		from, to, most := live, t.Horizon(), math.MaxInt
		waitBelow := slots.BeforeAll
		if catchup.PutsOff(t.Track) {
			waitBelow = putOffBelow
		}
		if a == agenda.Old {
			from, to, most = max(waitBelow, 0), min(live, to), policy.OldRanges
		}
		for _, membership := range ch.Memberships {
			n, end := max(from, membership.From), min(to, membership.To)
			left := most
			if a == agenda.Old && t.IsFolding() && !membership.HasLivePeer() {
				left = 1 // nothing can be decided, so the rest may as well be folded
			}
			for ; left > 0 && ch.Active(); left-- {
				sp := t.NextFollowed(&membership, n, end)
				if sp == nil {
					break
				}
				if sp.To > sp.From+1 || !sp.Val.HasMedia() { // no other can be split or joined
					sp = t.rangeAt(max(n, sp.From), end)
				}
				if n = sp.To; n > waitBelow || t.mayHeadForGap(sp) {
					do(t, sp)
				} else {
					sp.Val.PutOff(ch.Clock.Running())
				}
			}
			if left == 0 && ch.Active() {
				ch.comparison.Forget(t.Track, t.Fold(n, end))
			}
		}
	}
	return putOffBelow
}

// mayHeadForGap reports whether this site will bring no copy of a range. It is then never put off while it is live: the wait for
// its peers runs from their meeting, so they must be asked in that time.
func (t *track) mayHeadForGap(sp *slots.Span) bool {
	return !sp.Val.HasCopy() && t.supply.Supply(sp) == policy.Missing
}
