// Package store is a site's voter: it keeps track of the site's copies, decides each slot with its
// peers, and tells packagers the outcomes.
//
// A Store is a state machine. It starts no goroutine, reads no clock and does no I/O: its host calls
// it under one lock, and it acts through Env. Nothing that it says leaves before the records behind
// it are on disk.
package store

import (
	"errors"
	"log/slog"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/timeline"
)

// TickEvery is how often the host calls Tick.
const TickEvery = 20 * time.Millisecond

// A SmallSegment crosses in a round trip or two, and is not worth a connection, or in bulk a request, of its own.
const SmallSegment = 64 << 10

// Why a store refuses an upload.
var (
	ErrNotMine     = errors.New("another store of this site takes the slot")
	ErrOutOfTime   = errors.New("the slot is too far from this site's time")
	ErrWrongInit   = errors.New("the init segment is missing, or is not the one decided for the track")
	ErrInitPending = errors.New("the track's init segment is not decided yet")
	ErrHalted      = errors.New("the channel is halted")
)

// Env is the world outside a Store. No method may block, or call the Store before it returns.
type Env interface {
	// Send hands an envelope to a store or packager. It may be lost.
	Send(to string, envelope []byte)
	// Write starts a write of the votes log. The host calls Synced once it is durable, and only then
	// can another follow. If it fails, the host must drop the Store and Open a new one.
	Write(Write)
	// Fetch starts getting a peer's bytes. The host ends it with Fetched or FetchFailed.
	Fetch(Fetch)
	// Release names the media files that the store still needs. The map is valid during the call.
	Release(inUse map[uint32]bool)
}

// Options is what a Store starts from.
type Options struct {
	Cluster  *config.Cluster
	Name     string
	Env      Env
	Saved    Saved
	Boot     uint64 // random, and not 0
	Restored bool   // the operator says that the disk may be old
	Log      *slog.Logger
}

// Write is one batch of records for the votes log. With a Checkpoint, it replaces all earlier ones.
type Write struct {
	Records    []byte
	Checkpoint *Checkpoint
}

// Checkpoint moves the outcomes of the log that it replaces into a ledger file.
type Checkpoint struct {
	Number uint32
	Ledger []byte
	Keep   []uint32 // earlier ledgers that are still needed
}

// Ledger is a file of outcomes.
type Ledger struct {
	Number  uint32
	Records []byte
}

// Saved is what a disk holds. The zero Saved is an empty disk.
type Saved struct {
	Ledgers []Ledger // in order of number
	Batches [][]byte // the Records of the last checkpoint and of each Write since
	Damaged bool     // something that was once synced cannot be read
}

// Ref names one track's slot.
type Ref struct {
	Channel *config.Channel
	Track   int
	Slot    timeline.Slot
}

// Location is where the media log keeps a copy: in the files First to File, and at Offset in the last.
type Location struct{ First, File, Offset uint32 }

// Copy is a complete segment on this store's disk.
type Copy struct {
	outcome.Value
	At Location
}

// Fetch asks the host to get a segment from a peer, check it against Value, and make it durable.
type Fetch struct {
	Ref
	Value      outcome.Value
	From       string // the store to ask
	Background bool   // no live slot waits for it
	Bulk       bool   // it is one of many, and would crawl if they shared a connection

	site  outcome.Site
	lane  lane
	began time.Duration
}

// lane is a kind of fetch. Each has its own limit, so that catching up never delays the live edge.
type lane uint8

const (
	liveLane    lane = iota
	catchUpLane      // slots of the live window that a pause has left undecided
	backlogLane
	repairLane
	lanes
)
