package api

import (
	"context"
	"slices"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

// cutOff has some stores neither report nor answer, while the others say the same of the match.
func (c *cluster) cutOff(others draft.StoreSays, stores ...string) {
	c.outlive(stores...)
	c.members[0].AskStore = func(_ context.Context, store string) map[string]draft.StoreSays {
		if slices.Contains(stores, store) {
			return nil
		}
		return map[string]draft.StoreSays{"match": others}
	}
}

func TestAMatchDoesNotLeaveTwoStoresThatMayAirIt(t *testing.T) {
	const mayAir = "[a-store-1 b-store-1], which do not answer"
	c := newCluster(t, planText(2, ""))
	start, later := `"start": `+c.in(time.Hour), `"start": `+c.in(time.Hour+time.Minute)
	c.operator().create("match", `, "group": "g1", `+start)
	c.cutOff(draft.StoreSays{}, "a-store-1", "b-store-1")

	c.operator().refused(409, mayAir, "PATCH /v1/channels/match", `{`+later+`}`)
	c.operator().refused(409, mayAir, "PATCH /v1/channels/match", `{"segment": 4}`)
	c.operator().expect(200, "DELETE /v1/channels/match", "")
	for _, keys := range []string{`"group": "g1", ` + start, `"group": "g1", ` + later, `"group": "default", ` + later} {
		c.operator().refused(409, mayAir, "PUT /v1/channels/match", `{"ladder": "hd", `+keys+`}`)
	}
	c.operator().create("other", `, "group": "g1", `+start)

	c.cutOff(draft.StoreSays{}, "a-store-1")
	c.operator().create("match", `, "group": "g1", `+start)
	if got := c.plan().Channel("match").FirstVoters; got != (config.VoterSet{"a-store-0", "b-store-1", "c-store-1"}) {
		t.Errorf("its first voters are %v", got)
	}
}

func TestAMatchLeavesTwoStoresThatAnOperatorCallsDead(t *testing.T) {
	for _, released := range [][]string{{"a-store-1"}, {"a-store-1", "b-store-1"}} {
		c := newCluster(t, planText(2, ""))
		keys := `, "group": "g1", "start": ` + c.in(time.Hour)
		c.operator().create("match", keys)
		c.cutOff(draft.StoreSays{}, "a-store-1", "b-store-1")
		c.operator().expect(200, "DELETE /v1/channels/match", "")
		for _, store := range released {
			c.admin().expect(200, "POST /v1/nodes/"+store+"/release", "")
		}
		c.operator().create("match", keys)
		if _, ch := c.planned("match"); ch.Rebooked != 1 || ch.Creation.Voters != (config.VoterSet{"a-store-0", "b-store-0", "c-store-1"}) {
			t.Errorf("it is rebooked %d times, on %v", ch.Rebooked, ch.Creation.Voters)
		}
	}
}

func TestStoresThatHaveTakenABookingOverSpeakForItsFirst(t *testing.T) {
	for _, tookOver := range []bool{true, false} {
		c := newCluster(t, planText(2, ""))
		c.operator().create("match", `, "group": "g1", "start": `+c.in(time.Hour))
		c.reassign(draft.Reassignment{Channel: "match", Store: "a-store-0"})
		c.wait(time.Minute)
		c.reassign(draft.Reassignment{Channel: "match", Site: 1, Store: "b-store-0"})
		c.cutOff(draft.StoreSays{Voting: tookOver}, "a-store-1", "b-store-1")
		c.operator().expect(map[bool]int{true: 200, false: 409}[tookOver], "PATCH /v1/channels/match", `{"start": `+c.in(2*time.Hour)+`}`)
	}
}

// The stores answer, and are cut off before they hear of the change.
func TestAMatchGoesToOtherStoresOnlyOnceItsOwnHaveGivenItUp(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	c.operator().create("match", `, "group": "g1", "start": `+c.in(time.Hour))
	c.cutOff(draft.StoreSays{Voting: true})
	c.operator().expect(200, "DELETE /v1/channels/match", "")
	again := c.operator().call("PUT /v1/channels/match", `{"ladder": "hd", "group": "default", "start": `+c.in(time.Hour+time.Minute)+`}`)
	marked := openbug.Expect(t, "cut-as-a-booking-changes-stores", "got 201")
	if again.Code != 409 {
		marked.Errorf("it got %d while its earlier stores still vote on it", again.Code)
	}
}
