package load

import (
	"sync"
	"time"

	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
)

// Tracker keeps a member's Survey in step with its plan. It is safe for concurrent use.
type Tracker struct {
	plan *state.State

	mu       sync.Mutex
	survey   Survey
	topology *state.Topology
	cursor   state.Cursor

	// Reports wait here, so that none is held up while a large plan is read.
	inboxMu sync.Mutex
	inbox   map[string]Report
}

// NewTracker returns a Tracker that has heard nobody.
func NewTracker(plan *state.State) *Tracker { return &Tracker{plan: plan, inbox: map[string]Report{}} }

// Hear takes a node's report.
func (t *Tracker) Hear(node string, r Report) {
	t.inboxMu.Lock()
	defer t.inboxMu.Unlock()
	t.inbox[node] = r
}

// Tick lets time pass. Call it several times in each ReportEvery.
func (t *Tracker) Tick(now time.Time) {
	t.Look(now, func(r *Room) { r.Tick(now) })
}

// Look calls a function with a Room that has all that the plan and the reports have. The function must not keep it, or wait.
func (t *Tracker) Look(now time.Time, look func(*Room)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.followPlan(now)
	t.inboxMu.Lock()
	for node, r := range t.inbox {
		t.survey.Hear(node, r)
	}
	clear(t.inbox)
	t.inboxMu.Unlock()
	look(t.survey.Room(now))
}

func (t *Tracker) followPlan(now time.Time) {
	changes := t.plan.ChannelsSince(t.cursor)
	if changes.Topology == nil {
		return
	}
	nodes, err := changes.Topology.Parsed()
	if err != nil {
		return // a later release wrote it, and no change can be drafted here either
	}
	t.cursor = changes.Cursor
	if changes.Topology != t.topology {
		t.topology = changes.Topology
		t.survey.SetNodes(namesOf(nodes.Nodes()))
	}
	if changes.Whole {
		t.survey.Calendar = Calendar{}
	}
	for _, record := range changes.Channels {
		t.survey.Book(record.Name, bookingsOf(nodes, record, now))
	}
}

func namesOf(c *config.Cluster) (names []string) {
	for _, node := range c.Nodes() {
		names = append(names, node.Name)
	}
	return names
}

func bookingsOf(nodes *config.Topology, record *state.Channel, now time.Time) []Booking {
	if record == nil || record.Stage != state.Active {
		return nil
	}
	ch, err := record.Read(nodes)
	if err != nil {
		return nil // a later release wrote it
	}
	return Bookings(nodes.With(ch), ch, now)
}
