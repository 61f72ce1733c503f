package store

import (
	"errors"
	"fmt"
	"log/slog"

	"lockstep/internal/plan/config"
	"lockstep/internal/store/latecopy"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/statelog"
	"lockstep/internal/store/transfer"
)

// TickEvery is how often the host calls Tick.
const TickEvery = policy.Tick

// A SmallSegment is not worth a connection of its own.
const SmallSegment = transfer.SmallSegment

// Why a store refuses an upload.
var (
	ErrNotMine   = errors.New("another store of this site takes the slot")
	ErrOutOfTime = errors.New("the slot is too far from this site's time")
	// ErrNotNeeded is an ErrOutOfTime that says nothing of a request's later slots. A backlog may begin with such a slot, and so may a slow clock.
	ErrNotNeeded  = fmt.Errorf("%w, and is no gap that it could fill", ErrOutOfTime)
	ErrTooLate    = latecopy.ErrTooLate
	ErrMayGoOn    = errors.New("the channel is over by this store's cluster file, but the sites have yet to agree on that")
	ErrTiebreaker = errors.New("this site is the tiebreaker, and takes no uploads; send them to the other two sites")
	ErrHalted     = errors.New("the channel is halted")
)

// Env is the world outside a Store. No method may block, or call the Store before it returns.
type Env interface {
	// Send hands an envelope to a store or packager. It may be lost.
	Send(to string, envelope []byte)
	// Write starts a write of the votes log. The host calls Synced once it is durable, and only then
	// can another follow. If it fails, the host must drop the Store and Open a new one.
	// Once it has also written a Draft, it calls Drafted.
	Write(Write)
	transfer.Host
	// Release names the media files that the store still needs. The map is valid during the call.
	Release(inUse map[uint32]bool)
	// ReadLedger is statelog.Log.Read. It alone waits for the disk, and only for undecided slots that are long past.
	ReadLedger(Excerpt) []byte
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
	// TurnIsOver reports whether the call under way has kept others waiting for long enough. Work on many channels
	// then stops, and returns what is left. If it is nil, none ever is.
	TurnIsOver func() bool
	// GeneralOnly turns the straight path off, which changes nothing but the cost (journal/straight-path.md). It is for tests of just that.
	GeneralOnly bool
}

// What the two logs keep, in their own terms.
type (
	Write      = statelog.Write
	Checkpoint = statelog.Checkpoint
	Draft      = statelog.Draft
	Excerpt    = statelog.Excerpt
	Ledger     = statelog.Ledger
	Saved      = statelog.Saved
	Location   = medialog.Location
)

// Ref names one track's slot.
type Ref = slots.Ref

// Copy is a complete segment on this store's disk.
type Copy = slots.Copy

// Fetch asks the host to get a segment from a peer.
type Fetch = transfer.Fetch

// Stream asks it for a head start on that.
type Stream = transfer.Stream
