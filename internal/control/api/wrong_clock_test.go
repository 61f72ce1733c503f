package api

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

func TestAMemberWhoseClockIsWrongDatesACallByTheChannelsTime(t *testing.T) {
	for _, wrong := range []time.Duration{20 * time.Second, -20 * time.Second} {
		withSources(t, func(c *cluster, ahead time.Duration) {
			clock := NewClock(func() time.Time { return c.time().Add(wrong) }, func() time.Duration { return 0 })
			clock.Hear("b", Reading{Time: c.time(), OfMember: true})
			clock.Hear("c", Reading{Time: c.time(), OfMember: true})
			c.members[0].now = clock.Now
			c.operator().expect(201, "POST /v1/channels/news/cues", `{"duration": "30s"}`)
			c.operator().expect(200, "POST"+newsBlackouts, `{}`)
			ch, now := c.shareOf("a-store-0").Cluster(&config.Cluster{}).Channel("news"), c.time().Add(ahead)
			if cue, blackout := ch.Cues[0].Start.Sub(now.Add(DefaultCueNotice)), ch.Start(ch.Blackouts[0].From).Sub(now); cue != 0 || blackout != 0 {
				c.Errorf("with a clock that is off by %v, the break is off by %v and the blackout by %v", wrong, cue, blackout)
			}
		})
	}
}

func TestNoOneClockOrSlowAnswerMovesAMembersTime(t *testing.T) {
	const s = time.Second
	for name, test := range map[string]struct {
		own                time.Duration // set after the readings
		members, witnesses []time.Duration
		took, age, want    time.Duration
	}{
		"its own is stepped":         {own: 20 * s, members: []time.Duration{0, 0}, age: s},
		"another's is wrong":         {members: []time.Duration{20 * s, 0}},
		"the only other's is wrong":  {members: []time.Duration{-20 * s}},
		"every witness's is wrong":   {members: []time.Duration{0, 0}, witnesses: []time.Duration{9 * s, 9 * s, 9 * s, 9 * s}},
		"a witness breaks the tie":   {own: -20 * s, members: []time.Duration{0}, witnesses: []time.Duration{0}},
		"the answers were slow":      {members: []time.Duration{0, 0}, took: 8 * s},
		"it has heard nobody lately": {own: 20 * s, members: []time.Duration{0, 0}, age: time.Minute, want: 20 * s},
	} {
		start, elapsed := time.Unix(2e9, 0), test.took+test.age
		clock := NewClock(func() time.Time { return start.Add(elapsed + test.own) }, func() time.Duration { return elapsed })
		for i, off := range append(test.members, test.witnesses...) {
			clock.Hear(fmt.Sprint(i), Reading{Time: start.Add(off), Answered: test.took, OfMember: i < len(test.members)})
		}
		if got := clock.Now().Sub(start.Add(elapsed)); got != test.want {
			t.Errorf("%s: it is off by %v", name, got)
		}
	}
}
