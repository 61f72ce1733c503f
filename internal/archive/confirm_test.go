package archive

import (
	"testing"

	"lockstep/internal/archive/audit"
	"lockstep/internal/cluster/config"
)

func TestConfirmingOneChannelsRetentionEndsNoOthersNotice(t *testing.T) {
	inWorld(t, func(w *world) {
		confirm := func(ch *config.Channel) {
			_, err := audit.ConfirmRetention(w.t.Context(), w.cluster, *w.region("a"), w, ch)
			w.must(err)
			w.run(4 * spanTime)
		}
		w.region("a").Archive.Retention = 100 * spanTime
		w.ch.Holds = []config.Hold{w.holdOver(w.spanAt(2), w.spanAt(4))}
		w.start("a1", "b1")
		w.run(30 * spanTime)
		w.region("a").Archive.Retention = testRetention
		w.restartWith(func(ch *config.Channel) { ch.Holds = nil })
		w.run(2 * spanTime)

		other := *w.ch
		other.Name = "other"
		confirm(&other)
		w.expectKept("a", w.ch.First, w.spanAt(28), true)
		confirm(w.ch)
		w.expectKept("a", w.ch.First, w.spanAt(10), false)
	})
}
