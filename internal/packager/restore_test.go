package packager

import (
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

func TestAnEndedChannelWhoseLastWindowIsNowhereIsNotWaitedFor(t *testing.T) {
	r := newRig(nil)
	r.hear("a", r.body(&wire.LowWatermark{Bookmark: outcome.Bookmark{Below: 120}}))
	r.hear("b", r.body(&wire.LowWatermark{Bookmark: outcome.Bookmark{Below: 120}}))
	r.hear("a", r.body(&wire.End{Slot: 120, Stage: wire.EndDecided}))
	for _, cfg := range r.Unlisted() {
		r.Expire(cfg)
	}
	r.Flush(start)
	if status := r.Status(start).Channels[0]; !r.view.Expired || r.view.FreshUntil < start.Mono || !status.Ended || len(r.Unlisted()) > 0 {
		t.Fatalf("the view is %+v, and the status %+v", r.view, status)
	}
}
