package anchorsim

import "testing"

// The timestamps go back by under a second while one site's encoder restarts.
func TestARestartedEncoderMakesOnlyTheRepeatedSlotFromItsSecondVersion(t *testing.T) {
	w := newWorld(9064, nil)
	if _, violation := w.playScenes(); violation != nil || w.repeated > 1 {
		t.Errorf("%d slots are made again, and the violation is %v", w.repeated, violation)
	}
}
