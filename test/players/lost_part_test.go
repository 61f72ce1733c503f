//go:build system

package players

import (
	"context"
	"strings"
	"testing"
	"time"

	"lockstep/test/players/audience"
	"lockstep/test/rig"
)

// The encoder comes back in mid-segment with another init segment, and the rest of that segment is listed under the old one.
// That must cost no more than the segment, which is a gap anyway.
func TestPlayersCrossAChangeOfEncoderAfterALostPart(t *testing.T) {
	t.Parallel()
	browser := launch(t)
	for _, p := range []audience.Player{audience.QuickHLSJS, audience.QuickShaka} {
		t.Run(p.Name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			record, crossed, err := browser.AcrossLostPart(ctx, p, &audience.LostPart{Retuned: true})
			rig.Must(t, err)
			e := record.Judge(audience.Rate)
			t.Log(e)
			if err := crosses(e, audience.NewChannel().Duration()); err != nil || !crossed {
				t.Errorf("got past it: %v; %v\n%s", crossed, err, strings.Join(record.Log, "\n"))
			}
		})
	}
}
