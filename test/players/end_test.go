//go:build system

package players

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/test/openbug"
	"lockstep/test/players/audience"
)

func TestDASHViewersOfLiveSeeTheEnd(t *testing.T) {
	t.Parallel()
	browser := launch(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var viewers sync.WaitGroup
	dashJS := audience.DashJS // which may report the end by its own event alone
	dashJS.Setup = `player.on("playbackEnded", (e) => e.isLast && Object.defineProperty(video, "ended", { value: true }))`
	// Sound and pictures end together before every fourth slot. Three slots later, the sound is 16 ms longer.
	const together, overhanging = 899000000, 899000003
	watch := func(judge testing.TB, p audience.Player, end timeline.Slot, slotsLeft int64) {
		viewers.Go(func() {
			ch := audience.NewChannelAt(timeline.NewRatio(25, 1))
			record, ended, err := browser.Across(ctx, p, &audience.Script{Channel: ch}, audience.Gap{At: end, Ahead: slotsLeft, Last: true})
			if err != nil || record.Playhead[len(record.Playhead)-1].Time < ch.Segment.Times(end).Seconds()-1 {
				t.Errorf("%s, with %d slots left, stopped short: %v\n%s", p.Name, slotsLeft, err, strings.Join(record.Log, "\n"))
			} else if !ended {
				judge.Errorf("%s, with %d slots left, did not end\n%s", p.Name, slotsLeft, strings.Join(record.Log, "\n"))
			}
		})
	}
	for _, slotsLeft := range []int64{3, 0} {
		watch(t, dashJS, together, slotsLeft)
		watch(t, audience.ShakaDASH, overhanging, slotsLeft)
	}
	watch(openbug.Expect(t, "dashjs-misses-some-ends", "did not end"), dashJS, overhanging, 3)
	viewers.Wait()
}
