package archive

import (
	"strings"
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

func TestSalvageWaitsUntilEveryPackagerCanSayWhatItHolds(t *testing.T) {
	inWorld(t, func(w *world) {
		w.onlyRegions(1)
		w.keep, w.cluster.Gate = true, config.GateAt(outcome.Presented)
		w.endAfter(6)
		w.lose(w.span(2))
		w.start("a1")
		w.run(9 * spanTime)
		if losses, err := w.salvage("a"); err == nil || !strings.Contains(err.Error(), "upgrade") {
			t.Errorf("it gave up %v, with %v", losses, err)
		}
	})
}
