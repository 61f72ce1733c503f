// Package commit is a store's group commit: one batch of records is being written while the next gathers.
//
// Every part of the store saves its records in the same batch. Messages wait with the batch that they were made in, so no
// rule elsewhere has to think about syncing. For example, a vote is saved and told in one step, and the peer hears of it
// only after [Group.End].
//
// The package does no I/O. It returns each write, and package statelog puts that on the disk.
package commit

import (
	"bytes"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/protocol/witness"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/statelog"
)

// blockSize is the least that a write adds to the log.
const blockSize = 4096

// largestKept is the most memory that one batch passes on to the next.
const largestKept = 4 << 20

// Batch is what must wait until some records are durable.
type Batch struct {
	Waiters []func()
	Freed   []medialog.Location // copies whose files may go then
}

// Group is the batch that is gathering, and the one that is being written. Its zero value is ready to use.
type Group struct {
	Records       []byte // of the batch that is gathering; add to them with Save or Append
	LedgerNumber  uint32 // of the file to which the next checkpoint moves the outcomes in the log
	CheckpointDue bool   // the next write must replace the log

	next    Batch
	writing *write
	beganAt time.Duration // monotonic; the last write
	synced  witness.Stamp
	ended   uint64 // writes

	draft                      *draft
	ledger                     [][]byte // the outcomes in the log
	ledgerSize                 int64
	placingBelow, inPlaceBelow uint32 // ledger numbers, as of the write under way and of the last that has ended
	Logged, snapshot           int    // bytes since the last checkpoint, and in it
}

type write struct {
	Batch
	stamp witness.Stamp
}

// Save adds a record to the batch that is gathering.
func (g *Group) Save(kind uint8, code func(*codec.Coder)) { g.Records = Append(g.Records, kind, code) }

// AfterSync has f returned among the Waiters once all that has been saved so far is durable.
func (g *Group) AfterSync(f func()) { g.next.Waiters = append(g.next.Waiters, f) }

// FreeAfterSync does the same for a copy that a record has dropped.
func (g *Group) FreeAfterSync(at medialog.Location) { g.next.Freed = append(g.next.Freed, at) }

// Busy reports whether a write is under way. No other may begin until it has ended.
func (g *Group) Busy() bool { return g.writing != nil }

// BusyFor returns how long the write under way has taken, or 0.
func (g *Group) BusyFor(now time.Duration) time.Duration {
	if g.writing == nil {
		return 0
	}
	return now - g.beganAt
}

// IdleFor returns how long ago the last write began, or 0 if one is under way or due.
func (g *Group) IdleFor(now time.Duration) time.Duration {
	if g.Busy() || g.NeedsWrite() {
		return 0
	}
	return now - g.beganAt
}

// Durable returns the stamp of the last write that has ended.
func (g *Group) Durable() witness.Stamp { return g.synced }

// NextWrite returns the number of the write that will have what is saved now.
func (g *Group) NextWrite() uint64 {
	if g.Busy() {
		return g.ended + 2
	}
	return g.ended + 1
}

// HasEnded reports whether the write of that number is durable.
func (g *Group) HasEnded(write uint64) bool { return write <= g.ended }

// NeedsWrite reports whether the batch that is gathering has anything for the disk.
func (g *Group) NeedsWrite() bool { return len(g.Records) > 0 || g.CheckpointDue || g.switchDue() }

// IsAwaited reports whether anything waits for the batch that is gathering.
func (g *Group) IsAwaited() bool { return len(g.next.Waiters)+len(g.next.Freed) > 0 }

// Skip ends a batch that needs no write.
func (g *Group) Skip() Batch {
	done := g.next
	g.next = Batch{}
	return done
}

// Begin closes the batch that is gathering, and returns the write that appends it to the log.
func (g *Group) Begin(stamp witness.Stamp, now time.Duration) statelog.Write {
	w := statelog.Write{Records: bytes.Clone(g.Records), Switch: g.switchDue()}
	if w.Switch {
		g.endDraft()
	}
	g.Logged += 2 * (len(g.Records) + blockSize) // the log writes it twice
	g.begin(stamp, now)
	return w
}

func (g *Group) begin(stamp witness.Stamp, now time.Duration) {
	g.writing, g.beganAt = &write{g.next, stamp}, now
	g.next, g.Records = Batch{}, g.Records[:0] // batches differ so much in size that a new one would keep growing
	if cap(g.Records) > largestKept {
		g.Records = nil
	}
}

// End says that the write under way is durable, and returns what waited for it.
func (g *Group) End() Batch {
	done := g.writing
	g.inPlaceBelow = g.placingBelow
	g.writing, g.synced, g.ended = nil, done.stamp, g.ended+1
	return done.Batch
}

// Discard drops both batches, with all that waits for them, once nothing more can be written. durable is what the disk holds.
func (g *Group) Discard(durable witness.Stamp) {
	*g = Group{LedgerNumber: g.LedgerNumber, synced: durable, ended: g.ended}
}
