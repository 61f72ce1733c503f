package raftlog

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"lockstep/internal/control/raftlog/membership"
	"lockstep/internal/media/timeline"
	"lockstep/internal/transport/mtls"
)

// A change waits for the leader's disk, and for that of the member which proposes it, but needs neither if two others are quick.
// So a member with a slow disk goes on voting, and leaves all else to a stand-in. journal/slow-control-disk.md has the reasons.

// probeKey is written only to time the disk.
var probeKey = []byte("Probe")

// StandIn implements Relief.
func (m *Member) StandIn() string {
	if !m.pace.isSlow() {
		return ""
	}
	self, _ := m.report()
	able := membership.StandIns(self, m.answersSince(time.Now().Add(-askTimeout)))
	if len(able) == 0 {
		return ""
	}
	return able[0]
}

// UntilRelieved implements Relief.
func (m *Member) UntilRelieved(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		m.pace.changed.until(ctx, func() bool { return m.StandIn() != "" })
	}()
	return ctx, cancel
}

// ProposeAt implements Relief.
func (m *Member) ProposeAt(ctx context.Context, store string, p Proposal) (result Result, _ error) {
	err := CallJSON(ctx, m.client, store, proposePath, p, &result)
	if mtls.StatusOf(err) == http.StatusUnprocessableEntity {
		return Result{}, ErrFailed
	}
	if err != nil {
		return Result{}, fmt.Errorf("%w (%s has a slow disk, and asked %s)", ErrNoQuorum, m.Store, store)
	}
	return result, nil
}

func (m *Member) serveProposal(w http.ResponseWriter, r *http.Request) {
	var p Proposal
	if !Decode(w, r, 2*maxCommand, &p) {
		return
	}
	switch result, err := m.Propose(r.Context(), p); {
	case errors.Is(err, ErrFailed):
		http.Error(w, err.Error(), http.StatusUnprocessableEntity)
	case err != nil:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	default:
		mtls.Reply(w, result)
	}
}

// quickStores returns this store and those that it hears, if their disks are quick.
func (m *Member) quickStores() (stores []string) {
	if !m.pace.isSlow() {
		stores = append(stores, m.Store)
	}
	for store, other := range m.answersSince(time.Now().Add(-askTimeout)) {
		if !other.IsSlow() {
			stores = append(stores, store)
		}
	}
	slices.Sort(stores)
	return stores
}

// serveProbe answers with the member's report, once a write has shown how its disk is now.
func (m *Member) serveProbe(w http.ResponseWriter, _ *http.Request) {
	var f *folder
	m.update(func() { f = m.folder })
	if f == nil || f.db.setValue(probeKey, nil) != nil {
		http.Error(w, "this store cannot write to its control log", http.StatusServiceUnavailable)
		return
	}
	self, _ := m.report()
	mtls.Reply(w, self)
}

// standBack does the chores of a member that has a stand-in, unless they are under way.
func (s *session) standBack() {
	c := s.running()
	if c == nil || s.StandIn() == "" || !s.standingBack.CompareAndSwap(false, true) {
		return
	}
	s.tasks.Go(func() {
		defer s.standingBack.Store(false)
		if c.State() == raft.Leader {
			s.yieldLead(c)
		}
		_ = s.folder.db.setValue(probeKey, nil) // an idle log would never show that the disk has recovered; Raft meets any failure too
		timeline.Sleep(s.ctx, probeEvery)
	})
}

// yieldLead has a stand-in call an election. Raft's own way to do that waits for its main loop, and so for the slow disk.
// A leader writes first, so it is the first to see that all disks are slow. It therefore has the others try theirs.
func (s *session) yieldLead(c *consensus) {
	ctx, cancel := context.WithTimeout(s.ctx, askTimeout)
	defer cancel()
	var all sync.WaitGroup
	var mu sync.Mutex
	probed := map[string]membership.Report{}
	for _, store := range storesOf(serversOf(c.servers())) {
		if store == s.Store {
			continue
		}
		all.Go(func() {
			var other membership.Report
			if CallJSON(ctx, s.client, store, probePath, nil, &other) == nil {
				mu.Lock()
				defer mu.Unlock()
				probed[store] = other
			}
		})
	}
	all.Wait()
	self, _ := s.report()
	if able := membership.StandIns(self, probed); len(able) > 0 && probed[able[0]].Leader == self.ID {
		s.Log.Warn("giving up the lead of the control log, since this disk is slow", "to", able[0])
		c.askToStand(probed[able[0]].ID)
	}
}
