package api

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
)

const radio = `{"ladder": "radio"}`

// lostOnAir returns a cluster to which a fork has shown a lost channel, a minute after its start and nine before its end.
func lostOnAir(t *testing.T) (*cluster, *state.Channel) {
	c := newCluster(t, planText(1, ""))
	c.admin().expect(201, "PUT /v1/ladders/radio", `[{"name": "audio", "kind": "audio", "bitrate": "64k"}]`)
	kept, entries := c.snapshot(c.members[0]), len(c.entries)
	c.admin().expect(201, "PUT /v1/channels/talk", radio)
	c.admin().expect(200, "PATCH /v1/channels/talk", `{"end": `+c.in(10*time.Minute)+`, "holds": [{"from": `+c.in(0)+`}]}`)
	lost, fork := c.plan().Channel("talk"), c.plan().Changes("north-0", 0).Items
	c.entries = c.entries[:entries]
	c.must(c.members[0].state.Restore(bytes.NewReader(kept)))
	c.wait(time.Minute)
	for node := range 2 {
		change, err := draft.Adopt(c.plan(), fork, 0, true, Cluster, c.time())
		if err != nil || (change != nil) != (node == 0) {
			t.Fatalf("node %d's fork makes %+v, %v", node, change, err)
		}
		if change != nil {
			c.commit(change)
		}
	}
	c.admin().expect(404, "GET /v1/channels/talk", "")
	return c, lost
}

func TestALostChannelThatIsCreatedAgainIsTheOneThatItsStoresHave(t *testing.T) {
	for _, body := range []string{radio, `{}`, ""} {
		c, lost := lostOnAir(t)
		if body == "" {
			body = string(lost.Keys)
		}
		c.admin().refused(422, "a recovery of the control log lost channel talk", "PUT /v1/channels/talk", `{"start": `+c.in(time.Minute)+`}`)
		c.admin().refused(422, "its name is talk", "PUT /v1/channels/Talk", radio)
		c.operator().expect(403, "PUT /v1/channels/talk", `{"holds": []}`)
		c.operator().expect(201, "PUT /v1/channels/talk", body)
		c.operator().expect(200, "PUT /v1/channels/talk", body)
		back := c.plan().Channel("talk")
		if back.Keys != lost.Keys || back.Created != lost.Created || back.FirstVoters != lost.FirstVoters || back.Lost != nil {
			t.Errorf("%s makes %+v of %+v", body, back, lost)
		}
	}
}

// Were it archived at once, the stores would drop the only copies.
func TestALostChannelThatHasEndedIsRecordedBeforeItIsArchived(t *testing.T) {
	c, _ := lostOnAir(t)
	c.wait(48 * time.Hour)
	c.recordedToNow()
	c.admin().expect(201, "PUT /v1/channels/talk", radio)
	c.wait(48 * time.Hour)
	if slices.Contains(draft.Archivable(c.plan(), c.time()), "talk") {
		t.Error("it may be archived on the word of packagers that did not have it")
	}
	c.recordedToNow()
	if !slices.Contains(draft.Archivable(c.plan(), c.time()), "talk") {
		t.Error("it is never archived")
	}
}
