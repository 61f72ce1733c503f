package packager

import (
	"testing"
	"time"

	"lockstep/test/openbug"
)

// A virtual machine that thaws has the clocks that it had when it froze, however many slots other regions have listed since.
func TestAPackagerWhoseClocksHaveStoodStillAsksBeforeItAnswers(t *testing.T) {
	marked := openbug.Expect(t, "frozen-packager-serves-an-old-manifest", "with no question")
	r := newRig(nil)
	r.hear("a", r.body(gaps(100, 101)))
	for _, store := range []string{"a", "b"} {
		leased := answer(store, 101)
		leased.Slot, leased.Leases = 101, [2]time.Duration{time.Second, 2 * time.Second}
		r.hear(store, r.body(leased))
	}

	thawed := start
	thawed.Mono += 100 * time.Millisecond
	r.last = nil
	r.Ask("news", thawed)
	r.Tick(thawed)
	if r.view.FreshUntil >= thawed.Mono && r.last == nil {
		marked.Errorf("edge %d passes for the newest for %v more, with no question", r.view.Edge, r.view.FreshUntil-thawed.Mono)
	}
}
