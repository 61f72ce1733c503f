package store

import (
	"testing"
	"time"

	"lockstep/test/openbug"
)

func TestASlotThatTwoEncodersSkipIsAGapOnTimeJustAfterTheThirdStoreDies(t *testing.T) {
	r := newTrioWithSegments(t, 1)
	everyone := map[*host]feeding{r.hosts[0]: {}, r.hosts[1]: {}, r.hosts[2]: {}}
	r.feedLive(15*time.Second, everyone)
	r.hosts = r.hosts[:2]
	r.feedLive(3*time.Second, everyone)
	n := r.ch.SlotAt(r.now.Wall)
	r.run(r.ch.Start(n+1).Sub(r.now.Wall) + 500*time.Millisecond)
	for _, h := range r.hosts { // as the adapter reports an outside encoder that has sent no frame for over a segment
		h.State(r.ch, ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch), Stalled: true, Pending: [][]Slots{{{From: n, To: n + 2}}}}, r.now)
	}
	lag := func() time.Duration { return r.now.Wall.Sub(r.ch.Start(n + 1)) }
	for r.stateOf(n) != "gap" {
		if r.feedLive(StateEvery, everyone); lag() > 5*time.Second {
			t.Fatalf("after %v the slot is %s", lag(), r.stateOf(n))
		}
	}
	if lag() > 3*time.Second {
		openbug.Expect(t, "gap-after-a-skipped-slot-is-late", "was decided").Errorf("the gap was decided %v after its end", lag())
	}
}
