package api

import (
	"context"
	"testing"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/protocol/holdings"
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

func TestAMatchWhoseNewStartARecoveryLostIsPutBackByMakingTheChangeAgain(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.book("final", `"end": `+c.in(2*time.Hour))
	recorded := true
	putOff, kept := `{"start": `+c.in(90*time.Minute)+`}`, span.Range[int64](1, 2)
	c.members[0].AskStore = func(context.Context, string) map[string]draft.StoreSays {
		return map[string]draft.StoreSays{"final": {Holdings: &holdings.Statement{Kept: kept, Recorded: recorded}}}
	}
	c.wait(3 * time.Hour)
	c.admin().refused(422, "it has started", "PATCH /v1/channels/final", putOff)
	c.beginGeneration()
	c.admin().refused(422, "may have media", "PATCH /v1/channels/final", putOff)
	kept = nil
	c.admin().refused(422, "the archives have", "PATCH /v1/channels/final", putOff)
	recorded = false
	c.operator().refused(403, "put back", "PATCH /v1/channels/final", putOff)
	keys := c.admin().expect(200, "PATCH /v1/channels/final", putOff).Body.String()
	c.admin().expect(200, "DELETE /v1/channels/final", "")
	c.admin().expect(201, "PUT /v1/channels/final", keys)
	if stage := c.plan().Channel("final").Stage; stage != state.Archived {
		t.Errorf("it is %s", stage)
	}
}

func TestAnEditOfALadderPutsNoMatchBack(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.admin().expect(201, "PUT /v1/ladders/cup", `[{"name": "audio", "kind": "audio", "bitrate": "32k"}]`)
	c.admin().expect(201, "PUT /v1/channels/final", `{"ladder": "cup", "start": `+c.in(time.Hour)+`, "end": `+c.in(2*time.Hour)+`}`)
	c.wait(3 * time.Hour)
	c.beginGeneration()
	c.admin().refused(422, "it has started", "PUT /v1/ladders/cup", `[{"name": "other", "kind": "audio", "bitrate": "32k"}]`)
}
