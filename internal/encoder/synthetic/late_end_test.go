package synthetic_test

import (
	"testing"
	"time"

	"lockstep/internal/ingest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

func TestAnEndThatIsHeardLateLeavesNoSegmentUnfinished(t *testing.T) {
	const parts = 4
	w := newWorld(t, start, func(c *config.Cluster) {
		c.Sites[0].Encoders[0].Habits.Whole = true // each part has a request of its own
		var err error
		if c.Channels[0], err = c.Channels[0].InParts(timeline.Ratio{Num: 1, Den: 2}); err != nil {
			t.Fatal(err)
		}
	})
	w.run(2*segment + 1200*time.Millisecond)
	ended := *w.cluster
	ended.Channels = []*config.Channel{w.ch.EndingAt(w.ch.First + parts)}
	for range 2 { // another change of plan changes nothing
		w.source.Reconfigure(&ended, w.instant().Wall)
		w.encoder.Reconfigure(&ended)
		w.run(w.now + 400*time.Millisecond)
	}
	w.run(5 * segment)
	for i := range int64(4 * parts) {
		taken := w.taken(0, i)
		if isMade := len(taken) == 1 && taken[0].verdict == ingest.Complete; isMade != (i < 3*parts) {
			t.Errorf("part %d is made: %t", i, isMade)
		}
	}
}
