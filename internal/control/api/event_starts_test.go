package api

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/inputs"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
)

// withSuccessors replaces the stores of some sites in half an hour, by ones that have yet to run.
func (c *cluster) withSuccessors(sites string) {
	text := withGateways(planText(1, ""))
	for i, site := range strings.Split(sites, "") {
		at := c.in(time.Duration(30+i) * time.Minute)
		old := fmt.Sprintf("address: '%s0:1', data: d", site)
		text = strings.Replace(text, old, fmt.Sprintf("%s, until: %s}, {name: %s-next, address: '%[3]s-next:1', data: d, from: %[2]s", old, at, site), 1)
	}
	c.admin().expect(200, "POST /v1/apply", c.application(text, ""))
	c.members[0].AskEnds = func(_ context.Context, store string, _ []string) map[string]voterset.Ending {
		if strings.HasSuffix(store, "-next") {
			return nil
		}
		return map[string]voterset.Ending{}
	}
}

func TestAnEventStartsOnTheStoresThatRunThoughTheirSuccessorsHaveYetTo(t *testing.T) {
	for _, sites := range []string{"c", "bc", "abc"} {
		for _, bookedFirst := range []bool{true, false} {
			c := newCluster(t, withGateways(planText(1, "")))
			if !bookedFirst {
				c.withSuccessors(sites)
			}
			c.operator().expect(201, "PUT /v1/channels/final", byItself+"}")
			if bookedFirst {
				c.withSuccessors(sites)
			}
			c.wait(10 * time.Second)
			c.members[0].hears(allUp, 1)
			c.expectKeys("final", `{"start_with_push": null}`)
			if voters := c.plan().Channel("final").FirstVoters; voters != (config.VoterSet{"a-store-0", "b-store-0", "c-store-0"}) {
				t.Errorf("with successors at %s, it begins on %v", sites, voters)
			}
		}
	}
}

func TestAnEventStartsWhenItsPushCameHoweverLongOthersHoldThatUp(t *testing.T) {
	c := withFinal(t, byItself+"}")
	c.operator().expect(201, "PUT /v1/channels/early", byItself+"}")
	c.wait(10 * time.Second)
	m := c.members[0]
	m.hears(nil, 2)
	m.Inputs.Hear("a-encoder-0", inputs.Report{"early": {Up: true}, "final": {Up: true}}, c.time())
	came := c.in(0)
	c.beforeCommit = func() { // the batch is stale, and is tried again in halves
		c.operator().expect(200, "PATCH /v1/channels/early", `{"priority": 2}`)
		c.wait(8 * time.Second)
	}
	c.must(m.FollowInputs(t.Context()))
	c.expectKeys("final", `{"start": `+came+`, "start_with_push": null}`)
}

func TestForceLeavesAnEventThatHasStarted(t *testing.T) {
	text := withGateways(planText(1, "  - {name: final, ladder: hd, start: 2030-06-01T18:00:10Z, feed: {input: push}, start_with_push: true, end_after_silence: 1m}\n"))
	c := newCluster(t, text)
	c.wait(time.Minute)
	c.members[0].hears(allUp, 1)
	c.admin().expect(200, "POST /v1/apply", forced(c.application(text, "")))
	c.expectKeys("final", `{"start_with_push": null}`)
}
