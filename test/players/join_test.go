//go:build system

package players

import (
	"context"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/test/openbug"
	"lockstep/test/players/audience"
	"lockstep/test/rig"
)

// joined marks the one short wait of a viewer who happened to join just before a Period, and returns the rest to be judged.
func joined(t *testing.T, record audience.Record) audience.Record {
	t.Helper()
	record, waited := record.WithoutJoiningWait()
	if waited {
		openbug.Expect(t, "dashjs-waits-after-joining", "as it joined").Errorf("dash.js waited for a Period as it joined")
	}
	return record
}

// The viewer starts a third of a second before the Period, whose sound begins 16 ms into it.
func TestDashJSJoinsJustBeforeAPeriod(t *testing.T) {
	t.Parallel()
	const rate = 25
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	change := audience.Gap{At: 899000003, Ahead: -3, Slots: 1, Retuned: true, Into: 1600 * time.Millisecond}
	p := audience.DashJS // were it still seeking when the Period's init segments came, it would start there
	p.Setup = `let media; player.addRequestInterceptor((request) => new Promise((send) => {
		media ||= request.url.endsWith(".m4s");
		setTimeout(send, media && request.url.endsWith(".mp4") ? 100 : 0, request);
	}))`
	record, crossed, err := launch(t).Across(ctx, p, &audience.Script{Channel: audience.NewChannelAt(timeline.NewRatio(rate, 1))}, change)
	rig.Must(t, err)
	if err := seamless(p, joined(t, record).Judge(rate)); err != nil || !crossed {
		t.Errorf("got past it: %v; %v\n%s", crossed, err, strings.Join(record.Log, "\n"))
	}
}
