package api

import (
	"testing"
	"time"

	"lockstep/internal/control/state"
	"lockstep/test/openbug"
)

func TestAMemberWhoseClockIsWrongDatesACallByTheChannelsTime(t *testing.T) {
	const fast = 20 * time.Second
	c := newCluster(t, planText(1, ""))
	m := c.members[0]
	m.Server = New(state.New(), m, func() time.Time { return c.time().Add(fast) })
	c.operator().expect(201, "POST /v1/channels/news/cues", `{"duration": "30s"}`)
	switch late := c.plan().Channel("news").Cues[0].Start.Sub(c.time().Add(DefaultCueNotice)); {
	case late < 0 || late > fast:
		t.Errorf("the break is off by %v, which the clock does not explain", late)
	case late > 0:
		openbug.Expect(t, "wrong-clock-misdates-calls", "too late").Errorf("the break starts %v too late", late)
	}
}
