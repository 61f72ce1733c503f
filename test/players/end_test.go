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

func TestDASHViewersOfLiveSeeTheEnd(t *testing.T) {
	t.Parallel()
	browser := launch(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var viewers sync.WaitGroup
	dashJS := audience.DashJS // which may report the end by its own event alone
	dashJS.Setup = `player.on("playbackEnded", (e) => e.isLast && Object.defineProperty(video, "ended", { value: true }))`
	for _, p := range []audience.Player{dashJS, audience.ShakaDASH} {
		for joins, ahead := range map[string]int64{"before": 3, "after": 0} {
			viewers.Go(func() {
				record, ended, err := browser.Across(ctx, p, &audience.Script{Channel: audience.NewChannel()}, audience.Gap{Ahead: ahead, Last: true})
				if err != nil || !ended {
					t.Errorf("%s, which joined just %s the end, did not end: %v\n%s", p.Name, joins, err, strings.Join(record.Log, "\n"))
				}
			})
		}
	}
	viewers.Wait()
}
