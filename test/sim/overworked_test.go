package sim

import (
	"testing"
	"time"

	"lockstep/internal/control/mend"
	"lockstep/internal/plan/config"
)

// The store's machine never stalls and its disk is quick. It only takes longer over each piece of work than the idle one beside it.
func TestAnOverworkedStoreIsRelievedWhileASiteIsAway(t *testing.T) {
	t.Parallel()
	r := play(0, nil, func(w *world) {
		buildChannels(w, referenceChannels, 0, 1, func(_ *world, c *config.Cluster) {
			c.Sites[1].Stores = append(c.Sites[1].Stores, config.Store{Name: "spare", Address: "spare:1", Site: 1})
		})
		w.weight = 20
		w.fillProcessors(0.4)
		w.catchUp = time.Hour // lag is judged here
		m := w.startMending()
		w.runFor(2 * mend.FailedAfter)
		defer m.harm(0, true, true, 1, cut)()
		defer w.storeAt(1).starve(4)()
		w.runFor(3 * votersWithin)
		if lag := w.worstLagIn(5 * w.segment()); lag > 3*w.segment() {
			t.Errorf("live still trails by %v, and %d channels have moved", lag, len(m.made))
		}
	})
	if r.Violation != nil {
		t.Error(r.Violation)
	}
}
