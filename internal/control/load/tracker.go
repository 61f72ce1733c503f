package load

import (
	"maps"
	"slices"
	"sync"
	"time"

	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// Tracker keeps a member's Survey in step with its plan. It is safe for concurrent use.
type Tracker struct {
	plan *state.State

	mu          sync.Mutex
	survey      Survey
	nodes       *config.Topology
	tracks      map[document.Document][]config.Track // by ladders. Most channels have the same, and share them
	handedOver  map[string]uint64                    // see HandedOverAt
	cursor      state.Cursor
	prolongedAt time.Time

	// Reports wait here, so that none is held up while a large plan is read.
	inboxMu sync.Mutex
	inbox   map[string]Report
}

// NewTracker returns a Tracker that has heard nobody.
func NewTracker(plan *state.State) *Tracker {
	return &Tracker{plan: plan, tracks: map[document.Document][]config.Track{}, inbox: map[string]Report{}}
}

// Hear takes a node's report.
func (t *Tracker) Hear(node string, r Report) {
	t.inboxMu.Lock()
	defer t.inboxMu.Unlock()
	t.inbox[node] = r
}

// Tick lets time pass. Call it several times in each ReportEvery.
func (t *Tracker) Tick(now time.Time) {
	t.Look(now, func(r *Room) {
		if r.Tick(now); now.Sub(t.prolongedAt).Abs() >= time.Hour {
			t.prolongedAt = now
			r.prolong(now)
		}
	})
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
	room := t.survey.Room(now)
	room.lock = &t.mu
	look(room)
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
	t.cursor, t.nodes = changes.Cursor, nodes
	if changes.Whole {
		t.survey.SetPlan(nodes.Nodes())
		clear(t.tracks)
		t.handedOver = map[string]uint64{}
	}
	for _, record := range changes.Channels {
		was := t.survey.Active[record.Name]
		t.read(record, now)
		is := t.survey.Active[record.Name]
		if is != nil && (was != nil || changes.Whole) {
			t.noteOwners(was, is, changes.Topology.EditionAt(record.Revision))
		}
	}
}

// noteOwners takes a nil was for a channel whose earlier owners are not known.
func (t *Tracker) noteOwners(was, is *config.Channel, edition uint64) {
	c := t.survey.Nodes
	for _, region := range c.Regions {
		owners := c.Owners(region.Name, is)
		if was == nil || owners != c.Owners(region.Name, was) {
			t.handedOver[owners[0]] = max(t.handedOver[owners[0]], edition)
		}
	}
}

// HandedOverAt returns, for each packager, the edition of the plan that last made it the first owner of another's channel.
func (t *Tracker) HandedOverAt() map[string]uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return maps.Clone(t.handedOver)
}

// read books a channel as its record has it.
func (t *Tracker) read(record *state.Channel, now time.Time) {
	t.survey.Drop(record.Name)
	if record.Stage != state.Active {
		return
	}
	ch, err := record.Read(t.nodes)
	if err != nil {
		return // a later release wrote it
	}
	if slices.Equal(ch.Tracks, t.tracks[record.Ladders]) {
		ch.Tracks = t.tracks[record.Ladders]
	}
	t.tracks[record.Ladders] = ch.Tracks
	t.survey.Put(ch, now)
}

// Reserve is Room.Reserve for a change that is on its way to the log. release goes back to what the plan then has.
func (t *Tracker) Reserve(now time.Time, claims []Claim) (release func(), err error) {
	if len(claims) == 0 {
		return func() {}, nil
	}
	t.Look(now, func(r *Room) { err = r.Reserve(claims) })
	var channels []string
	for _, claim := range claims {
		channels = append(channels, claim.Channel)
	}
	return func() { t.Release(now, channels...) }, err
}

// Release goes back to what the plan has of some channels.
func (t *Tracker) Release(now time.Time, channels ...string) {
	if len(channels) == 0 {
		return
	}
	t.Look(now, func(*Room) {
		for _, name := range channels {
			planned := t.survey.Active[name]
			t.survey.Drop(name)
			if planned != nil {
				t.survey.Put(planned, now)
			}
		}
	})
}
