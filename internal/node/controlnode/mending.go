package controlnode

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"lockstep/internal/base/flight"
	"lockstep/internal/control/api"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/load"
	"lockstep/internal/control/mend"
	"lockstep/internal/control/raftlog"
)

// Mending is a member's account of it. Only the leader mends.
type Mending struct {
	Made      int64           `json:"made,omitempty"` // reassignments, since the store started
	Shortages []mend.Shortage `json:"shortages,omitempty"`
	// Slow has the share of the time for which each slow node is stalled.
	Slow map[string]float64 `json:"slow,omitempty"`
}

// mending is a member's part in package mend. It has a goroutine of its own, since other chores may wait for a dead store.
type mending struct {
	mender    mend.Mender // only within loads.Look
	reported  string      // the last failure, so that it is logged once
	made      atomic.Int64
	shortages atomic.Pointer[[]mend.Shortage]
	slow      atomic.Pointer[map[string]float64]
	heldUp    chan struct{} // a report has named a store that makes slots late
	receipts  atomic.Pointer[map[string]load.Receipt]
}

func (m *mending) receipt(node string) load.Receipt {
	if receipts := m.receipts.Load(); receipts != nil {
		return (*receipts)[node]
	}
	return load.Receipt{}
}

func (m *mending) status() Mending {
	s := Mending{Made: m.made.Load()}
	shortages := m.shortages.Load()
	if shortages != nil {
		s.Shortages = *shortages
	}
	slow := m.slow.Load()
	if slow != nil {
		s.Slow = *slow
	}
	return s
}

func (m *member) mendOnce(ctx context.Context) {
	err := flight.Contain(func() error { return m.mend(ctx) })
	if err != nil && !errors.Is(err, raftlog.ErrNoQuorum) && ctx.Err() == nil && err.Error() != m.mending.reported {
		m.mending.reported = err.Error()
		m.Log.Warn("a failed node could not be wholly replaced; that will be tried again", "cause", err)
	}
}

func (m *member) mend(ctx context.Context) error {
	leads := m.Current() && m.Status().Leads()
	var due []draft.Reassignment
	var shortages []mend.Shortage
	var nextMember, why string
	m.loads.Look(m.Now(), func(room *load.Room) {
		if room.Nodes == nil {
			return
		}
		m.mending.mender.Observe(room)
		m.mending.receipts.Store(new(m.mending.mender.Receipts()))
		if leads {
			due, shortages = m.mending.mender.Decide(room)
			nextMember, why = m.mending.mender.NextMember(room.Nodes)
		}
	})
	m.mending.shortages.Store(&shortages)
	switch {
	case len(due) > 0:
		return m.reassign(ctx, due)
	case nextMember != "":
		return m.api.ReplaceMember(ctx, nextMember, why)
	case leads:
		return m.api.RecordReleases(ctx)
	}
	return nil
}

// keepRelieving answers each report of late slots as it comes. It waits for no store and no other chore.
func (m *member) keepRelieving(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.mending.heldUp:
		}
		err := flight.Contain(func() error { return m.leaveLate(ctx) })
		if err != nil && !errors.Is(err, raftlog.ErrNoQuorum) && ctx.Err() == nil {
			m.Log.Warn("a store that makes slots late could not be wholly relieved; that will be tried again", "cause", err)
		}
	}
}

func (m *member) leaveLate(ctx context.Context) error {
	if !m.Current() || !m.Status().Leads() {
		return nil
	}
	var due []draft.Reassignment
	m.loads.Look(m.Now(), func(room *load.Room) {
		if room.Nodes != nil {
			m.mending.mender.Observe(room)
			due = m.mending.mender.DecideLate(room)
		}
	})
	if len(due) == 0 {
		return nil
	}
	return m.reassign(ctx, due)
}

// leaveSlow takes channels off slow stores and encoders. It runs beside other mending, since it waits for the stores' word.
func (m *member) leaveSlow(ctx context.Context) {
	leads := m.Current() && m.Status().Leads()
	var slow map[string]float64
	err := flight.Contain(func() error {
		var due []draft.Reassignment
		m.loads.Look(m.Now(), func(room *load.Room) {
			if leads && room.Nodes != nil {
				due, slow = m.mending.mender.DecideSlow(room), m.mending.mender.SlowNodes(room)
			}
		})
		m.mending.slow.Store(&slow)
		if len(due) == 0 {
			return nil
		}
		safe, unsafe := m.api.Vet(ctx, due, mend.IsSafe)
		m.loads.Look(m.Now(), func(*load.Room) {
			for _, move := range unsafe {
				m.mending.mender.NoteUnsafe(move)
			}
		})
		return m.reassign(ctx, safe)
	})
	if err != nil && !errors.Is(err, raftlog.ErrNoQuorum) && ctx.Err() == nil {
		m.Log.Warn("a slow node could not be wholly relieved; that will be tried again", "cause", err)
	}
}

// mendEndedEvery is longer than other mending takes, since each round asks the stores.
const mendEndedEvery = 5 * time.Second

// mendEnded gives the channels that have ended on a dead or drained store another.
func (m *member) mendEnded(ctx context.Context) {
	if !m.Current() || !m.Status().Leads() {
		return
	}
	err := flight.Contain(func() error {
		var due []draft.Reassignment
		running := map[string]bool{}
		m.loads.Look(m.Now(), func(room *load.Room) {
			if room.Nodes == nil {
				return
			}
			due = m.mending.mender.DecideEnded(room)
			for _, store := range room.Nodes.Stores() {
				running[store.Name] = room.Health(store.Name).Silent < load.SilentAfter
			}
		})
		made, err := m.api.ReassignEnded(ctx, due, func(store string) bool { return running[store] })
		m.mending.made.Add(int64(len(made)))
		return err
	})
	if err != nil && !errors.Is(err, raftlog.ErrNoQuorum) && ctx.Err() == nil {
		m.Log.Warn("an ended channel could not be given another store; that will be tried again", "cause", err)
	}
}

func (m *member) reassign(ctx context.Context, due []draft.Reassignment) error {
	made, err := m.api.Reassign(ctx, due)
	m.mending.made.Add(int64(len(made)))
	m.loads.Look(m.Now(), func(*load.Room) {
		for _, refused := range api.Refusals(err) {
			m.mending.mender.NoteRefusal(refused.Reassignment, refused)
		}
	})
	counts := map[string]int{}
	for _, r := range made {
		counts[r.Reason]++
	}
	for reason, count := range counts {
		m.Log.Info("channels have been reassigned", "channels", count, "because", reason)
	}
	return err
}
