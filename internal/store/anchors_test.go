package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// test/anchorsim has the rest of what stores do about anchors.
func TestNoAnchorIsDecidedWhileAnOlderReleaseRuns(t *testing.T) {
	const offset = 90_000
	r := newTrio(t)
	r.ch.Feed = &config.Feed{Offsets: []config.FeedOffset{{Ticks: offset}}}
	r.outdate()
	encoders := []*anchor.Follower{anchor.NewFollower(1), anchor.NewFollower(2)}
	play := func(ahead time.Duration) []anchor.Anchor {
		for range 50 {
			r.run(StateEvery)
			stamp := timeline.PTSOf(r.now.Wall.Sub(r.ch.Epoch)+ahead) - offset
			for i, f := range encoders {
				h := r.hosts[i]
				h.outdated = false
				f.Picture(anchor.Primary, stamp, stamp, r.now.Mono)
				h.State(r.ch, ProgressReport{Feeds: f.Report(r.now.Mono)}, r.now)
				reply, _ := h.Reply(r.ch)
				f.Hear(reply.Anchors, r.now.Mono)
			}
		}
		return encoders[0].Anchors(anchor.Primary)
	}
	if got := play(0); len(got) != 1 || got[0].Offset != offset {
		t.Errorf("the plan's offset fits, and the encoder is given %v", got)
	}
	if got := play(time.Hour); got != nil {
		t.Errorf("with the gate shut, a jump gets %v", got)
	}
	r.hosts[0].OpenGate(outcome.Presented)
	r.hosts[2].outdated = false
	if got := play(time.Hour); len(got) != 1 {
		t.Errorf("with the gate open, it gets %v", got)
	}
}
