package api

import (
	"testing"
	"time"

	"lockstep/test/openbug"
)

const schoolsFeed = `{"input": "push", "key": "streamkey-0123456789abcdef"}`

// withEndIn returns a cluster whose push ends in so long, and a function that has the leader find it so far ahead of the clocks.
func withEndIn(t *testing.T, left time.Duration) (*cluster, func(ahead time.Duration)) {
	c := withFinal(t, `{"ladder": "hd", "feed": `+schoolsFeed+`}`)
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

func TestAChannelIsNotExtendedIntoTheNextBookingOfItsStreamKey(t *testing.T) {
	for name, next := range map[string]struct {
		feed         string
		starts, left time.Duration
	}{
		"back to back":    {schoolsFeed, 60, 60},
		"within the lead": {schoolsFeed, 70, 60},
		"beyond it":       {schoolsFeed, 90, 80},
		"another key":     {`{"input": "push"}`, 60, 80},
	} {
		t.Run(name, func(t *testing.T) {
			c, find := withEndIn(t, time.Minute)
			c.operator().expect(201, "PUT /v1/channels/next", `{"ladder": "hd", "feed": `+next.feed+`, "start": `+c.in(next.starts*time.Second)+`}`)
			find(20 * time.Second)
			c.expectEndIn(next.left * time.Second)
		})
	}
}

func TestAChannelThatHasWonItsLeadBackEndsAsBooked(t *testing.T) {
	c, find := withEndIn(t, time.Minute)
	booked := c.members[0].state.Channel("final").End
	find(20 * time.Second)
	find(0)
	c.members[0].catchUp()
	if over := c.members[0].state.Channel("final").End.Sub(booked); over > 20*time.Second {
		t.Errorf("it is extended by %v, which is more than its lead was", over)
	} else if over > 0 {
		openbug.Expect(t, "extension-outlasts-its-lead", "past its booked end").Errorf("it airs %v past its booked end", over)
	}
}
