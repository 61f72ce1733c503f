package packager

import (
	"testing"

	"lockstep/internal/archive/object"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

func TestAPeriodThatAPauseStartedOutlastsArchiving(t *testing.T) {
	const first, paused, end = 100, 105, 200
	init := outcome.InitName{Digest: outcome.Of([]byte("init")).Digest}
	periodStart := func(archive bool) timeline.Slot {
		r := newRig(nil)
		ended, share := *r.cfg, *r.cluster
		ended.Archived, ended.End, share.Channels = true, end, nil
		ended.Tracks[0].Grid, _ = timeline.NewGrid(ended.Segment, timeline.NewRatio(25, 1), timeline.Ratio{}, 0)
		r.Reconfigure(share.Also(func(string) *config.Channel { return &ended }), start)
		r.Ask("news", start)
		var rows []outcome.Row
		for n := timeline.Slot(first); n < end; n++ {
			media := outcome.Choice{Value: outcome.Of([]byte{byte(n)}), Marks: outcome.Paused.If(n == paused)}
			media.Init = init.Digest
			rows = append(rows, outcome.Row{From: n, To: n + 1, Tracks: []outcome.Choice{media}})
		}
		if archive {
			index, _, err := object.Decode(object.NewIndex(&ended, end-first, first, end, rows).Encode())
			if err != nil {
				t.Fatal(err)
			}
			rows = index.Rows
		}
		r.Restore(&ended, rows, outcome.Inits{init: []byte("init")})
		r.Flush(start)
		return r.view.PeriodStart
	}
	if decided, archived := periodStart(false), periodStart(true); decided != paused || archived != paused {
		t.Errorf("the Period starts at %d as decided, and at %d as archived", decided, archived)
	}
}
