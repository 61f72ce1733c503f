package archive

import (
	"errors"
	"os"
	"testing"

	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/plan/config"
)

// halveThenHold lets a fail to delete one object of its third span, and then holds the first five.
func (w *world) halveThenHold(stuck string, retentionOfB bool) {
	w.cluster.Regions = w.cluster.Regions[:2]
	if w.region("a").Archive.Retention = testRetention; retentionOfB {
		w.region("b").Archive.Retention = testRetention
	}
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
}

func TestAHoldOverASpanThatWasHalfDeletedFindsNothingBroken(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.halveThenHold(object.TrackKey(w.ch, 1, w.spanAt(2), w.spanAt(3)), true)
		for _, region := range []string{"a", "b"} {
			w.expectAlarm(region, false)
			w.verify(region, true)
			if findings := w.verify(region, false).Findings; len(findings) > 0 {
				w.t.Errorf("after a repair, %s has %+v", region, findings)
			}
			if _, err := w.packagers[region+"1"].Rows(w.t.Context(), w.ch, w.spanAt(2), w.spanAt(3)); !errors.Is(err, reader.ErrExpired) {
				w.t.Errorf("%s would list it: %v", region, err)
			}
		}
		w.restartWith(func(ch *config.Channel) { ch.Holds = nil })
		w.run(spanTime)
		w.confirmRetention("a", "b")
		w.run(4 * spanTime)
		w.expectRetained("a")
	})
}

func TestAHoldRegainsAHalfDeletedSpanThatCanBeMadeWholeAndMissesItIfItIsLost(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		stuck        func(*world) string
		retentionOfB bool
	}{
		"from another region":  {func(w *world) string { return object.TrackKey(w.ch, 1, w.spanAt(2), w.spanAt(3)) }, false},
		"from its own objects": {func(w *world) string { return object.TrackKey(w.ch, 0, w.spanAt(2), w.spanAt(3)) }, true},
		"with its index":       {func(w *world) string { return object.Indexes(w.ch).Key(w.spanAt(2)) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.halveThenHold(c.stuck(w), c.retentionOfB)
				for _, region := range []string{"a", "b"} {
					w.expectKept(region, w.spanAt(2), w.spanAt(3), true)
					w.expectAlarm(region, false)
				}
				for _, region := range []string{"a", "b"} {
					w.must(os.Remove(w.path(region, object.TrackKey(w.ch, 0, w.spanAt(2), w.spanAt(3)))))
					w.must(os.Remove(w.path(region, object.Indexes(w.ch).Key(w.spanAt(2)))))
				}
				w.run(4 * spanTime)
				if w.packagers["a1"].Status().Holed == 0 {
					w.t.Errorf("after a later loss: %+v", w.packagers["a1"].Status())
				}
			})
		})
	}
}
