package origin_test

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

func TestADelayHoldsAtTheEndOfALateOrEarlySource(t *testing.T) {
	for _, ahead := range []time.Duration{-40 * time.Second, 40 * time.Second} {
		simulate(t, func(r *rig) {
			r.pass(max(-ahead, 0))
			r.edge += int64(max(ahead, 0) / (2 * time.Second))
			r.ch = r.ch.EndingAt(r.edge + 1)
			r.ch.Ahead = ahead
			r.addOutput(config.Output{Delay: time.Minute})
			r.get(uk(playlist)).endsAt(r.edge - 30)
			r.get(uk(r.segmentPath(r.edge - 20))).is(404)
			r.pass(10 * time.Second)
			r.get(uk(playlist)).endsAt(r.edge - 25)
		})
	}
}

func TestAnEndedChannelsMPDStaysDynamicAsLongWithALateOrEarlySource(t *testing.T) {
	lasted := map[time.Duration]time.Duration{}
	for _, ahead := range []time.Duration{0, -40 * time.Second, 40 * time.Second} {
		simulate(t, func(r *rig) {
			r.pass(max(-ahead, 0))
			r.edge += int64(max(ahead, 0) / (2 * time.Second))
			r.ch = r.ch.EndingAt(r.edge + 1)
			r.ch.Ahead = ahead
			r.addOutput(config.Output{Delay: time.Minute})
			for lasted[ahead] < time.Hour && strings.Contains(string(r.get(uk(mpd)).is(200).Body), `type="dynamic"`) {
				r.pass(2 * time.Second)
				lasted[ahead] += 2 * time.Second
			}
		})
		if lasted[ahead] != lasted[0] || lasted[0] <= time.Minute || lasted[0] == time.Hour {
			t.Errorf("by the source's lead, it was dynamic for %v", lasted)
		}
	}
}
