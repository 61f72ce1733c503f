package raftlog

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/raftlog/membership"
	"lockstep/internal/media/timeline"
	"lockstep/internal/transport/mtls"
)

// WitnessPath is where a member's host calls ServeWitness.
const WitnessPath = "/control/witness"

// Claim is a witness's request. A witness is a node that is no member, and keeps on its own disk the newest position
// that any member has told it. It stands in for an absent member when another must show that its disk is not old.
type Claim struct {
	Kept chain.Position `json:"kept"` // on the witness's disk
	Told chain.Position `json:"told"` // by this member, last time; the answer waits for another
}

// Notice answers a Claim.
type Notice struct {
	Position chain.Position `json:"position"`
	Forked   bool           `json:"forked,omitempty"` // a quorum has gone on without what the witness kept
}

// witnesses is what they have claimed since the folder was opened.
type witnesses struct {
	changed signal
	mu      sync.Mutex
	heard   map[string]claimed
}

type claimed struct {
	chain.Position
	at time.Time
}

func (w *witnesses) forget() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.heard = map[string]claimed{}
}

func (w *witnesses) note(name string, p chain.Position) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.heard != nil {
		w.heard[name] = claimed{p, time.Now()}
		w.changed.notify()
	}
}

func (w *witnesses) byName(since time.Time) map[string]chain.Position {
	w.mu.Lock()
	defer w.mu.Unlock()
	claims := map[string]chain.Position{}
	for name, c := range w.heard {
		if c.at.After(since) {
			claims[name] = c.Position
		}
	}
	return claims
}

func (w *witnesses) claims(since time.Time) []chain.Position {
	return slices.Collect(maps.Values(w.byName(since)))
}

// ServeWitness answers the Claim of the node with that name.
func (m *Member) ServeWitness(w http.ResponseWriter, r *http.Request, name string) {
	var claim Claim
	if !Decode(w, r, maxReport, &claim) {
		return
	}
	if slices.Contains(m.Witnesses(), name) {
		m.witnesses.note(name, claim.Kept)
	}
	forked := m.Relate(r.Context(), claim.Kept) == chain.Forked
	ctx, cancel := context.WithTimeout(r.Context(), LongPoll)
	defer cancel()
	timeline.Sleep(ctx, commitEvery) // under load, so that each write of the witness's covers many entries
	m.replica.changed.until(ctx, func() bool { return forked || m.replica.position() != claim.Told })
	mtls.Reply(w, Notice{m.replica.position(), forked})
}

// Relate says how a position stands to the log. It says Forked only on a quorum's word, and Ahead where it cannot tell.
func (m *Member) Relate(ctx context.Context, p chain.Position) chain.Relation {
	var relation chain.Relation
	var now chain.Position
	look := func() bool {
		m.View(func(h *chain.History) { relation, now = h.Relate(p), h.Now })
		return relation != chain.Ahead
	}
	if !look() && m.Current() { // most likely it heard of a revision a moment before this member did
		soon, cancel := context.WithTimeout(ctx, electionTimeout)
		defer cancel()
		m.replica.changed.until(soon, look)
	}
	doubtful := func() bool {
		return relation == chain.Forked || relation == chain.Ahead && p.Generation == now.Generation
	}
	if !doubtful() {
		return relation
	}
	if !m.Current() || m.Barrier(ctx) != nil {
		return chain.Ahead
	}
	look()
	if doubtful() {
		return chain.Forked
	}
	return relation
}

// awaitWitnesses holds a confirmation back while a voter is absent. The change is then on just two disks, and if one
// member dies and the other comes back old, only witnesses can tell. It does not wait for witnesses that are gone.
func (m *Member) awaitWitnesses(ctx context.Context) {
	self, _ := m.report()
	answers := m.answersSince(time.Now().Add(-2 * askEvery))
	absent := slices.ContainsFunc(self.Servers, func(s membership.Server) bool {
		other := answers[s.ID.Store()]
		return s.Voter && s.ID != self.ID && (other.ID != s.ID || other.Leader == "")
	})
	if !absent {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, witnessWait)
	defer cancel()
	count := len(m.Witnesses())
	m.witnesses.changed.until(ctx, func() bool {
		claims := m.witnesses.claims(time.Now().Add(-2 * LongPoll))
		return 2*len(claims) <= count || membership.Witnessed(count, claims, self.Applied)
	})
}
