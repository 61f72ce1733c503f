package api

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/control/raftlog"
)

// cutOff is a member that waits for a quorum for as long as it is let.
type cutOff struct{ *member }

func (cutOff) Barrier(ctx context.Context) error {
	<-ctx.Done()
	return raftlog.ErrNoQuorum
}

func (m cutOff) Propose(ctx context.Context, _ raftlog.Proposal) (raftlog.Result, error) {
	return raftlog.Result{}, m.Barrier(ctx)
}

func TestCallsThatWaitForTheirTurnGet503InTimeWithNoQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, planText(1, ""))
		c.members[0].log = cutOff{c.members[0]}
		var calls sync.WaitGroup
		for range 3 {
			for request, body := range map[string]string{"PATCH /v1/channels": `{"news": {"priority": 1}}`, "GET /v1/export": ""} {
				calls.Go(func() {
					sent := time.Now()
					a := c.operator().call(request, body)
					if a.Code != http.StatusServiceUnavailable || time.Since(sent) > AnswerWithin {
						t.Errorf("%s got %d after %v: %s", request, a.Code, time.Since(sent), a.Body)
					}
				})
			}
			time.Sleep(time.Second)
		}
		calls.Wait()
	})
}
