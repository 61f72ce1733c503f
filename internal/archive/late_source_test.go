package archive

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
)

// Region a is two spans behind b. The hosts' clocks are well past both, and a late source is not.
func TestVerifyJudgesARegionsLagByTheChannelsOwnTime(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.gap = func(int, timeline.Slot) bool { return false }
		w.start(w.owner("a"), w.owner("b"))
		w.run(6 * spanTime)
		w.stop(w.owner("a"))
		w.run(2 * spanTime)
		w.inject(func(_, op, _ string) error { return map[string]error{"put": errInjected}[op] })
		w.run(4 * spanTime)
		for ahead, broken := range map[time.Duration]int{0: 1, -4*spanTime - spanTime/2: 0} {
			ch := *w.ch
			ch.Ahead = ahead
			if r := w.verifyAs(&ch, "a", false); r.Broken() != broken {
				t.Errorf("with the source %v ahead, verify says %+v", ahead, r)
			}
		}
	})
}
