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
