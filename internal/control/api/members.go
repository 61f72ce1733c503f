package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"lockstep/internal/control/state"
)

// handoverWithin is how long an apply waits for new members. Other calls keep to AnswerWithin.
const handoverWithin = 30 * time.Second

// Members is what the API needs so that no change of the log's members costs it its quorum.
type Members interface {
	// Reach returns why a store does not answer where a plan has it, or nil.
	Reach(ctx context.Context, store state.Member) error
	// AwaitHandover is raftlog.Member's.
	AwaitHandover(ctx context.Context, wanted []string) bool
}

// checkMembers refuses a change of the members, or of their addresses, after which most of them would be out of reach.
func (c *call) checkMembers(change *state.Change) error {
	next := change.Topology.Members()
	if c.Members == nil || next == nil || slices.Equal(next, c.state.Members()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, storesAnswerWithin)
	defer cancel()
	silent := make([]string, len(next))
	var asking sync.WaitGroup
	for i, member := range next {
		asking.Go(func() {
			if c.Members.Reach(ctx, member) != nil {
				silent[i] = member.Name + " at " + member.Address
			}
		})
	}
	asking.Wait()
	silent = slices.DeleteFunc(silent, func(name string) bool { return name == "" })
	if 2*len(silent) < len(next) {
		return nil
	}
	return failure{http.StatusUnprocessableEntity, fmt.Sprintf("the control log would lose its quorum, since these would be members and do not answer: %s; "+
		"start them first, or change one site at a time", strings.Join(silent, ", "))}
}

// awaitHandover returns nil once the stores that a call may have taken out of the plan can be stopped. A repeated call waits too.
func (c *call) awaitHandover() error {
	deadline := c.deadline
	switch {
	case c.Members == nil:
		return nil
	case c.route.path == "/v1/apply":
		deadline = time.Now().Add(handoverWithin)
	case !strings.HasPrefix(c.route.path, "/v1/nodes"):
		return nil
	}
	ctx, cancel := context.WithDeadline(c.ctx, deadline)
	defer cancel()
	var wanted []string
	for _, member := range c.state.Members() {
		wanted = append(wanted, member.Name)
	}
	if c.Members.AwaitHandover(ctx, wanted) {
		return nil
	}
	return failure{http.StatusServiceUnavailable, fmt.Sprintf("the plan has the change, but the control log has yet to pass to %v; "+
		"keep its earlier members running, and repeat the call until it succeeds", wanted)}
}
