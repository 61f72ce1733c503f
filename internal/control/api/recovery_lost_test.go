package api

import (
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/protocol/voterset"
)

// beginGeneration is a recovery that has found nothing beyond the state.
func (c *cluster) beginGeneration() {
	change := new(state.Change)
	draft.NoteRecovery(c.plan(), change)
	revision := c.append(change.Encode())
	c.entries[revision-1].Generation = 2
	c.plan()
}

func TestAMatchThatARecoveryLostIsPutBackByBookingItAgain(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	booking := func(from time.Duration, more string) string {
		return `{"ladder": "hd", "start": ` + c.in(from) + `, "end": ` + c.in(from+time.Minute) + more + `}`
	}
	c.wait(time.Hour)
	c.beginGeneration()
	c.admin().refused(422, "ahead", "PUT /v1/channels/final", booking(-24*time.Hour, ""))
	c.operator().refused(403, "put back", "PUT /v1/channels/final", booking(-30*time.Minute, ""))
	c.admin().expect(201, "PUT /v1/channels/final", booking(-30*time.Minute, `, "segment": 1`)) // the wrong keys
	c.admin().expect(200, "DELETE /v1/channels/final", "")
	c.admin().expect(201, "PUT /v1/channels/final", booking(-30*time.Minute, ""))
	if stage := c.plan().Channel("final").Stage; stage != state.Archived {
		t.Errorf("it is %s", stage)
	}
}

func TestThePlanGetsAnEndThatARecoveryLost(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.beginGeneration()
	c.endsAre(voterset.Ending{Decided: c.slotIn(-time.Minute)}, "a-store-0", "b-store-0")
	c.must(c.members[0].NoteEarlyEnds(t.Context()))
	c.expectKeys("news", `{"end": `+c.in(-time.Minute)+`}`)
}
