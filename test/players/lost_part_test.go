//go:build system

package players

import (
	"context"
	"strings"
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
	"lockstep/test/players/audience"
	"lockstep/test/rig"
)

// retriesOfSavedParts is hls.js's second of waiting for each of the three parts that were not lost.
const retriesOfSavedParts = 3 * time.Second

// The encoder comes back in mid-segment with another init segment, and the rest of that segment is listed under the old one.
// That must cost no more than the segment, which is a gap anyway.
func TestPlayersCrossAChangeOfEncoderAfterALostPart(t *testing.T) {
	t.Parallel()
	browser := launch(t)
	for _, p := range []audience.Player{audience.QuickHLSJS, advised(audience.QuickHLSJS), audience.QuickShaka} {
		t.Run(p.Name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			record, crossed, err := browser.AcrossLostPart(ctx, p, &audience.LostPart{Retuned: true})
			rig.Must(t, err)
			e := record.Judge(audience.Rate)
			t.Log(e)
			gap, judge := audience.NewChannel().Duration(), testing.TB(t)
			if p == audience.QuickHLSJS && crossed && (allowance{stall: retriesOfSavedParts}).crosses(e, gap) == nil {
				judge = openbug.Expect(t, "hlsjs-retries-a-gaps-parts", "it stalled")
			}
			// It is stuck until the window has passed it. A shorter stall is another fault.
			if window := config.DefaultWindow * gap; p == audience.QuickShaka && crossed && e.Stall > window/2 && (allowance{stall: window, skip: window}).crosses(e, gap) == nil {
				judge = openbug.Expect(t, "shaka-stops-fetching-after-a-lost-part", "it stalled")
			}
			if err := crosses(e, gap); err != nil || !crossed {
				judge.Errorf("got past it: %v; %v\n%s", crossed, err, strings.Join(record.Log, "\n"))
			}
		})
	}
}
