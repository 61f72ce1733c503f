package transcoder_test

import (
	"fmt"
	"testing"

	"lockstep/internal/plan/config"
)

// The stores return near the end of the hold. But for the last time, the anchor puts the push in a segment that has just been padded.
func TestAPushLosesNoPictureThoughItsAnchorComesAsTheHoldEnds(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		edit   func(*config.Channel)
		pushes func(waits int) []push
	}{
		"one push":     {func(*config.Channel) {}, func(waits int) []push { return []push{{10, waits}} }},
		"with parts":   {inTwoParts, func(waits int) []push { return []push{{45, waits}} }},
		"three pushes": {inTwoParts, func(waits int) []push { return []push{{62, 4}, {waits - 20, 8}, {0, 8}} }},
	} {
		for _, waits := range []int{135, 138, 142} {
			t.Run(fmt.Sprint(name, ", after ", waits), func(t *testing.T) {
				t.Parallel()
				r := reconnectsIn(t, c.edit)
				for _, p := range r.at {
					p.keepsFirst = true
				}
				r.send(215)
				r.pushWhileStoresAreAway(0, c.pushes(waits)...)
				r.expectAll(0, 1, 2)
				r.expectInOrder(t)
			})
		}
	}
}
