//go:build system

package players

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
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
	// The last slots, if any are retuned, have a Period of their own.
	watch := func(p audience.Player, end timeline.Slot, slotsLeft, retuned int64) {
		viewers.Go(func() {
			ch := audience.NewChannelAt(timeline.NewRatio(25, 1))
			last := audience.Gap{At: end - retuned, Ahead: slotsLeft - retuned, Slots: retuned, Retuned: true, Last: true}
			record, ended, err := browser.Across(ctx, p, &audience.Script{Channel: ch, PeriodStart: end - 100}, last)
			if err != nil || !ended || record.Playhead[len(record.Playhead)-1].Time < ch.Segment.Times(end).Seconds()-1 {
				t.Errorf("%s, with %d slots left and %d retuned, did not play to the end: %v\n%s", p.Name, slotsLeft, retuned, err, strings.Join(record.Log, "\n"))
			}
		})
	}
	for _, slotsLeft := range []int64{3, 0} {
		watch(dashJS, together, slotsLeft, 0)
		watch(audience.ShakaDASH, overhanging, slotsLeft, 0)
	}
	watch(dashJS, overhanging, 3, 0)
	watch(dashJS, overhanging, 3, 2)
	watch(audience.ShakaDASH, overhanging, 3, 2)
	viewers.Wait()
}
