package packager

import (
	"testing"
	"time"

	"lockstep/internal/archive/object"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

func TestAnArchivedChannelIsListedWithNoStoreAndCostsNothingWhenIdle(t *testing.T) {
	r := newRig(nil)
	archived, share := *r.cfg, *r.cluster
	archived.Archived, archived.End, share.Channels = true, 120, nil
	r.Reconfigure(share.Also(func(string) *config.Channel { return &archived }), start)
	r.Flush(start)
	if r.Follows("news") || r.view.Role != Unfollowed {
		t.Fatalf("its last owner still follows it: %+v", r.view)
	}

	r.Ask("news", start)
	for _, cfg := range r.Unlisted() {
		r.Restore(cfg, []outcome.Row{{From: 100, To: 120, Tracks: make([]outcome.Choice, 1)}}, nil, outcome.Bookmark{})
	}
	now := start
	now.Mono += 10 * time.Second
	r.Tick(now)
	if v := r.view; v.Edge != 119 || v.Channel.End != 120 || len(v.Rows) != 6 || v.FreshUntil < now.Mono || len(r.linked) > 0 || !r.IsArchived(&archived, 119) {
		t.Fatalf("with %d links, the view is %+v", len(r.linked), v)
	}
	if holders := r.Holders(&archived, 119, outcome.Choice{}, now); holders != nil {
		t.Errorf("it would ask %v", holders)
	}
	now.Mono += idleAfter
	r.Tick(now)
	if r.Follows("news") {
		t.Error("it is followed with no viewer")
	}
}

func TestALastWindowThatStartedShortIsAsShortOnceArchived(t *testing.T) {
	r := newRig(nil)
	archived, share := *r.cfg, *r.cluster
	archived.Archived, archived.End, share.Channels = true, 120, nil
	archived.Tracks[0].Grid, _ = timeline.NewGrid(archived.Segment, timeline.NewRatio(25, 1), timeline.Ratio{}, 0)
	r.Reconfigure(share.Also(func(string) *config.Channel { return &archived }), start)
	r.Ask("news", start)
	decided := []outcome.Row{
		{From: 100, To: 119, Tracks: []outcome.Choice{{Marks: outcome.Skipped}}},
		{From: 119, To: 120, Tracks: []outcome.Choice{{Marks: outcome.Resumes}}},
	}
	index, _, err := object.Decode(object.NewIndex(&archived, 20, 100, 120, decided).Encode())
	if err != nil {
		t.Fatal(err)
	}
	r.Restore(&archived, index.Rows, nil, outcome.Bookmark{})
	r.Flush(start)
	if from, want := r.view.Rows[0].From, archived.ShortWindowFrom(119); from != want {
		t.Errorf("it starts at %d, and on air it started at %d", from, want)
	}
}
