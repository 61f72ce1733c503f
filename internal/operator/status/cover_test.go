package status

import (
	"testing"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/supply"
)

func TestASiteMayStopOnlyIfTheEncodersThatAreLeftMakeUpForIt(t *testing.T) {
	n := cluster().Channels[0].SlotAt(now)
	flawed := func(ago ...timeline.Slot) (r supply.Record) {
		for _, back := range ago {
			r.Flawed = r.Flawed.Union(span.Range(n-back, n-back+1))
		}
		return r
	}
	distrust := func(in timeline.Slot) []config.Distrust {
		return []config.Distrust{{Site: 1, From: n + in, To: config.Forever}}
	}
	for _, c := range []struct {
		what       string
		tiebreaker bool
		records    [3]supply.Record
		distrust   []config.Distrust
		mayStop    string
	}{
		{"b has just had a flaw", true, [3]supply.Record{1: flawed(3)}, nil, "bc"},
		{"b had one a while ago", true, [3]supply.Record{1: flawed(20)}, nil, "abc"},
		{"b has one now and then", true, [3]supply.Record{1: flawed(20, 40)}, nil, "bc"},
		{"the source has them", true, [3]supply.Record{flawed(3, 20), flawed(3, 20)}, nil, "abc"},
		{"each has its own", true, [3]supply.Record{flawed(2), flawed(4)}, nil, "c"},
		{"b's store has just started", true, [3]supply.Record{1: {Since: n - 2}}, nil, "bc"},
		{"the channel has just started", true, [3]supply.Record{{Since: n - 2}, {Since: n - 2}}, nil, "abc"},
		{"b is soon to be distrusted", true, [3]supply.Record{}, distrust(6), "bc"},
		{"b is to be distrusted tomorrow", true, [3]supply.Record{}, distrust(43_200), "abc"},
		{"a third encoder covers for b", false, [3]supply.Record{1: flawed(3, 20)}, distrust(6), "abc"},
		{"two of three share a bad link", false, [3]supply.Record{1: flawed(3), 2: flawed(3)}, nil, "bc"},
	} {
		plan := cluster()
		plan.Sites[2].Tiebreaker, plan.Channels[0].Distrust = c.tiebreaker, c.distrust
		got := healthy(plan)
		for site, record := range c.records {
			got.stores[plan.Sites[site].Stores[0].Name].said.Channels[0].Record = record
		}
		mayStop := ""
		for _, site := range sumUp(plan, got, now).Sites {
			if site.Needed == "" {
				mayStop += site.Name
			}
		}
		if mayStop != c.mayStop {
			t.Errorf("%s: %q may stop", c.what, mayStop)
		}
	}
}
