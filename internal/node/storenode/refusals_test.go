package storenode

import (
	"net/http"
	"slices"
	"testing"

	"lockstep/internal/protocol/wire"
	"lockstep/test/sample"
)

func TestARequestForAnInitSegmentLeavesTheStatusOnceItIsAnswered(t *testing.T) {
	c := startCluster(t)
	s, wide := c.sites[0], *c.track()
	wide.Width *= 2
	for _, step := range []struct {
		what, run        string
		body             []byte
		status, standing int
	}{
		{"media with no init segment", "first", c.segment().Bytes(), http.StatusPreconditionFailed, 1},
		{"another run's init segment", "second", sample.Init(c.track()), http.StatusOK, 1},
		{"a third run's, which does not fit", "third", sample.Init(&wide), http.StatusPreconditionFailed, 2},
		{"the one that was asked for", "first", sample.Init(c.track()), http.StatusOK, 1},
	} {
		s.expect(step.status, "", s.sendWith(s.encoder, wire.RunHeader, step.run, s.ingestPath(), step.body))
		standing := slices.DeleteFunc(s.status().Refusals, func(r Refusal) bool { return r.Cause != "init" })
		if len(standing) != step.standing {
			t.Errorf("after %s, the status has %+v", step.what, standing)
		}
	}
}
