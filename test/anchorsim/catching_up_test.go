package anchorsim

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// holdUp has the primary reach every site so much later, or sooner. Its paths lose nothing.
func (w *world) holdUp(by time.Duration) {
	for _, s := range w.sites {
		s.paths[anchor.Primary].delay += by
	}
}

func TestAFeedThatCatchesUpSkipsNoPictureAndKeepsItsBlackout(t *testing.T) {
	tell(t, func(w *world) {
		w.open()
		w.headEnds[anchor.Backup].on = false
		w.run(5 * second)
		late, fault := w.between(3*second, 5*second), pick(w, faults...)
		w.scene = "the feed catches up while " + fault.name
		from := w.channel.SegmentStart(w.channel.Segment.Into(w.trueTime() + w.lead + 10*second))
		blackout := config.Blackout{From: from, To: from + w.channel.Slots(2+w.dice.Int64N(16))}
		w.edit(func(c *config.Cluster, _ *config.Feed) { c.Channels[0].Blackouts = []config.Blackout{blackout} })
		w.holdUp(late)
		w.run(15 * second)

		since, faulty := w.newest, pick(w, w.sites[:]...)
		mend := fault.begin(w, faulty)
		w.run(second)
		w.holdUp(-late)
		if w.run(10 * second); mend != nil {
			mend()
		}
		w.run(30 * second) // a correction of drift would have come by then
		w.expectWell()

		made, grid := w.slots[anchor.Primary], w.channel.FinestGrid()
		for n := since; n < w.newest; n++ {
			skipped := made[n+1].first.number - made[n].first.number - grid.Frames(n)
			w.expect(skipped == 0, "%d pictures are skipped after slot %d", skipped, n)
		}
		hidden := w.sites[0].encoder.follower.Moves().Hidden(blackout, w.channel)
		for n, slot := range made {
			const unsure = second / 2 // with the paths' usual delay
			takenAt := slot.first.takenAt + w.lead
			isOfIt := blackout.Covers(w.channel.Segment.Into(takenAt-unsure)) && blackout.Covers(w.channel.Segment.Into(takenAt+unsure))
			w.expect(!isOfIt || hidden.Has(n), "slot %d has pictures of %+v, and only %v are hidden", n, blackout, hidden)
		}
	})
}

// It still decides slots, and so which of them a blackout hides.
func TestAStoreThatIsHandingOverIsToldHowFarPicturesAreMoved(t *testing.T) {
	tell(t, func(w *world) {
		w.open()
		blackout := config.Blackout{From: w.channel.First, To: config.Forever}
		w.edit(func(c *config.Cluster, _ *config.Feed) { c.Channels[0].Blackouts = []config.Blackout{blackout} })
		w.headEnds[anchor.Backup].on = false
		move(w, w.sites[0])
		w.holdUp(3 * second)
		w.run(7 * second)
		decided := w.sites[1].voter().status().Decisions
		w.expect(w.noticed == decided, "it was told of decision %d, and there are %d", w.noticed, decided)
	})
}
