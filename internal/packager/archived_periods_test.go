package packager

import (
	"testing"

	"lockstep/internal/archive/object"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

func TestAPeriodThatAPauseStartedOutlastsArchivingAndItsOwnStart(t *testing.T) {
	const first, paused, end = 100, 105, 200
	init := outcome.InitName{Digest: outcome.Of([]byte("init")).Digest}
	periodStart := func(archive bool, keptFrom timeline.Slot) timeline.Slot {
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
		var noted outcome.Bookmark
		if keptFrom > first {
			below := end - r.cluster.Window + 1
			noted, _ = object.ParseLastPeriodNote(object.LastPeriodNote(outcome.Bookmark{Below: below, PeriodStart: paused, Setup: rows[0].Setup()}))
		}
		r.Restore(&ended, rows[keptFrom-first:], outcome.Inits{init: []byte("init")}, noted)
		r.Flush(start)
		return r.view.PeriodStart
	}
	if decided, archived := periodStart(false, first), periodStart(true, first); decided != paused || archived != paused {
		t.Errorf("the Period starts at %d as decided, and at %d as archived", decided, archived)
	}
	if got := periodStart(true, paused+20); got != paused {
		t.Errorf("the Period starts at %d once its first slots have expired", got)
	}
}
