// Package raftlog keeps one ordered log of changes on a member at each site, and feeds it to a state machine.
//
// Consensus is hashicorp/raft's. This package adds what that library leaves to its host: a transport, forwarding to
// the leader, proposals that are safe to repeat, and safety when disks are damaged, emptied or restored.
package raftlog

import (
	"context"
	"errors"
	"io"
	"time"
)

// MaxProposal is the size of the largest change. An import of a whole plan is one change.
const MaxProposal = 64 << 20

// Entry is one committed change.
type Entry struct {
	// Revision counts entries from 1. It goes on counting across a recovery. The machine may not see every one.
	Revision uint64
	// Generation is 1 in a new cluster, and rises with each recovery.
	Generation uint64
	// Time is the leader's when it took the change. It never goes back from one entry to the next.
	Time time.Time
	Data []byte
}

// StateMachine is what the log feeds. The log makes one call at a time, but the machine's own readers run beside those.
type StateMachine interface {
	// Apply makes a change, or refuses it. It must be a pure function of the state and the entry, and must keep nothing
	// of a change that it refuses. Its result goes back to the proposer, and is kept for repeats, so it should be small.
	Apply(Entry) (result []byte)
	// Snapshot captures the state. It holds up Apply, so it must be quick. The function that it returns writes that
	// state out later, beside further calls of Apply.
	Snapshot() (write func(io.Writer) error)
	// Restore replaces the whole state by what a Snapshot wrote.
	Restore(io.Reader) error
}

// Proposal is a change that is not yet committed.
type Proposal struct {
	// ID makes it safe to repeat: of the proposals with one ID, only the first is applied, and the others get its
	// Result. It has at most 128 bytes. If it is empty, the log draws one for its own retries.
	ID   string
	Data []byte
}

// Result is what became of a proposal. Whether the change was made or refused is for the state machine to say, in Data.
type Result struct {
	Revision uint64 `json:"revision"`
	Data     []byte `json:"data"`
}

// ErrNoQuorum says that no majority of the members answered in time. After Propose it means that the outcome is
// unknown: the change may yet be applied, and it is safe to repeat with the same ID.
var ErrNoQuorum = errors.New("no quorum of control members answered")

// Log is what a state machine's users need of any member. Both calls return within 5 s.
type Log interface {
	// Propose commits a change, and returns once this member's own state machine has applied it.
	Propose(context.Context, Proposal) (Result, error)
	// Barrier returns once this member's state machine has every change that was confirmed before the call. A read of
	// the machine that follows it is linearizable.
	Barrier(context.Context) error
}

// Relief is what they need to be as quick at a member whose disk is slow.
type Relief interface {
	// StandIn returns the store to ask instead, or "" if this member's disk is quick or no majority's is.
	StandIn() string
	// UntilRelieved returns a context that also ends once there is a stand-in.
	UntilRelieved(context.Context) (context.Context, context.CancelFunc)
	// ProposeAt is Propose at another member. This one's state machine may not have the change yet.
	ProposeAt(ctx context.Context, store string, p Proposal) (Result, error)
}
