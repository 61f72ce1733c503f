package api

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/load"
	"lockstep/internal/control/state"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

func (c *cluster) formerOf(channel string) (nodes []string) {
	for _, f := range c.plan().Channel(channel).Assigned.Former {
		nodes = append(nodes, f.Node)
	}
	return nodes
}

func (c *cluster) expectFormer(want ...string) {
	c.Helper()
	if got := c.formerOf("news"); !slices.Equal(got, want) {
		c.Fatalf("the former holders are %v, want %v", got, want)
	}
}

func (c *cluster) channelsShownOn(node string) int {
	var answer Load
	c.must(json.Unmarshal(c.reader().expect(200, "GET /v1/load", "").Body.Bytes(), &answer))
	return answer.Nodes[slices.IndexFunc(answer.Nodes, func(n NodeLoad) bool { return n.Name == node })].Channels
}

// say has a node report a release, and the leader record it.
func (c *cluster) say(node string, r config.Release) {
	c.report(node, load.Report{Cores: 4, Releases: []config.Release{r}})
	c.must(c.members[0].RecordReleases(c.Context()))
}

func TestAnEncodersDrainEndsWhenItSaysThatItHoldsNothingMore(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	move := func(to string) config.Release {
		c.reassign(draft.Reassignment{Channel: "news", Encoder: to})
		return c.plan().Channel("news").Assigned.Former[0].Release("news")
	}
	earlier := move("a-encoder-1")
	move("a-encoder-0")
	c.expectFormer("a-encoder-1")
	word := move("a-encoder-1")
	c.say("a-encoder-0", earlier)
	c.say("b-encoder-0", word)
	c.say("a-encoder-1", config.Release{Channel: "news", Node: word.Node, Since: word.Since, From: word.From + 100})
	if f := c.plan().Channel("news").Assigned.Former; len(f) != 1 || f[0].To != word.From+100 || c.channelsShownOn("a-encoder-0") != 1 {
		t.Fatalf("the plan has %v, and the encoder shows %d channels", f, c.channelsShownOn("a-encoder-0"))
	}
	c.say("a-encoder-0", word)
	if c.expectFormer(); c.channelsShownOn("a-encoder-0") != 0 {
		t.Error("it still shows a channel")
	}
}

func TestAnOperatorSpeaksForADeadFormerHolder(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	c.reassign(draft.Reassignment{Channel: "news", Store: "a-store-1", Encoder: "a-encoder-1"})
	c.wait(time.Minute)
	c.expectFormer("a-store-0", "a-encoder-0")
	c.operator().expect(403, "POST /v1/nodes/a-store-0/release", "")
	c.admin().refused(404, "no node", "POST /v1/nodes/nobody/release", "")
	for range 2 {
		c.admin().expect(200, "POST /v1/nodes/a-store-0/release", "")
		c.expectFormer("a-encoder-0")
	}
	c.admin().expect(200, "DELETE /v1/nodes/a-encoder-0", "")
	c.expectFormer()
}

func TestAPlannedMoveHasFormerHoldersUnlessItIsCalledOff(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	c.admin().expect(200, "PATCH /v1/channels/news", `{"moves": [{"to": "g1", "from": `+c.in(time.Hour)+`}]}`)
	c.admin().expect(200, "POST /v1/nodes/a-store-0/release", "") // it has yet to lose the channel
	c.expectFormer("a-store-0", "b-store-0", "c-store-0")
	c.admin().expect(200, "PATCH /v1/channels/news", `{"moves": null}`)
	c.expectFormer()
}

func TestTidyingBringsNoFormerHolderBack(t *testing.T) {
	c := newCluster(t, planText(3, ""))
	for _, to := range []string{"a-store-1", "a-store-2"} {
		c.reassign(draft.Reassignment{Channel: "news", Store: to})
		c.wait(time.Minute)
	}
	c.admin().expect(200, "POST /v1/nodes/a-store-0/release", "")
	c.expectFormer("a-store-1")
	c.wait(time.Hour)
	c.recordedToNow()
	c.must(c.members[0].TidyAssignments(t.Context()))
	if c.expectFormer(); len(c.plan().Channel("news").Assigned.Stores) != 1 {
		t.Error("nothing was tidied")
	}
}

func TestNoFormerHolderIsRecordedUntilTheGateOpens(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	c.commit(&state.Change{Topology: &state.Topology{Document: c.plan().Topology().Document, Version: outcome.Recorded - 1}})
	c.reassign(draft.Reassignment{Channel: "news", Store: "a-store-1", Encoder: "a-encoder-1"})
	c.expectFormer()
}
