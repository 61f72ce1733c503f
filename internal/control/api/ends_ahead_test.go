package api

import (
	"testing"
	"time"
)

// withEndIn returns a cluster whose push ends in so long, and a function that has the leader find it so far ahead of the clocks.
func withEndIn(t *testing.T, left time.Duration) (*cluster, func(ahead time.Duration)) {
	c := withFinal(t, `{"ladder": "hd", "feed": {"input": "push"}}`)
	c.operator().expect(200, "PATCH /v1/channels/final", `{"end": `+c.in(left)+`}`)
	leader := c.members[0]
	return c, func(ahead time.Duration) {
		leader.catchUp()
		c.must(leader.NoteSourceTimes(t.Context(), SourceTimes{"final": ahead}, SourceTimes{"final": ahead}))
		for range 2 {
			c.must(leader.FollowLeads(t.Context()))
		}
	}
}

func (c *cluster) expectEndIn(left time.Duration) {
	c.Helper()
	c.expectKeys("final", `{"end": `+c.in(left)+`}`)
}

func TestAChannelThatIsAheadRunsUntilTheClocksReachItsEnd(t *testing.T) {
	c, find := withEndIn(t, 10*time.Minute)
	find(20 * time.Second)
	c.expectEndIn(10 * time.Minute)

	c.wait(9 * time.Minute)
	for _, step := range []struct{ ahead, left time.Duration }{{2, 60}, {6, 66}, {4, 66}, {19, 80}} {
		find(step.ahead * time.Second)
		c.expectEndIn(step.left * time.Second)
	}

	c.operator().expect(200, "PATCH /v1/channels/final", `{"end": `+c.in(40*time.Second)+`}`)
	find(19 * time.Second)
	c.expectEndIn(60 * time.Second)
}

func TestAnEndAtOnceIsNotPutOff(t *testing.T) {
	c, find := withEndIn(t, time.Hour)
	find(20 * time.Second)
	c.operator().expect(200, "POST /v1/channels/final/end", "")
	c.expectEndIn(26 * time.Second)
	find(20 * time.Second)
	c.expectEndIn(26 * time.Second)
}
