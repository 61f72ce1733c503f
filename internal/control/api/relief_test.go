package api

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
	"lockstep/internal/protocol/voterset"
)

// slowingDisk turns slow under its member's first proposal. The second member finishes that, so the first's state lacks it until a barrier.
type slowingDisk struct {
	Relief
	*member
	standIn string
	relieve context.CancelFunc
}

func (c *cluster) slowDown() {
	c.plan()
	d := &slowingDisk{member: c.members[0]}
	d.log, d.Server.Relief = d, d
}

func (d *slowingDisk) StandIn() string { return d.standIn }

func (d *slowingDisk) UntilRelieved(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	d.relieve = cancel
	return ctx, cancel
}

func (d *slowingDisk) Propose(ctx context.Context, _ raftlog.Proposal) (raftlog.Result, error) {
	d.standIn = "b-store-0"
	d.relieve()
	return raftlog.Result{}, ctx.Err()
}

func (d *slowingDisk) ProposeAt(ctx context.Context, _ string, p raftlog.Proposal) (raftlog.Result, error) {
	return d.members[1].Propose(ctx, p)
}

func TestAnExtensionThatAStandInCommitsStillWaitsForTheStores(t *testing.T) {
	forEachWayToExtend(t, func(c *cluster, extend func(user, int)) {
		c.endsAre(voterset.Ending{NotBefore: c.slotIn(time.Minute)}, "a-store-0", "b-store-0", "c-store-0")
		c.slowDown()
		extend(c.admin(), 503)
	})
}

// stuckMembers is a log that never passes to any others.
type stuckMembers []string

func (stuckMembers) Reach(context.Context, state.Member) error { return nil }

func (m stuckMembers) AwaitHandover(_ context.Context, wanted []string) bool {
	return slices.Equal(wanted, m)
}

func TestAChangeOfMembersThatAStandInCommitsStillWaitsForTheHandover(t *testing.T) {
	c := newCluster(t, planText(2, ""))
	c.members[0].Members = stuckMembers{"a-store-0", "b-store-0", "c-store-0"}
	c.slowDown()
	moved := strings.Replace(planText(2, ""), "name: a-store-1,", "name: a-store-1, member: true,", 1)
	c.admin().expect(503, "POST /v1/apply", c.application(moved, ""))
	if members := c.plan().Members(); members[0].Name != "a-store-1" {
		t.Errorf("the members are %v", members)
	}
}
