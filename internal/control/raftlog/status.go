package raftlog

import (
	"fmt"
	"time"

	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/raftlog/membership"
)

// answer is another member's report, and when it came.
type answer struct {
	reply
	at time.Time
}

// report returns what the member says of itself. It is not known while a folder exists and is not open.
func (m *Member) report() (self membership.Report, known bool) {
	m.mu.Lock()
	f, c := m.folder, m.consensus
	self, known = membership.Report{Store: m.Store, NextID: m.nextID}, m.empty || f != nil
	m.mu.Unlock()
	if f == nil {
		return self, known
	}
	self.ID, self.Generation, self.Applied, self.Servers = f.ID, f.Generation, m.replica.position(), serversOf(f.servers)
	self.Term, self.Last = f.db.state()
	self.Restored = f.restored.Load()
	if c == nil {
		return self, known
	}
	self.Admitted, self.Floor, self.Leader, self.Servers = true, c.floor, c.leader(), serversOf(c.servers())
	self.Quick = m.quickStores()
	if self.Leads() && m.replica.applied().Term == self.Term { // until then its state may name the members of long ago
		self.Wanted = m.Members()
		if len(self.Wanted) == 0 {
			self.Wanted = storesOf(self.Servers)
		}
	}
	return self, known
}

func (m *Member) answersSince(since time.Time) map[string]membership.Report {
	m.mu.Lock()
	defer m.mu.Unlock()
	reports := map[string]membership.Report{}
	for store, a := range m.answers {
		if a.at.After(since) {
			reports[store] = a.Report
		}
	}
	return reports
}

// obsolete returns an error if somebody has lately shown that this member's generation is not the cluster's. Whatever
// it confirmed would be a fork.
func (m *Member) obsolete() error {
	own := m.replica.position().Generation
	for _, other := range m.answersSince(time.Now().Add(-askTimeout)) {
		if own.Number > 0 && other.Generation.Supersedes(own) {
			return fmt.Errorf("%s is in generation %d of the control log", other.Store, other.Generation.Number)
		}
	}
	for node, claim := range m.witnesses.byName(time.Now().Add(-2 * LongPoll)) {
		if own.Number > 0 && claim.Generation != own && !own.Supersedes(claim.Generation) {
			return fmt.Errorf("%s has followed another control log (generation %d, %s); `recover` rebuilds from it", node, claim.Generation.Number, claim.Generation.ID)
		}
	}
	return nil
}

// Status is what an operator needs to know of a member.
type Status struct {
	membership.Report
	Trouble string `json:"trouble,omitempty"`
	Forks   []Fork `json:"forks,omitempty"`
	// Closed says that it may have a folder, which it has yet to open or has closed after an error.
	Closed bool `json:"closed,omitempty"`
	// Behind says that it has a leader, but cannot yet stand in for another member.
	Behind bool `json:"behind,omitempty"`
	// StandIn is the store that answers in its place, while its disk is slow.
	StandIn string `json:"stand_in,omitempty"`
}

// Status describes the member. Its ID is empty, with no trouble, at a store that is not a member.
func (m *Member) Status() Status {
	self, known := m.report()
	status := Status{Report: self, Closed: !known, Behind: self.Leader != "" && m.behind(), StandIn: m.StandIn()}
	m.View(func(*chain.History) { status.Forks = m.replica.Forks })
	trouble := m.obsolete()
	m.update(func() {
		if m.trouble != nil {
			trouble = m.trouble
		}
	})
	floor := self.Floor.Raise(self.Generation, m.witnesses.claims(time.Time{}))
	switch {
	case trouble != nil:
		status.Trouble = trouble.Error()
	case self.Admitted && self.Leader == "" && self.Last.Compare(floor.Last) < 0:
		status.Trouble = "no leader, and this member lacks changes that others have seen; if no member has them, use `recover`"
	case self.Admitted && self.Leader == "":
		status.Trouble = NoLeader
	}
	return status
}

// NoLeader is the Trouble of a member that is sound, and waits for the others.
const NoLeader = "no leader"

// Current reports whether the member is in touch with a leader, has applied an entry of that leader's, and keeps up. Its state is
// then at most a moment old. Only Barrier promises more.
func (m *Member) Current() bool {
	c := m.running()
	return c != nil && c.leader() != "" && m.replica.applied().Term == c.CurrentTerm() && !m.behind() && m.obsolete() == nil
}

func (m *Member) behind() bool {
	var f *folder
	var lag membership.Lag
	m.update(func() { f, lag = m.folder, m.lag })
	if f == nil {
		return false
	}
	_, last := f.db.state()
	return lag.Behind(last.Index, time.Now().Add(-behindAfter))
}

// View calls read while no entry is applied, so that the history and the state machine agree. read must be quick, and
// must not call the Member.
func (m *Member) View(read func(*chain.History)) {
	m.replica.mu.RLock()
	defer m.replica.mu.RUnlock()
	read(&m.replica.History)
}

// Changed returns a channel that is closed when the member's position next changes.
func (m *Member) Changed() <-chan struct{} { return m.replica.changed.next() }
