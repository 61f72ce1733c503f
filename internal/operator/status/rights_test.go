package status

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

func TestAWrongWrappingKeyShowsWithNoProtectedChannelOnAir(t *testing.T) {
	c := cluster()
	got := healthy(c)
	for _, a := range got.stores {
		a.said.WrappingID = 1
	}
	got.packagers["north-1"].said.WrappingID, got.packagers["south-1"].said.WrappingID = 2, 1
	r := sumUp(c, got, now)
	if !strings.Contains(r.Regions[0].Nodes[0].Reason, "wrapping key") || r.Regions[1].State != OK {
		t.Errorf("the regions are %+v", r.Regions)
	}
}

func TestALateBlackoutIsAnAlarmThatGivesItsTrueStart(t *testing.T) {
	for ago, state := range map[time.Duration]State{time.Minute: Degraded, 20 * time.Minute: OK} {
		c := cluster()
		ch := c.Channels[0]
		first := ch.SlotAt(now.Add(-ago))
		ch.Blackouts = []config.Blackout{{From: first - 20, To: config.Forever}}
		ch.BlackoutStarts = []config.BlackoutStart{{Blackout: ch.Blackouts[0], First: first}}
		got := sumUp(c, healthy(c), now).Channels[0]
		if got.State != state || state != OK && !strings.Contains(got.Reason, ch.Start(first).UTC().Format(time.RFC3339)) {
			t.Errorf("%s after its start, the channel is %+v", ago, got.Health)
		}
	}
}
