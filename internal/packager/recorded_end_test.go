package packager

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

func TestAMatchWhoseStoresAreGoneIsListedFromTheArchives(t *testing.T) {
	r := newRig(nil)
	match, plan := *r.cfg, *r.cluster
	match.End, plan.Channels = 120, []*config.Channel{&match}
	r.Reconfigure(&plan, start)
	now := start
	now.Mono += time.Minute
	if early := r.EndsOverdue(now); len(early) > 0 {
		t.Error("the archives are asked before its end")
	}

	now.Wall = match.Start(130)
	for _, cfg := range r.EndsOverdue(now) {
		r.RecordedEnd(cfg, 120)
	}
	for _, cfg := range r.Unlisted() {
		r.Restore(cfg, []outcome.Row{{From: 100, To: 120, Tracks: make([]outcome.Choice, 1)}}, nil, outcome.Bookmark{})
	}
	r.Flush(now)
	if v := r.view; v.Edge != 119 || v.Channel.End != 120 || v.FreshUntil < now.Mono || r.LowWatermark(&match) != match.First {
		t.Errorf("the view is %+v", v)
	}
}
