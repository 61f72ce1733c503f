package api

import (
	"context"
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
		c.outlive("a-store-1", "b-store-1")
		c.members[0].AskStore = func(context.Context, string) map[string]draft.StoreSays {
			return map[string]draft.StoreSays{"match": {Voting: tookOver}}
		}
		c.operator().expect(200, "DELETE /v1/channels/match", "")
		c.operator().create("match", start)
		// The first two may only be cut off, and must then take it for another channel.
		if _, ch := c.planned("match"); (ch.Rebooked == 0) != tookOver {
			t.Errorf("others took over: %t; it is rebooked %d times", tookOver, ch.Rebooked)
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
		c.members[0].AskStore = func(context.Context, string) map[string]draft.StoreSays {
			return map[string]draft.StoreSays{"match": {Voting: true}}
		}
		c.operator().expect(200, "DELETE /v1/channels/match", "")
		c.operator().create("match", group+start)
		if got := c.plan().Channel("match").FirstVoters; got != (config.VoterSet{"a-store-0", "b-store-1", "c-store-1"}) {
			t.Errorf("its voters are %v", got)
		}
	}
}
