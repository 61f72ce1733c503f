package synthetic_test

import (
	"testing"

	"lockstep/internal/encoder/synthetic"
	"lockstep/internal/ingest"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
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
	if lost > 0 {
		t.Errorf("%d segments are lost", lost)
	}
	kept := w.stated[0]
	w.encoder.Replied(w.requests[0].Store, []wire.Reply{{Channel: kept.Channel, Safe: kept.Kept}})
	if w.run(4 * made * segment); len(w.stated) > 0 {
		t.Errorf("with nothing left, it reports %+v", w.stated)
	}
}
