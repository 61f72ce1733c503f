package transcoder_test

import (
	"fmt"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

func TestAChannelThatIsAheadAirsAllThatCameBeforeItsEnd(t *testing.T) {
	t.Parallel()
	const end, late = 24, 3 * perSlot
	for _, kind := range feedKinds {
		for _, isExtended := range []bool{false, true} {
			t.Run(fmt.Sprint(kind, ", extended: ", isExtended), func(t *testing.T) {
				t.Parallel()
				r := newFeedOf(t, kind)
				endAt := func(n timeline.Slot) {
					edited := *r.cfg
					edited.End, r.cfg = first+n, &edited
					r.change(func(*config.Feed) {})
				}
				endAt(end)
				r.send(4 * perSlot)
				r.getLate(late, late)
				r.send(4 * perSlot)
				r.burst(late)
				if r.send(perSlot); isExtended { // as the control log's leader does
					endAt(end + r.cfg.Segment.Into(r.ahead(0)-frameTime) + 1)
				}
				r.send(end*perSlot - r.frame)
				inTime := len(r.sent)
				if r.send(3 * perSlot); isExtended {
					r.expectAllBut(t, 0, 0)
					return
				}
				r.expectAllBut(openbug.Expect(t, "channel-that-is-ahead-ends-early", "are not aired"), inTime-late, inTime)
			})
		}
	}
}
