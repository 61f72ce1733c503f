package api

import (
	"context"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/holdings"
	"lockstep/internal/protocol/wire"
)

// Packagers need two of a channel's stores until it is archived, even if the archives have all of it.
func TestADrainedStoreShowsARecordedMatchUntilThatIsArchivedOrHasAnother(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	c.admin().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(time.Minute)+`}`)
	c.wait(3 * time.Minute)
	c.recordedToNow()
	c.storesKeep("news", nil)
	c.admin().expect(200, "PATCH /v1/nodes/a-store-0", `{"drain": true}`)
	_, err := c.members[0].ReassignEnded(t.Context(), []draft.Reassignment{{Channel: "news", Store: "a-store-1", Ended: true}}, func(string) bool { return true })
	c.must(err)
	c.must(c.members[0].ArchiveEnded(t.Context()))

	var answer Load
	c.must(json.Unmarshal(c.reader().expect(200, "GET /v1/load", "").Body.Bytes(), &answer))
	drained := answer.Nodes[slices.IndexFunc(answer.Nodes, func(n NodeLoad) bool { return n.Name == "a-store-0" })]
	if drained.Channels == 0 && len(c.shareOf("a-store-1").Channels) == 0 && c.plan().Channel("news").Stage != state.Archived {
		t.Error("it shows no channel, though the match still needs it")
	}
	c.wait(time.Hour)
	c.recordedToNow()
	if c.must(c.members[0].ArchiveEnded(t.Context())); c.plan().Channel("news").Stage != state.Archived {
		t.Error("it is not archived, though its stores were left running")
	}
}

// afterDrain returns a cluster whose recorded match has ended on a-store-0, which is drained and has an heir. edit changes that store's word.
func afterDrain(t *testing.T, edit func(says map[string]draft.StoreSays) map[string]draft.StoreSays) *cluster {
	c := newCluster(t, planText(2, ""))
	c.admin().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(time.Minute)+`}`)
	c.wait(3 * time.Minute)
	c.storesKeep("news", map[string]holdings.Slots{"b-store-0": c.nextSlot(-150 * time.Second)})
	c.admin().expect(200, "PATCH /v1/nodes/a-store-0", `{"drain": true}`)
	_, err := c.members[0].ReassignEnded(t.Context(), []draft.Reassignment{{Channel: "news", Store: "a-store-1", Ended: true}}, func(string) bool { return true })
	c.must(err)
	c.recordedToNow()
	c.storesKeep("news", nil)
	ask := c.members[0].AskStore
	c.members[0].AskStore = func(ctx context.Context, store string) map[string]draft.StoreSays {
		if store == "a-store-0" {
			return edit(ask(ctx, store))
		}
		return ask(ctx, store)
	}
	return c
}

func TestADrainedStoreShowsAChannelWhileItHasALateCopyOfIt(t *testing.T) {
	for i := range 4 {
		lateCopies, of := i%2, []string{"news", "an-archived-match"}[i/2]
		c := afterDrain(t, func(says map[string]draft.StoreSays) map[string]draft.StoreSays {
			return map[string]draft.StoreSays{"news": {Holdings: says["news"].Holdings}, of: {Holdings: says[of].Holdings, LateCopies: lateCopies}}
		})
		var answer Load
		c.must(json.Unmarshal(c.reader().expect(200, "GET /v1/load", "").Body.Bytes(), &answer))
		if drained := answer.Nodes[slices.IndexFunc(answer.Nodes, func(n NodeLoad) bool { return n.Name == "a-store-0" })]; drained.Channels != lateCopies {
			t.Errorf("with %d late copies of %s, it shows %d channels", lateCopies, of, drained.Channels)
		}
	}
}

func TestAMatchIsArchivedSoonThoughItsDrainedStoreHasBeenStoppedOrHasLateCopies(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		c := afterDrain(t, func(says map[string]draft.StoreSays) map[string]draft.StoreSays {
			if isStopped {
				return nil
			}
			return map[string]draft.StoreSays{"news": {Holdings: says["news"].Holdings, LateCopies: 1}}
		})
		c.wait(time.Hour)
		c.recordedToNow()
		if c.must(c.members[0].ArchiveEnded(t.Context())); c.plan().Channel("news").Stage != state.Archived {
			t.Errorf("stopped: %t; it is still active after an hour", isStopped)
		}
	}
}

func TestARecordedMatchIsArchivedThoughAllItsStoresAreGone(t *testing.T) {
	all := span.Range(0, config.Forever)
	terms := wire.Terms{Serial: 1, Duties: []wire.Duty{{Region: "north", Wanted: all, Owed: all}, {Region: "south", Wanted: all, Owed: all}}}
	for name, tc := range map[string]struct {
		after    time.Duration
		southHas holdings.Slots
		want     state.Stage
	}{
		"both regions have it":         {48 * time.Hour, all, state.Archived},
		"its stores may yet come back": {time.Hour, all, state.Active},
		"one region has a hole":        {48 * time.Hour, all.Minus(span.Range[timeline.Slot](5, 6)), state.Active},
		"one region is silent":         {48 * time.Hour, nil, state.Active},
	} {
		c := newCluster(t, planText(2, ""))
		c.admin().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(time.Minute)+`}`)
		c.members[0].AskStore = func(context.Context, string) map[string]draft.StoreSays { return nil }
		reports := map[string]map[string]holdings.Report{"north-0": {"news": {Region: "north", Archive: 1, Verified: all, Terms: terms}}}
		if tc.southHas != nil {
			reports["south-0"] = map[string]holdings.Report{"news": {Region: "south", Archive: 2, Verified: tc.southHas, Terms: terms}}
		}
		c.members[0].AskRecorded = func(_ context.Context, packager string) map[string]holdings.Report { return reports[packager] }
		c.wait(tc.after)
		c.recordedToNow()
		c.must(c.members[0].ArchiveEnded(t.Context()))
		if stage := c.plan().Channel("news").Stage; stage != tc.want {
			t.Errorf("if %s, it is %s", name, stage)
		}
	}
}
