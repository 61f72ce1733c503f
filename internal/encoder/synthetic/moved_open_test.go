package synthetic_test

import (
	"testing"

	"lockstep/internal/encoder/synthetic"
	"lockstep/internal/ingest"
	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

func TestAChannelThatMovesToAnotherEncoderKeepsItsBacklog(t *testing.T) {
	const taken, made = 2, 6 // slots
	w := newWorld(t, start, nil)
	w.run(taken*segment + segment/2)
	w.refuse = func(*synthetic.Upload) (int, bool) { return synthetic.NoAnswer, true }
	w.run(made*segment + segment/2)
	w.change(func(c *config.Cluster) {
		c.Sites[0].Encoders = []config.Encoder{{Name: "e"}, {Name: "next"}}
		c.Channels[0].Assigned.Encoders[0] = "next"
	})
	w.refuse = nil
	w.run(2 * made * segment)
	lost := made * len(w.ch.Tracks)
	for _, r := range w.requests {
		if !r.Init && r.status != synthetic.NoAnswer && r.verdict == ingest.Complete {
			lost--
		}
	}
	if lost > (made-taken)*len(w.ch.Tracks) {
		t.Errorf("%d segments are missing, which is more than the store refused", lost)
	} else if lost > 0 {
		openbug.Expect(t, "moved-channel-loses-its-backlog", "are lost").Errorf("%d segments are lost", lost)
	}
}
