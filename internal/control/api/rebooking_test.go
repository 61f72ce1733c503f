package api

import (
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/plan/config"
)

func TestACancelledMatchIsBookedAgainThoughItsFirstStoresHaveGone(t *testing.T) {
	for _, tookOver := range []bool{true, false} {
		c := newCluster(t, planText(2, ""))
		start := `, "group": "g1", "start": ` + c.in(time.Hour)
		c.operator().create("match", start)
		c.reassign(draft.Reassignment{Channel: "match", Store: "a-store-0"})
		c.wait(time.Minute)
		c.reassign(draft.Reassignment{Channel: "match", Site: 1, Store: "b-store-0"})
		c.cutOff(tookOver, "a-store-1", "b-store-1")
		c.operator().expect(200, "DELETE /v1/channels/match", "")
		if !tookOver { // the first two may only be cut off, and would air it
			c.operator().expect(409, "PUT /v1/channels/match", `{"ladder": "hd"`+start+`}`)
			continue
		}
		c.operator().create("match", start)
		if _, ch := c.planned("match"); ch.Rebooked != 0 {
			t.Errorf("it is rebooked %d times, though its voters are well", ch.Rebooked)
		}
		if got := c.plan().Channel("match").FirstVoters; got != (config.VoterSet{"a-store-0", "b-store-0", "c-store-1"}) {
			t.Errorf("its voters are %v", got)
		}
	}
}

func TestACancelledMatchGoesBackToItsLastVotersThoughItsFirstAreWellAgain(t *testing.T) {
	for _, group := range []string{`, "group": "g1"`, ""} {
		c := newCluster(t, planText(2, ""))
		start := `, "start": ` + c.in(time.Hour)
		c.operator().create("match", `, "group": "g1"`+start)
		c.reassign(draft.Reassignment{Channel: "match", Store: "a-store-0"})
		c.cutOff(true)
		c.operator().expect(200, "DELETE /v1/channels/match", "")
		c.operator().create("match", group+start)
		if got := c.plan().Channel("match").FirstVoters; got != (config.VoterSet{"a-store-0", "b-store-1", "c-store-1"}) {
			t.Errorf("its voters are %v", got)
		}
	}
}
