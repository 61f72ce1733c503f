package store

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

func TestABlackoutInAMatchsLastSegmentIsReported(t *testing.T) {
	r := afterOneSlot(t)
	r.replan(func(c *config.Cluster) {
		c.Edition++
		r.ch.End, r.ch.Blackouts = 106, []config.Blackout{{From: 105, To: config.Forever}}
	})
	r.play(101, 106)
	r.run(10 * time.Second)
	for _, h := range r.hosts {
		if all := h.BlackoutReports(); len(all) != 1 || all[0].Starts[0].First != 105 {
			t.Errorf("%s reports %+v", h.name, all)
		}
	}
}

func TestAChannelsTimeIsItsSourcesButNeverBeforeWhatIsDecided(t *testing.T) {
	r := afterOneSlot(t)
	h := r.hosts[0]
	for offset, want := range map[time.Duration]time.Duration{40 * time.Second: 40 * time.Second, -40 * time.Second: r.ch.Start(101).Sub(r.now.Wall)} {
		h.channels[r.ch.ID()].Source.Offset = offset
		if got := h.SourceTimes(r.now)[r.ch.Name]; got != want {
			t.Errorf("with its source %s ahead, the channel is %s ahead", offset, got)
		}
	}
}
