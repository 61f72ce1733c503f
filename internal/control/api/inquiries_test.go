package api

import (
	"context"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// storeSays has one store answer, and the others stay silent.
func (c *cluster) storeSays(name string, says map[string]draft.StoreSays) {
	c.members[0].AskStore = func(_ context.Context, store string) map[string]draft.StoreSays {
		if store != name {
			return nil
		}
		return says
	}
}

func TestAStoreThatVotesForItsSuccessorIsNotRemoved(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.admin().expect(200, "PATCH /v1/nodes", `{"a-new": {"role": "store", "site": "a", "address": "new:1", "from": `+c.in(time.Minute)+`},
		"a-store-0": {"until": `+c.in(time.Minute)+`}}`)
	c.wait(time.Hour)
	c.recordedToNow()
	removal := `{"a-store-0": null, "a-new": {"from": null}}`
	c.storeSays("a-store-0", map[string]draft.StoreSays{"news": {Outgoing: true}})
	c.admin().refused(422, "in place of its successor", "PATCH /v1/nodes", removal)
	c.storeSays("a-store-0", map[string]draft.StoreSays{"news": {LateCopies: 1}})
	c.admin().refused(422, "has late copies", "PATCH /v1/nodes", removal)
	c.storeSays("a-store-0", map[string]draft.StoreSays{"news": {Top: config.Forever}, "other": {Outgoing: true}})
	c.admin().expect(200, "PATCH /v1/nodes", removal)
}

func TestAStoreWithLateCopiesOfAnArchivedMatchIsNotRemoved(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.admin().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(time.Minute)+`}`)
	c.wait(time.Hour)
	c.recordedToNow()
	if c.must(c.members[0].ArchiveEnded(t.Context())); c.plan().Channel("news").Stage != state.Archived {
		t.Fatal("it is not archived")
	}
	c.admin().expect(200, "PATCH /v1/nodes", `{"a-new": {"role": "store", "site": "a", "address": "new:1", "from": `+c.in(time.Minute)+`},
		"a-store-0": {"until": `+c.in(time.Minute)+`}}`)
	c.wait(time.Hour)
	c.recordedToNow()
	removal := `{"a-store-0": null, "a-new": {"from": null}}`
	c.storeSays("a-store-0", map[string]draft.StoreSays{"news": {LateCopies: 1}})
	c.admin().refused(422, "late copies of channel news", "PATCH /v1/nodes", removal)
	c.storeSays("a-store-0", map[string]draft.StoreSays{})
	c.admin().expect(200, "PATCH /v1/nodes", removal)
}

func TestAChannelThatHasStartedByItsSourcesClockStaysAsItIs(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	maria := c.operator()
	maria.expect(201, "PUT /v1/channels/final", `{"ladder": "hd", "start": `+c.in(time.Minute)+`}`)
	c.storeSays("b-store-0", map[string]draft.StoreSays{"final": {Top: config.Forever}})
	maria.refused(422, "by its source's clock", "DELETE /v1/channels/final", "")
	maria.refused(422, "by its source's clock", "PATCH /v1/channels/final", `{"start": `+c.in(time.Hour)+`}`)
	maria.expect(200, "PATCH /v1/channels/final", `{"end": `+c.in(time.Hour)+`}`)
	c.storeSays("b-store-0", nil)
	maria.expect(200, "DELETE /v1/channels/final", "")
}

func TestATakedownKeepsOutOfALiveWindowThatHasPaused(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	const call = "POST /v1/channels/news/takedowns"
	until := func(end time.Duration) string {
		return `{"start": ` + c.in(end-time.Minute) + `, "end": ` + c.in(end) + `}`
	}
	c.recordedToNow()
	c.wait(20 * time.Minute)
	news := c.shareOf("a-store-0").Cluster(new(config.Cluster)).Channel("news")
	c.storeSays("b-store-0", map[string]draft.StoreSays{"news": {Top: news.SlotAt(c.time().Add(-10 * time.Minute))}})
	c.admin().refused(422, "has been published up to", call, until(-5*time.Minute))
	c.admin().refused(422, "has been published up to", call, until(-10*time.Minute-10*time.Second))
	c.admin().expect(201, call, until(-11*time.Minute))

	c.storeSays("b-store-0", nil)
	c.admin().refused(422, "has been published up to", call, until(-15*time.Minute))
	c.admin().expect(201, call, until(-21*time.Minute))
}

func TestAChannelStaysActiveForLateCopiesUntilTheGateOpens(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.commit(&state.Change{Topology: &state.Topology{Document: c.plan().Topology().Document}})
	for _, name := range []string{"final", "semi"} {
		c.operator().expect(201, "PUT /v1/channels/"+name, `{"ladder": "hd", "end": `+c.in(time.Minute)+`}`)
	}
	c.wait(time.Hour)
	c.recordedToNow()
	archiveWith := func(oneSays map[string]draft.StoreSays, final, semi string) {
		t.Helper()
		c.members[0].AskStore = func(_ context.Context, store string) map[string]draft.StoreSays {
			if store == "b-store-0" {
				return oneSays
			}
			return map[string]draft.StoreSays{}
		}
		c.must(c.members[0].ArchiveEnded(t.Context()))
		for name, want := range map[string]string{"final": final, "semi": semi} {
			stage := c.reader().expect(200, "GET /v1/channels/"+name, "").Header().Get(StageHeader)
			if stage != want {
				t.Fatalf("when a store says %v, %s is %s", oneSays, name, stage)
			}
		}
	}
	archiveWith(nil, "active", "active")
	hasOne := map[string]draft.StoreSays{"final": {LateCopies: 1}}
	archiveWith(hasOne, "active", "archived")
	c.admin().refused(422, "has late copies", "DELETE /v1/channels/final", "")
	c.wait(silentStoreWait)
	archiveWith(hasOne, "active", "archived")
	archiveWith(nil, "archived", "archived")
}

// overrun returns a cluster whose stores had missed a channel's end, and aired another minute.
func overrun(t *testing.T) (c *cluster, decided string) {
	c = newCluster(t, planText(1, ""))
	c.operator().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(time.Minute)+`}`)
	decided = c.in(2 * time.Minute)
	top := c.shareOf("a-store-0").Cluster(&config.Cluster{}).Channel("news").SlotFrom(c.time().Add(2 * time.Minute))
	c.members[0].AskStore = func(context.Context, string) map[string]draft.StoreSays {
		return map[string]draft.StoreSays{"news": {Top: top, Ended: true}}
	}
	c.wait(time.Hour)
	return c, decided
}

func TestATakedownCoversWhatAiredAfterThePlannedEnd(t *testing.T) {
	c, decided := overrun(t)
	taken := c.admin().expect(201, "POST /v1/channels/news/takedowns", `{"start": `+c.in(-time.Hour)+`, "end": `+c.in(0)+`}`)
	if !strings.Contains(string(document.Of(taken.keys)), decided) {
		t.Errorf("the takedown is %v, and the channel ended at %s", taken.keys, decided)
	}
}

func TestAChannelIsArchivedWithTheEndThatItsStoresDecided(t *testing.T) {
	c, decided := overrun(t)
	c.recordedToNow()
	c.must(c.admin().ArchiveEnded(t.Context()))
	c.expectKeys("news", `{"end": `+decided+`}`)
	if stage := c.plan().Channel("news").Stage; stage != "archived" {
		t.Errorf("it is %s", stage)
	}
}
