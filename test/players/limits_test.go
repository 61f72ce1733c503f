//go:build system

package players

import (
	"context"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/packager/manifest"
	"lockstep/test/players/audience"
	"lockstep/test/rig"
)

// In this recording the track that starts later is also the shorter one, which is when Shaka waits at the end.
func TestShakaPlaysARecordingToItsEnd(t *testing.T) {
	t.Parallel()
	const slots, mayWaitWithin = 3, 200 * time.Millisecond
	browser := launch(t)
	recording := audience.Gap{At: 899000002, Lead: slots, Last: true, Form: manifest.Recording}
	// With its defaults it may never end, so it is only given the time to get there.
	for p, patience := range map[audience.Player]time.Duration{audience.ShakaHLS: 20 * time.Second, advised(audience.ShakaHLS): time.Minute} {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		p.Manifest += "?start=" // the Script knows the range
		script := &audience.Script{Channel: audience.NewChannel()}
		record, ended, err := browser.Across(ctx, p, script, recording)
		rig.Must(t, err)
		reached := record.Playhead[len(record.Playhead)-1].Time
		t.Logf("%-18s reached %.3f s; ended: %v", p.Name, reached, ended)
		if reached < (script.Channel.Segment.Times(slots)-mayWaitWithin).Seconds() || p.Advised && !ended {
			t.Errorf("%s stopped short\n%s", p.Name, strings.Join(record.Log, "\n"))
		}
	}
}

// At 30 frames a second, both tracks start exactly on the boundary in every fourth slot. If the media
// begins in such a slot, dash.js with its defaults never leaves the gap before it.
func TestAdvisedDashJSStartsInAChannelsOpeningGaps(t *testing.T) {
	t.Parallel()
	const rate, gaps, firstMedia = 30, 7, 899000000
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	script := &audience.Script{Channel: audience.NewChannelAt(timeline.NewRatio(rate, 1))}
	opening := audience.Gap{At: firstMedia - gaps, Ahead: 2 - gaps, Slots: gaps, Tracks: audience.AllTracks, Opens: true, Into: joinAt}
	record, crossed, err := launch(t).Across(ctx, advised(audience.DashJS), script, opening)
	rig.Must(t, err)
	e := record.Judge(rate)
	t.Log(e)
	// It joins during the last gap, and plays five slots behind live. Loading the page, joining, and finding itself stuck each take up to a slot.
	if limit := script.Channel.Segment.Times(1 + 5 + 3); !crossed || e.Startup > limit {
		t.Errorf("got past the gaps: %v; %v; want a start within %v\n%s", crossed, e, limit, strings.Join(record.Log, "\n"))
	}
}
