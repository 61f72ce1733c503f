package api

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/control/catalog"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/holdings"
)

// storesKeep has every store but the silent ones answer, and some say that they may not free a channel's slots.
func (c *cluster) storesKeep(channel string, kept map[string]holdings.Slots, silent ...string) {
	c.members[0].AskStore = func(_ context.Context, store string) map[string]draft.StoreSays {
		if slices.Contains(silent, store) {
			return nil
		}
		slots := kept[store]
		return map[string]draft.StoreSays{channel: {Holdings: &holdings.Statement{Copies: []holdings.Slots{slots}, Kept: slots, Owed: slots}}}
	}
}

// nextSlot returns one of the channel news, or of any with its timeline, that starts after some time.
func (c *cluster) nextSlot(after time.Duration) holdings.Slots {
	n := c.shareOf("b-store-0").Cluster(new(config.Cluster)).Channel("news").SlotFrom(c.time().Add(after))
	return span.Range(n, n+1)
}

func TestAMoveStaysUntilTheArchiveThatKeepsLongestHasItsSlots(t *testing.T) {
	east := "  - {name: east, archive: {dir: archive}, packagers: [{name: east-0, address: 'e0:1', viewers: ':80', data: d}, {name: east-1, group: g1, address: 'e1:1', viewers: ':80', data: d}]}\n"
	c := newCluster(t, strings.NewReplacer("retention: 24h", "retention: 2h", "ladders:", east+"ladders:").Replace(planText(2, "")))
	c.admin().expect(200, "PATCH /v1/channels/news", `{"moves": [{"to": "g1", "from": `+c.in(time.Minute)+`}]}`)
	c.wait(time.Hour)
	c.recordedToNow()
	const tidy = `{"moves": null, "group": "g1", "encoders": "default"}`
	c.admin().refused(422, "too few archives", "PATCH /v1/channels/news", tidy)
	c.commit(&state.Change{Catalog: []catalog.Command{
		{Claim: &catalog.Claim{Region: "east", Archive: 9}}, {Reach: &catalog.Reach{Region: "east", Archive: 9, Reached: catalog.At(c.time())}},
	}})
	c.admin().expect(200, "PATCH /v1/channels/news", tidy)
}

// In each case the catalog has every archive up to date, as when one has passed over a hole, or has only just come to want the slot.
func TestNothingTakesAChannelFromAStoreThatMayNotFreeIt(t *testing.T) {
	end := func(c *cluster) { c.admin().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(time.Minute)+`}`) }
	for name, way := range map[string]struct {
		store   string
		prepare func(*cluster)
		takes   func(*cluster) bool
	}{
		"archiving": {"a-store-0", end, func(c *cluster) bool {
			c.must(c.members[0].ArchiveEnded(c.Context()))
			return c.plan().Channel("news").Stage == state.Archived
		}},
		"deleting": {"a-store-0", end, func(c *cluster) bool { return c.admin().call("DELETE /v1/channels/news", "").Code == 200 }},
		"tidying a move": {"a-store-0", func(c *cluster) {
			c.admin().expect(200, "PATCH /v1/channels/news", `{"moves": [{"to": "g1", "from": `+c.in(time.Minute)+`}]}`)
		}, func(c *cluster) bool {
			return c.admin().call("PATCH /v1/channels/news", `{"moves": null, "group": "g1", "encoders": "default"}`).Code == 200
		}},
		"mending again, and tidying after that": {"a-store-1", func(c *cluster) {
			c.reassign(draft.Reassignment{Channel: "news", Store: "a-store-1"})
			c.wait(time.Minute)
			c.reassign(draft.Reassignment{Channel: "news", Store: "a-store-0"})
		}, func(c *cluster) bool {
			c.reassign(draft.Reassignment{Channel: "news", Site: 1, Store: "b-store-2"})
			c.must(c.members[0].TidyAssignments(c.Context()))
			return len(c.shareOf("a-store-1").Channels) == 0
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, planText(3, ""))
			slot, later := c.nextSlot(20*time.Second), c.nextSlot(time.Hour)
			way.prepare(c)
			c.wait(2 * silentStoreWait)
			c.recordedToNow()
			if c.storesKeep("news", map[string]holdings.Slots{way.store: slot}); way.takes(c) {
				t.Fatal("it is taken from a store that keeps a segment")
			}
			if c.storesKeep("news", map[string]holdings.Slots{"c-store-0": slot}, way.store); way.takes(c) {
				t.Fatal("it is taken from a silent store, though another keeps a segment of its time")
			}
			c.members[0].AskStore = func(context.Context, string) map[string]draft.StoreSays {
				return map[string]draft.StoreSays{"news": {Unstated: true}}
			}
			if way.takes(c) {
				t.Fatal("it is taken from stores that cannot say what they keep")
			}
			if c.storeSays("", nil); way.takes(c) {
				t.Fatal("it is taken with no store's word")
			}
			if c.storesKeep("news", map[string]holdings.Slots{"c-store-1": later, "b-store-2": later}, way.store); !way.takes(c) {
				t.Fatal("a silent store holds it up, though all of its time is archived")
			}
		})
	}
}

func TestADrainedStoreShowsAChannelUntilItsSegmentsAreAtTwoOtherPlaces(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	slot := c.nextSlot(0)
	c.wait(time.Minute)
	c.reassign(draft.Reassignment{Channel: "news", Store: "a-store-1"})
	c.wait(time.Hour)
	c.say("a-store-0", c.plan().Channel("news").Assigned.Former[0].Release("news"))
	for others, want := range map[string]int{"b-store-0": 1, "b-store-0 a-store-1": 0, "b-store-0 c-store-0": 0} {
		kept := map[string]holdings.Slots{"a-store-0": slot}
		for store := range strings.FieldsSeq(others) {
			kept[store] = slot
		}
		c.storesKeep("news", kept)
		var answer Load
		c.must(json.Unmarshal(c.reader().expect(200, "GET /v1/load", "").Body.Bytes(), &answer))
		if drained := answer.Nodes[slices.IndexFunc(answer.Nodes, func(n NodeLoad) bool { return n.Name == "a-store-0" })]; drained.Channels != want {
			t.Errorf("with copies at %s it shows %d channels, want %d", others, drained.Channels, want)
		}
	}
}

func TestAnEndedChannelGetsAnotherStoreOnlyWhileTheArchivesLackSomeOfIt(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	slot := c.nextSlot(0)
	c.admin().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(time.Minute)+`}`)
	c.wait(2 * time.Minute)
	for want, kept := range []holdings.Slots{nil, slot} {
		c.storesKeep("news", map[string]holdings.Slots{"b-store-0": kept})
		_, err := c.members[0].ReassignEnded(t.Context(), []draft.Reassignment{{Channel: "news", Store: "a-store-1", Ended: true}}, func(string) bool { return true })
		c.must(err)
		if got := len(c.shareOf("a-store-1").Channels); got != want {
			t.Errorf("while a store keeps %v, the new one has %d channels", kept, got)
		}
	}
	plan := c.shareOf("north-0").Cluster(new(config.Cluster))
	if news := plan.Channel("news"); plan.Keeper(0, news) != "a-store-1" || len(plan.Tenures(0, news)) != 1 {
		t.Errorf("its stores at that site are %v", plan.Lineage(0, news))
	}
}

// The archives are down. A match's three stores are drained after its end, and their heirs have copied it.
func TestLoadShowsAnEndedMatchAtItsHeirsAndFreesItsDrainedStores(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	slot, kept := c.nextSlot(0), map[string]holdings.Slots{}
	c.admin().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(time.Minute)+`}`)
	c.wait(time.Hour)
	var heirs []draft.Reassignment
	for site, name := range []string{"a", "b", "c"} {
		kept[name+"-store-0"], kept[name+"-store-1"] = slot, slot
		heirs = append(heirs, draft.Reassignment{Channel: "news", Site: outcome.Site(site), Store: name + "-store-1", Ended: true})
	}
	c.storesKeep("news", kept)
	_, err := c.members[0].ReassignEnded(t.Context(), heirs, func(string) bool { return true })
	c.must(err)
	expect := func(want string) {
		t.Helper()
		var answer Load
		c.must(json.Unmarshal(c.reader().expect(200, "GET /v1/load", "").Body.Bytes(), &answer))
		var needed []string
		for _, n := range answer.Nodes {
			if n.Role == "store" && n.Channels > 0 {
				needed = append(needed, n.Name)
			}
		}
		if got := strings.Join(needed, " "); got != want {
			t.Errorf("it shows the match at %q, not %q", got, want)
		}
	}
	for _, name := range []string{"a", "b", "c"} {
		c.admin().expect(200, "PATCH /v1/nodes/"+name+"-store-0", `{"drain": true}`)
	}
	expect("b-store-1 c-store-1")
	c.storesKeep("news", kept, "a-store-0", "b-store-0", "c-store-0", "a-store-1")
	expect("a-store-0 a-store-1 b-store-0 b-store-1 c-store-0 c-store-1")
}

func TestAMatchThatEveryRegionHasIsArchivedThoughAnotherChannelHoldsTheCatalogBack(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.operator().expect(201, "PUT /v1/channels/final", `{"ladder": "hd", "end": `+c.in(time.Minute)+`}`)
	c.wait(time.Hour)
	for _, recorded := range []bool{false, true} {
		c.members[0].AskStore = func(context.Context, string) map[string]draft.StoreSays {
			return map[string]draft.StoreSays{"final": {Holdings: &holdings.Statement{Recorded: recorded}}}
		}
		c.must(c.members[0].ArchiveEnded(t.Context()))
		if stage := c.plan().Channel("final").Stage; (stage == state.Archived) != recorded {
			t.Errorf("it is %s, and whether every region has it is %t", stage, recorded)
		}
	}
}

// Its booking was committed only after its end, so the archives had gone on without it.
func TestAMatchThatNoStoreHasHeardOfIsNotArchived(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.operator().expect(201, "PUT /v1/channels/final", `{"ladder": "hd", "end": `+c.in(time.Minute)+`}`)
	c.wait(time.Hour)
	c.recordedToNow()
	c.storesSay("news", draft.StoreSays{})
	c.must(c.members[0].ArchiveEnded(t.Context()))
	if c.plan().Channel("final").Stage == state.Archived {
		t.Error("it is archived, though no store has decided a slot of it")
	}
	c.wait(silentStoreWait)
	c.must(c.members[0].ArchiveEnded(t.Context()))
	if c.plan().Channel("final").Stage != state.Archived {
		t.Error("it stays active for good")
	}
}

func TestAMoveIsNotCalledOffOnceItsStoreVotes(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	c.admin().expect(200, "PATCH /v1/channels/news", `{"moves": [{"to": "g1", "from": `+c.in(time.Minute)+`}]}`)
	c.storeSays("a-store-1", map[string]draft.StoreSays{"news": {Voting: true, Top: c.nextSlot(time.Minute)[0]}})
	c.admin().refused(422, "voting on channel news already", "PATCH /v1/channels/news", `{"moves": null}`)
}

func TestLoadDoesNotFreeAllTheHoldersOfAnEndedMatchAtOnce(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	slot := c.nextSlot(0)
	c.admin().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(time.Minute)+`}`)
	c.wait(time.Hour)
	c.storesKeep("news", map[string]holdings.Slots{"a-store-0": slot, "b-store-0": slot, "c-store-0": slot})
	var answer Load
	c.must(json.Unmarshal(c.reader().expect(200, "GET /v1/load", "").Body.Bytes(), &answer))
	if needed := slices.DeleteFunc(answer.Nodes, func(n NodeLoad) bool { return n.Role != "store" || n.Channels == 0 }); len(needed) != 2 {
		t.Errorf("the stores that show a channel are %+v; want two", needed)
	}
}

func TestDrainedStoresShowARecordedMatchUntilItIsArchived(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	c.admin().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(time.Minute)+`}`)
	c.wait(time.Hour)
	c.recordedToNow()
	c.storesKeep("news", nil)
	for _, site := range []string{"a", "b", "c"} {
		c.admin().expect(200, "PATCH /v1/nodes/"+site+"-store-0", `{"drain": true}`)
	}
	for _, want := range []int{3, 0} {
		var answer Load
		c.must(json.Unmarshal(c.reader().expect(200, "GET /v1/load", "").Body.Bytes(), &answer))
		if needed := slices.DeleteFunc(answer.Nodes, func(n NodeLoad) bool { return n.Role != "store" || n.Channels == 0 }); len(needed) != want {
			t.Errorf("while it is %s, %d stores show a channel; want %d", c.plan().Channel("news").Stage, len(needed), want)
		}
		c.must(c.members[0].ArchiveEnded(t.Context()))
	}
}

// storesSay has every store say the same of a channel.
func (c *cluster) storesSay(channel string, says draft.StoreSays) {
	c.members[0].AskStore = func(context.Context, string) map[string]draft.StoreSays {
		return map[string]draft.StoreSays{channel: says}
	}
}

// A dark channel or a dead packager keeps the catalog's reach where it is.
func TestAMoveThatEveryRegionHasIsTidiedThoughAnotherChannelHoldsTheCatalogBack(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	c.admin().expect(200, "PATCH /v1/channels/news", `{"moves": [{"to": "g1", "from": `+c.in(time.Minute)+`}]}`)
	some := span.Range(0, c.nextSlot(0)[0])
	c.wait(time.Hour)
	all := span.Range(0, c.nextSlot(0)[0])
	const tidy = `{"moves": null, "group": "g1", "encoders": "default"}`
	for _, says := range []draft.StoreSays{{}, {Unstated: true}, {Holdings: &holdings.Statement{Passed: some}}, {Holdings: &holdings.Statement{Passed: all, Owed: all}}} {
		c.storesSay("news", says)
		c.admin().refused(422, "too few archives", "PATCH /v1/channels/news", tidy)
	}
	c.storesSay("news", draft.StoreSays{Holdings: &holdings.Statement{Archived: holdings.Proof{Once: all, Twice: all}}})
	c.admin().expect(200, "PATCH /v1/channels/news", tidy)
}

func TestAssignmentsAreTidiedThoughAnotherChannelHoldsTheCatalogBack(t *testing.T) {
	c := newCluster(t, planText(3, ""))
	for _, store := range []string{"a-store-1", "a-store-2"} {
		c.wait(time.Minute)
		_, err := c.members[0].Reassign(t.Context(), []draft.Reassignment{{Channel: "news", Store: store}})
		c.must(err)
	}
	c.wait(time.Hour)
	for tidied, passed := range []holdings.Slots{nil, span.Range(0, c.nextSlot(0)[0])} {
		c.storesSay("news", draft.StoreSays{Holdings: &holdings.Statement{Passed: passed}})
		c.must(c.members[0].TidyAssignments(t.Context()))
		if left := c.plan().Channel("news").Assigned.Stores; len(left) != 2-tidied {
			t.Errorf("once the archives have passed %v, it has %+v", passed, left)
		}
	}
}

// Every store has lost its disk, and the archives have passed over the hole. A packager may still have the segment.
func TestAChannelWithALostSegmentIsNotArchivedUntilThatIsSalvaged(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	slot := c.nextSlot(20 * time.Second)
	c.admin().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(time.Minute)+`}`)
	c.wait(2 * silentStoreWait)
	c.recordedToNow()
	for _, owed := range []holdings.Slots{slot, nil} {
		c.members[0].AskStore = func(context.Context, string) map[string]draft.StoreSays {
			return map[string]draft.StoreSays{"news": {Holdings: &holdings.Statement{Owed: owed, Recorded: true}}}
		}
		c.must(c.members[0].ArchiveEnded(c.Context()))
		if stage := c.plan().Channel("news").Stage; (stage == state.Archived) != (owed == nil) {
			t.Fatalf("while the archives await %v, it is %s", owed, stage)
		}
	}
}
