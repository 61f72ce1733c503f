package anchorsim

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
	"lockstep/test/openbug"
)

// correctClocks steps every host's, and returns how far each store then finds the channel ahead of a right clock after a minute.
func (w *world) correctClocks(by time.Duration) (ahead []time.Duration) {
	for _, s := range w.sites {
		s.clock += by
	}
	w.run(time.Minute)
	for _, s := range w.sites {
		ahead = append(ahead, s.voter().core.Status(s.voter().instant()).Channels[0].SourceOffset+s.clock-by-w.lead)
	}
	return ahead
}

func TestAFeedFollowsACorrectionOfEveryClock(t *testing.T) {
	tell(t, func(w *world) {
		w.open()
		w.sites[w.dice.IntN(outcome.Sites)].paths[anchor.Primary].delay += w.between(0, 700*ms)
		w.run(5 * second)
		since := w.newest
		w.skipped = pick(w, 3*time.Minute, 10*time.Minute, 5*time.Hour)
		for site, ahead := range w.correctClocks(w.skipped) {
			w.expect(ahead.Abs() < nearTrueTime, "a minute later site %d finds the channel %v ahead of its clock", site, ahead)
		}
		for input := range anchor.Inputs {
			w.expectEachPictureOnce(input, since)
		}
	})
}

// expectEachPictureOnce checks that every site has made an input's slots since one, but for those that were skipped, and that their pictures run on.
func (w *world) expectEachPictureOnce(input anchor.Input, since timeline.Slot) {
	before, isFed := w.slots[input][since-w.channel.Slots(1)]
	if !isFed {
		return
	}
	last, grid := since-w.channel.Slots(1), w.channel.FinestGrid()
	for n := last + 1; n < w.newest-w.channel.Slots(2); n++ {
		if slot, isMade := w.slots[input][n]; isMade {
			isNext := slot.first.number == before.first.number+grid.Frames(last)
			isCorrection := n == last+1 && slot.anchor.ID() != before.anchor.ID()
			w.expect(slot.by == 1<<outcome.Sites-1 && (isNext || isCorrection), "slot %d of the %s is %+v, after %+v", n, input, slot, before)
			before, last = slot, n
		}
	}
	w.expect(last > since+w.channel.Segment.Into(w.skipped), "the %s has got only to slot %d", input, last)
}

func TestAFeedFollowsClocksThatArePutBack(t *testing.T) {
	marked := openbug.Expect(t, "feed-keeps-the-time-from-before-a-correction", "ahead of the clocks")
	w := newWorld(1, nil)
	w.open()
	if ahead := w.correctClocks(-10 * time.Minute)[0]; ahead > time.Minute {
		marked.Errorf("a minute later the channel is %v ahead of the clocks", ahead)
	}
}

// A new series must not leave one input an hour from the other.
func TestAHeadEndMayRestartAsAFeedFollowsACorrection(t *testing.T) {
	tell(t, func(w *world) {
		w.open()
		w.skipped, w.mayOverlap = time.Hour, true
		restarted := pick(w, anchor.Primary, anchor.Backup)
		w.after(w.between(3*second, 18*second), func() { w.jump(restarted) })
		w.correctClocks(w.skipped)
		w.run(20 * second)
		for input, slots := range w.slots {
			slot, isFed := slots[w.newest-w.channel.Slots(3)], len(slots) > 0
			w.expect(!isFed || slot.by == 1<<outcome.Sites-1, "only sites %03b make the %s", slot.by, anchor.Input(input))
		}
		w.expect(w.channel.Segment.Times(w.newest) > w.trueTime()+w.skipped/2, "the channel is still behind")
	})
}
