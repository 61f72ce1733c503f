package api

import (
	"context"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/test/openbug"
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

func TestARecordedMatchIsArchivedThoughAllItsStoresAreGone(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	c.admin().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(time.Minute)+`}`)
	c.members[0].AskStore = func(context.Context, string) map[string]draft.StoreSays { return nil }
	archived := func() bool {
		c.wait(48 * time.Hour)
		c.recordedToNow()
		c.must(c.members[0].ArchiveEnded(t.Context()))
		return c.plan().Channel("news").Stage == state.Archived
	}
	if !archived() {
		openbug.Expect(t, "dead-stores-keep-a-match-unarchived", "after two days").Error("it is not archived after two days")
	}
	if c.storesKeep("news", nil); !archived() {
		t.Error("it is not archived once its stores are back")
	}
}
