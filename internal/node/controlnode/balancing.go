package controlnode

import (
	"context"
	"errors"
	"sync/atomic"

	"lockstep/internal/base/flight"
	"lockstep/internal/control/load"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/rebalance"
)

// balancing is a member's part in package rebalance.
type balancing struct {
	balancer rebalance.Balancer
	reported string // the last failure, so that it is logged once
	stuck    atomic.Pointer[map[string]string]
}

func (b *balancing) status() map[string]string {
	stuck := b.stuck.Load()
	if stuck == nil {
		return nil
	}
	return *stuck
}

func (m *member) balanceOnce(ctx context.Context) {
	err := flight.Contain(func() error { return m.balance(ctx) })
	if err != nil && !errors.Is(err, raftlog.ErrNoQuorum) && ctx.Err() == nil && err.Error() != m.balancing.reported {
		m.balancing.reported = err.Error()
		m.Log.Warn("some channels could not be moved; that will be tried again", "cause", err)
	}
}

func (m *member) balance(ctx context.Context) (err error) {
	balancer, leads := &m.balancing.balancer, m.Current() && m.Status().Leads()
	var moves rebalance.Moves
	var stuck map[string]string
	m.loads.Look(m.Now(), func(room *load.Room) {
		if room.Nodes == nil {
			return
		}
		balancer.Observe(room, m.mending.mender.Trusted, m.mending.mender.Quick)
		if leads {
			moves, stuck = balancer.Decide(room), balancer.Stuck()
		}
	})
	m.balancing.stuck.Store(&stuck)
	if len(moves.Reassignments) > 0 {
		safe, unsafe := m.api.Vet(ctx, moves.Reassignments, rebalance.IsSafe)
		for _, move := range unsafe {
			balancer.LeaveAlone(move.Channel, m.Now())
		}
		_, err = m.api.Reassign(ctx, safe)
	}
	if len(moves.Handovers) > 0 {
		err = errors.Join(err, m.api.HandOver(ctx, moves.Handovers))
	}
	return err
}

// owing returns, for the catalog's tally, the edition of the plan that each packager's progress must be under, and the silent
// packagers that own nothing. Only the leader calls it.
func (m *member) owing() (editions map[string]uint64, excused map[string]bool) {
	excused = map[string]bool{}
	m.loads.Look(m.Now(), func(room *load.Room) {
		for _, p := range m.node.known().Packagers() {
			if room.Health(p.Name).Silent >= load.SilentAfter && room.IsEmpty(p.Name) {
				excused[p.Name] = true
			}
		}
	})
	return m.loads.HandedOverAt(), excused
}
