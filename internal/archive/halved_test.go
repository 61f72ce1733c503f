package archive

import (
	"testing"

	"lockstep/internal/archive/object"
	"lockstep/internal/cluster/config"
	"lockstep/test/openbug"
)

func TestAHoldOverASpanThatWasHalfDeletedFindsNothingBroken(t *testing.T) {
	inWorld(t, func(w *world) {
		w.cluster.Regions = w.cluster.Regions[:2]
		w.region("a").Archive.Retention, w.region("b").Archive.Retention = testRetention, testRetention
		stuck := object.TrackKey(w.ch, 1, w.spanAt(2), w.spanAt(3))
		w.inject(func(region, op, key string) error {
			if region == "a" && op == "delete" && key == stuck {
				return errInjected
			}
			return nil
		})
		w.start("a1", "b1")
		w.run(20 * spanTime)
		w.restartWith(func(ch *config.Channel) { ch.Holds = []config.Hold{w.holdOver(ch.First, w.spanAt(5))} })
		w.inject(nil)
		w.run(6 * spanTime)
		for _, region := range []string{"a", "b"} {
			w.verify(region, true)
			if findings := w.verify(region, false).Findings; len(findings) > 0 {
				openbug.Expect(w.t, "hold-over-half-deleted-span", "it is held").Errorf("after a repair, %s has %+v", region, findings)
			}
		}
	})
}
