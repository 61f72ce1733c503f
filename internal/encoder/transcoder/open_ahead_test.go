package transcoder_test

import (
	"testing"

	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

func TestAChannelThatIsAheadAirsAllThatCameBeforeItsEnd(t *testing.T) {
	t.Parallel()
	const end, late = 24, 3 * perSlot
	for _, kind := range feedKinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			r := newFeedOf(t, kind)
			edited := *r.cfg
			edited.End, r.cfg = first+end, &edited
			r.change(func(*config.Feed) {})
			r.send(4 * perSlot)
			r.getLate(late, late)
			r.send(4 * perSlot)
			r.burst(late)
			r.send(end*perSlot - r.frame)
			inTime := len(r.sent)
			r.send(3 * perSlot)
			r.expectAllBut(openbug.Expect(t, "channel-that-is-ahead-ends-early", "are not aired"), inTime-late, inTime)
		})
	}
}

// The voters have left no room for it to catch up, so they hide more only once they have seen it do so.
func TestAFeedThatBeganLateAirsNothingOfABlackoutAsItCatchesUp(t *testing.T) {
	t.Parallel()
	const end, late = 8, 3 * perSlot
	for _, catchesUpAt := range []int{(end - 5) * perSlot, end*perSlot - 10} {
		w := watch(newReconnects(t, false))
		w.goesByClock = true
		w.blackOut(2, end)
		w.send(catchesUpAt)
		w.burst(late)
		w.send(8 * perSlot)
		if catchesUpAt < (end-1)*perSlot {
			w.expectHidden(0)
		} else if leaked := w.leaked(0); len(leaked) > late {
			t.Errorf("more than the bug explains is shown: %v", inRanges(leaked))
		} else if len(leaked) > 0 {
			openbug.Expect(t, "catching-up-outruns-a-blackout", "outside the blackout").Errorf("%d pictures air outside the blackout", len(leaked))
		}
	}
}
