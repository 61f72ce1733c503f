package api

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/follower"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// lostChanges returns a cluster whose log has lost its latest changes, and the shares of the nodes that had them.
func lostChanges(t *testing.T) (c *cluster, items []follower.Item) {
	c = newCluster(t, planText(1, ""))
	c.admin().expect(201, "POST /v1/channels/news/takedowns", `{"start": `+c.in(-4*time.Hour)+`, "end": `+c.in(-3*time.Hour)+`}`)
	kept, entries := c.snapshot(c.members[0]), len(c.entries)
	c.admin().expect(200, "PATCH /v1/nodes", secondGroup)
	c.admin().expect(201, "PUT /v1/ladders/radio", `[{"name": "audio", "kind": "audio", "bitrate": "64k"}]`)
	c.admin().expect(201, "PUT /v1/channels/talk", `{"ladder": "radio"}`)
	c.admin().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(time.Hour)+`}`)
	behind := c.plan().Changes("b-store-0", 0).Items
	c.admin().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(2*time.Hour)+`}`)
	c.admin().expect(200, "PATCH /v1/channels/news", `{"holds": [{"from": `+c.in(0)+`}]}`)
	c.admin().expect(201, "POST /v1/channels/news/takedowns", `{"start": `+c.in(-2*time.Hour)+`, "end": `+c.in(-time.Hour)+`}`)
	c.admin().expect(201, "PUT /v1/revocations/maria", "")
	items = append(append(c.plan().Changes("a-store-0", 0).Items, c.plan().Changes("n-2", 0).Items...), behind...)
	c.entries = c.entries[:entries]
	c.must(c.members[0].state.Restore(bytes.NewReader(kept)))
	return c, items
}

func TestARecoveryTakesWhatNodesStillHave(t *testing.T) {
	for _, fork := range []bool{false, true} {
		c, items := lostChanges(t)
		since := c.plan().Revision()
		change, err := draft.Adopt(c.plan(), items, since, fork, "recover", c.time())
		c.must(err)
		c.commit(change)
		share := c.shareOf("north-0")
		plan := share.Cluster(&config.Cluster{})
		if len(share.Takedowns()) != 2 || len(plan.Revoked) != 1 || len(plan.Channel("news").Holds) != 1 || len(share.Catalog().Channels["news"].Holds) != 1 {
			t.Errorf("fork %t: a takedown, a revocation or a hold is lost", fork)
		}
		if fork {
			c.expectKeys("news", `{"end": null}`)
			c.admin().expect(404, "GET /v1/channels/talk", "")
		} else {
			c.expectKeys("news", `{"end": `+c.in(2*time.Hour)+`}`)
			c.expectKeys("talk", `{"group": "two"}`)
			c.admin().expect(200, "GET /v1/ladders/radio", "")
		}
		again, err := draft.Adopt(c.plan(), items, since, fork, "recover", c.time())
		if again != nil || err != nil {
			t.Errorf("fork %t: a second time it makes %+v, %v", fork, again, err)
		}
	}
}

func TestARecoveryBringsBackNoCancelledBooking(t *testing.T) {
	for _, test := range []struct {
		node   string
		behind bool
		want   int
	}{{"north-0", false, 404}, {"north-0", true, 200}, {"n-2", false, 200}, {"removed", false, 200}} {
		c := newCluster(t, planText(1, ""))
		c.admin().expect(200, "PATCH /v1/nodes", secondGroup)
		share := c.plan().Changes(test.node, 0)
		c.admin().expect(201, "PUT /v1/ladders/radio", `[{"name": "audio", "kind": "audio", "bitrate": "64k"}]`)
		booking := `{"ladder": "radio", "group": "default", "start": ` + c.in(time.Hour) + `}`
		c.admin().expect(201, "PUT /v1/channels/talk", booking)
		kept, entries := c.snapshot(c.members[0]), len(c.entries)
		c.admin().expect(200, "DELETE /v1/channels/talk", "")
		if !test.behind {
			share = c.plan().Changes(test.node, 0)
		}
		c.entries = c.entries[:entries]
		c.must(c.members[0].state.Restore(bytes.NewReader(kept)))

		share.Items = slices.DeleteFunc(share.Items, state.IsOnlyForRecovery) // as once the node has dropped the deleted record
		shares := draft.Shares{Items: share.Items, Revisions: map[string]uint64{test.node: share.Revision}}
		change, err := draft.Recover(c.plan(), shares, c.plan().Revision(), "recover", c.time())
		c.must(err)
		if change != nil {
			c.commit(change)
		}
		c.admin().expect(test.want, "GET /v1/channels/talk", "")
		c.admin().expect(200, "GET /v1/channels/news", "")
		if test.want == 404 {
			c.admin().expect(201, "PUT /v1/channels/talk", booking)
		}
	}
}

func TestAForksChangesToChannelsAreInTheHistory(t *testing.T) {
	c, items := lostChanges(t)
	found := c.time().Add(time.Minute)
	change, err := draft.Adopt(c.plan(), items, 0, true, Cluster, found)
	c.must(err)
	c.commit(change)
	lost := func(name string) string {
		events := c.plan().History(document.Channel, name, 0)
		i := slices.IndexFunc(events, func(e *state.Event) bool { return e.Action == "lose" })
		if i < 0 {
			t.Fatalf("the history does not say what channel %s has lost", name)
		}
		return string(events[i].Change)
	}
	if got, want := lost("news"), `{"end":`+c.in(2*time.Hour)+`}`; got != want {
		t.Errorf("news has lost %s, not %s", got, want)
	}
	again, err := draft.Adopt(c.plan(), items, 0, true, Cluster, found.Add(time.Minute))
	if again != nil || err != nil {
		t.Errorf("a second node of the fork makes %+v, %v", again, err)
	}
	c.admin().refused(422, "choose a new name", "PUT /v1/channels/talk", `{"ladder": "`+document.Text(c.plan().Channel("news").Keys.Keys()["ladder"])+`"}`)
	c.admin().expect(201, "PUT /v1/ladders/radio", `[{"name": "audio", "kind": "audio", "bitrate": "64k"}]`)
	c.admin().expect(201, "PUT /v1/channels/talk", lost("talk"))
}
