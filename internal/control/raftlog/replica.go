package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lockstep/internal/base/flight"
	"lockstep/internal/control/raftlog/chain"
)

const (
	// A proposal is safe to repeat until this many others, or results of this size, have followed it.
	maxReceipts     = 1 << 15
	maxReceiptBytes = 32 << 20
	maxForks        = 32
)

// Fork is the alarm for a node or member that turned up with revisions which the log does not have.
type Fork struct {
	Node string    `json:"node"`
	Time time.Time `json:"time"`
}

// receipt is what became of a proposal.
type receipt struct {
	ID     string `json:"id"`
	Result Result `json:"result"`
	Failed bool   `json:"failed,omitempty"`
}

// ledger is the log's own part of the replicated state. As with a chain.History, a copy of it is a snapshot.
type ledger struct {
	History  chain.History `json:"history"`
	Applied  chain.LogID   `json:"applied"` // unlike the history's entry, it counts barriers and repeats
	Time     time.Time     `json:"time"`
	Receipts []receipt     `json:"receipts,omitempty"` // oldest first
	Forks    []Fork        `json:"forks,omitempty"`
}

// replica is a member's copy of the replicated state. It outlives restarts of Raft, so that it never goes back.
type replica struct {
	machine StateMachine
	blank   []byte // its snapshot before any entry
	changed signal // of the position

	mu sync.RWMutex
	ledger
	receipts     map[string]receipt
	receiptBytes int
	unsaved      int // bytes of entries, for takeUnsaved
	trail        trail
	poisoned     map[generationEntry]bool // entries at which the machine panicked

	waiters map[string][]chan receipt
	waitMu  sync.Mutex
}

type generationEntry struct {
	chain.Generation
	chain.LogID
}

// newReplica takes a machine that has had no entry.
func newReplica(machine StateMachine) (*replica, error) {
	var blank bytes.Buffer
	err := machine.Snapshot()(&blank)
	return &replica{machine: machine, blank: blank.Bytes(), poisoned: map[generationEntry]bool{}, waiters: map[string][]chan receipt{}}, err
}

func (r *replica) position() chain.Position {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.History.Now
}

func (r *replica) applied() chain.LogID {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.Applied
}

// reset has the replica claim nothing until it is restored.
func (r *replica) reset() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.setLedger(ledger{})
}

func (r *replica) setLedger(l ledger) {
	r.ledger, r.receipts, r.receiptBytes = l, make(map[string]receipt, len(l.Receipts)), 0
	for _, kept := range l.Receipts {
		r.receipts[kept.ID] = kept
		r.receiptBytes += len(kept.Result.Data)
	}
	r.changed.notify()
}

// errPoisoned says that the machine panicked, and may be half changed. The replica must be restored, and will then pass
// over that entry. Every member meets the same bug at the same entry; one that does not is found by its hash.
var errPoisoned = errors.New("the state machine panicked at an entry, which will be skipped")

// apply takes a committed entry. It ignores one that the replica already has.
func (r *replica) apply(id chain.LogID, encoded []byte) error {
	c, err := decodeCommand(encoded)
	if err != nil {
		return fmt.Errorf("entry %d: %w", id.Index, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if id.Index <= r.Applied.Index {
		return nil
	}
	r.Applied, r.unsaved = id, r.unsaved+len(encoded)
	r.trail.add(len(encoded))
	outcome, repeated := r.receipts[c.id]
	if !repeated && c.kind != barrierCommand {
		outcome, err = r.change(id, c, encoded)
	}
	if err != nil {
		r.poisoned[generationEntry{r.History.Now.Generation, id}] = true
		r.setLedger(ledger{})
		return errPoisoned
	}
	r.answer(c.id, outcome)
	return nil
}

func (r *replica) change(id chain.LogID, c command, encoded []byte) (receipt, error) {
	outcome := receipt{ID: c.id, Failed: r.poisoned[generationEntry{r.History.Now.Generation, id}]}
	if outcome.Failed {
		encoded = nil
	}
	r.History.Append(id, encoded)
	outcome.Result.Revision = r.History.Now.Revision
	if c.time.After(r.Time) {
		r.Time = c.time
	}
	switch c.kind {
	case forkCommand:
		others := slices.DeleteFunc(slices.Clone(r.Forks), func(f Fork) bool { return f.Node == c.node })
		r.Forks = append(others[max(0, len(others)-maxForks+1):], Fork{c.node, r.Time})
	case clearCommand:
		r.Forks = nil
	}
	if !outcome.Failed && (c.kind == changeCommand || len(c.data) > 0) {
		err := flight.Contain(func() error {
			outcome.Result.Data = r.machine.Apply(Entry{outcome.Result.Revision, r.History.Now.Generation.Number, r.Time, c.data})
			return nil
		})
		if err != nil {
			return receipt{}, err
		}
	}
	r.keep(outcome)
	r.changed.notify()
	return outcome, nil
}

func (r *replica) keep(outcome receipt) {
	r.Receipts, r.receipts[outcome.ID] = append(r.Receipts, outcome), outcome
	r.receiptBytes += len(outcome.Result.Data)
	for len(r.Receipts) > maxReceipts || r.receiptBytes > maxReceiptBytes {
		delete(r.receipts, r.Receipts[0].ID)
		r.receiptBytes -= len(r.Receipts[0].Result.Data)
		r.Receipts = r.Receipts[1:]
	}
}

// reconfigured takes a committed change of the members. Witnesses must hear of it, as they do of a revision.
func (r *replica) reconfigured(id chain.LogID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if id.Index > r.Applied.Index {
		r.Applied, r.History.Now.Entry = id, id
		r.changed.notify()
	}
}

// expect returns where the outcome of the next entry with an id will arrive, and how to stop expecting it.
func (r *replica) expect(id string) (outcome <-chan receipt, stop func()) {
	ch := make(chan receipt, 1)
	r.waitMu.Lock()
	defer r.waitMu.Unlock()
	r.waiters[id] = append(r.waiters[id], ch)
	return ch, func() {
		r.waitMu.Lock()
		defer r.waitMu.Unlock()
		r.waiters[id] = slices.DeleteFunc(r.waiters[id], func(other chan receipt) bool { return other == ch })
		if len(r.waiters[id]) == 0 {
			delete(r.waiters, id)
		}
	}
}

func (r *replica) answer(id string, outcome receipt) {
	r.waitMu.Lock()
	defer r.waitMu.Unlock()
	for _, ch := range r.waiters[id] {
		ch <- outcome
	}
	delete(r.waiters, id)
}

// takeUnsaved reports, once, that entries of more than limit bytes have been applied since it last did.
func (r *replica) takeUnsaved(limit int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	due := r.unsaved > limit
	if due {
		r.unsaved = 0
	}
	return due
}
