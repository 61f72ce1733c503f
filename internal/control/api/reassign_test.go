package api

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

func (c *cluster) reassign(r draft.Reassignment) {
	c.Helper()
	c.plan()
	_, err := c.members[0].Reassign(c.Context(), []draft.Reassignment{r})
	c.must(err)
}

// expectAtFirstSite checks what a node's share says of the channel's next slot.
func (c *cluster) expectAtFirstSite(node, store, encoder string) {
	c.Helper()
	plan := c.shareOf(node).Cluster(new(config.Cluster))
	ch := plan.Channel("news")
	if ch == nil {
		c.Fatalf("%s lacks the channel", node)
	}
	gotStore, gotEncoder := plan.Tenures(0, ch).At(ch.SlotFrom(c.time())).Store, plan.EncoderOf(0, ch)
	if gotStore != store || gotEncoder != encoder {
		c.Errorf("%s has %s and %s, want %s and %s", node, gotStore, gotEncoder, store, encoder)
	}
}

func TestAReassignmentReachesEveryNodeThatItConcernsAndOutlastsAFile(t *testing.T) {
	text := planText(3, "")
	c := newCluster(t, text)
	exported, err := draft.Export(c.plan().View(), false)
	c.must(err)
	c.reassign(draft.Reassignment{Channel: "news", Store: "a-store-1", Encoder: "a-encoder-2", Reason: "a-store-0 is dead"})
	again, err := draft.Export(c.plan().View(), false)
	c.must(err)
	if document.Of(again) != document.Of(exported) {
		t.Error("the export has changed")
	}
	last := c.plan().History(document.Channel, "news", c.plan().Revision()-1)
	if len(last) != 1 || last[0].Who != Cluster || !strings.Contains(string(last[0].Change), "a-store-0 is dead") {
		t.Errorf("the history has %s", document.Of(last))
	}
	c.admin().expect(200, "POST /v1/apply", c.application(strings.Replace(text, "ladder: hd,", "ladder: hd, order: [c, b, a],", 1), ""))
	c.must(c.members[0].state.Restore(bytes.NewReader(c.snapshot(c.members[1]))))
	for _, node := range []string{"a-store-0", "a-store-1", "b-store-0", "a-encoder-0", "a-encoder-2", "north-0", "source"} {
		c.expectAtFirstSite(node, "a-store-1", "a-encoder-2")
	}
	for node, linked := range map[string]string{"b-store-0": "a-store-1", "a-store-1": "c-store-0", "north-0": "a-store-1"} {
		share := c.shareOf(node).Cluster(new(config.Cluster)).ShareOf(node)
		if len(share.Channels) != 1 || !slices.ContainsFunc(share.Stores, func(s config.Store) bool { return s.Name == linked }) {
			t.Errorf("%s has %d channels and links to %v", node, len(share.Channels), share.Stores)
		}
	}
}

func TestAChannelLeavesTheShareOfAnAssignedStoreOnlyOnceItsSlotsAreFreed(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	c.reassign(draft.Reassignment{Channel: "news", Store: "a-store-1"})
	c.wait(time.Minute)
	c.reassign(draft.Reassignment{Channel: "news", Store: "a-store-0"})
	c.wait(time.Hour)
	c.must(c.members[0].TidyAssignments(t.Context()))
	c.expectAtFirstSite("a-store-1", "a-store-0", "a-encoder-0")
	c.recordedToNow()
	c.must(c.members[0].TidyAssignments(t.Context()))
	if left := c.plan().Channel("news").Assigned; len(left.Stores) > 0 || len(c.shareOf("a-store-1").Channels) > 0 {
		t.Errorf("it still has %+v", left)
	}
}

func TestAMoveEndsAnAssignmentForGood(t *testing.T) {
	c := newCluster(t, planText(3, ""))
	c.reassign(draft.Reassignment{Channel: "news", Store: "a-store-1"})
	c.admin().expect(200, "PATCH /v1/channels/news", `{"moves": [{"to": "g2", "from": `+c.in(time.Minute)+`}]}`)
	c.expectAtFirstSite("b-store-2", "a-store-1", "a-encoder-0")
	c.wait(time.Hour)
	c.recordedToNow()
	c.admin().expect(200, "PATCH /v1/channels/news", `{"moves": null, "group": "g2", "encoders": "default"}`)
	c.expectAtFirstSite("b-store-2", "a-store-2", "a-encoder-0")
}

func TestARefusedReassignmentHoldsUpNoOther(t *testing.T) {
	c := newCluster(t, planText(2, "  - {name: feed, ladder: hd, start: 2030-01-01T00:00:00Z, feed: {input: 'udp://:5000'}}\n"))
	good := draft.Reassignment{Channel: "news", Store: "a-store-1"}
	made, err := c.members[0].Reassign(t.Context(), []draft.Reassignment{
		{Channel: "news", Store: "b-store-1"}, good, {Channel: "gone", Store: "a-store-1"}, {Channel: "feed", Encoder: "a-encoder-1"},
	})
	if !slices.Equal(made, []draft.Reassignment{good}) || len(Refusals(err)) != 3 {
		t.Errorf("made %v, with %v", made, err)
	}
	c.expectAtFirstSite("a-store-1", "a-store-1", "a-encoder-0")
}

func TestAReplacedMemberStaysReplacedWhenTheOldFileIsEdited(t *testing.T) {
	text := strings.Replace(planText(2, ""), "name: a-store-0,", "name: a-store-0, member: true,", 1)
	c := newCluster(t, text)
	c.must(c.members[0].ReplaceMember(t.Context(), "a-store-1", "a-store-0 is dead"))
	c.admin().expect(200, "POST /v1/apply", c.application(strings.Replace(text, "'a0:1'", "'a0:7'", 1), ""))
	if member := c.plan().Members()[0]; member.Name != "a-store-1" {
		t.Errorf("the member is %v", member)
	}
}

func TestADeadStoreAndItsEncoderCanLeaveThePlanAfterMending(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	c.reassign(draft.Reassignment{Channel: "news", Store: "a-store-1", Encoder: "a-encoder-1"})
	c.admin().expect(200, "PATCH /v1/nodes", `{"a-store-0": {"until": `+c.in(time.Minute)+`},
		"a-store-9": {"role": "store", "site": "a", "address": "a9:1", "from": `+c.in(time.Minute)+`}}`)
	c.wait(time.Hour)
	c.recordedToNow()
	c.admin().expect(200, "PATCH /v1/nodes", `{"a-store-0": null, "a-encoder-0": null, "a-store-9": {"from": null}}`)
	c.expectAtFirstSite("b-store-0", "a-store-1", "a-encoder-1")
}

// It may hold the channel's backlog, and could not send that without the channel's record.
func TestAChannelStaysInTheShareOfAnEncoderThatHasHadIt(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	c.reassign(draft.Reassignment{Channel: "news", Encoder: "a-encoder-1"})
	c.reassign(draft.Reassignment{Channel: "news", Encoder: "a-encoder-0"})
	c.expectAtFirstSite("a-encoder-1", "a-store-0", "a-encoder-0")
	plan := c.shareOf("a-store-0").Cluster(new(config.Cluster))
	if _, isFormer := plan.Channel("news").FormerHolder("a-encoder-1"); !isFormer {
		t.Error("the store would not wait for that encoder")
	}
}
