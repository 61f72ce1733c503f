//go:build system

package players

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/test/players/audience"
)

// TestPauses has players wait out a pause in publishing, and join on the short window and short DASH Periods
// that a long one leaves.
func TestPauses(t *testing.T) {
	browser := launch(t)
	var playing sync.WaitGroup
	play := func(p audience.Player, gap audience.Gap, stall time.Duration) {
		playing.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 75*time.Second)
			defer cancel()
			gap.Pause, gap.Into = true, joinAt
			record, crossed, err := browser.Across(ctx, p, &audience.Script{Channel: audience.NewChannel(), Regions: 4}, gap)
			if e := record.Judge(audience.Rate); err != nil || !crossed || e.Stall > stall {
				t.Errorf("%s, %+v: got past the pause: %v; %v; %v\n%s", p.Name, gap, crossed, e, err, strings.Join(record.Log, "\n"))
			}
		})
	}
	for _, p := range []audience.Player{advised(audience.HLSJS), advised(audience.DashJS), audience.ShakaHLS, audience.ShakaDASH} {
		play(p, audience.Gap{Ahead: 2, Slots: 8}, 30*time.Second)
		play(p, audience.Gap{Ahead: 2, Slots: 11}, 36*time.Second)
	}
	for _, p := range []audience.Player{audience.HLSJS, audience.DashJS, audience.ShakaHLS, audience.ShakaDASH} {
		play(p, audience.Gap{Ahead: -14, Slots: 15}, 4*hiccup)
	}
	playing.Wait()
}
