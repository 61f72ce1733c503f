package store

import (
	"errors"
	"log/slog"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/statelog"
)

// TickEvery is how often the host calls Tick.
const TickEvery = policy.Tick

// A SmallSegment crosses in a round trip or two, and is not worth a connection, or in bulk a request, of its own.
const SmallSegment = 64 << 10

// Why a store refuses an upload.
var (
	ErrNotMine   = errors.New("another store of this site takes the slot")
	ErrOutOfTime = errors.New("the slot is too far from this site's time")
	ErrTooLate   = errors.New("the slot has long been listed as a gap")
	ErrMayGoOn   = errors.New("the channel is over by this store's cluster file, but the sites have yet to agree on that")
	ErrHalted    = errors.New("the channel is halted")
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
	// Stream starts reading a peer's upload as it is made. A later Fetch of that slot from that peer
	// is served from it if the digest matches. The store is told nothing else of it.
	Stream(Stream)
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

// What the two logs keep, in their own terms.
type (
	Write      = statelog.Write
	Checkpoint = statelog.Checkpoint
	Ledger     = statelog.Ledger
	Saved      = statelog.Saved
	Location   = medialog.Location
)

// Ref names one track's slot.
type Ref = slots.Ref

// Copy is a complete segment on this store's disk.
type Copy = slots.Copy

// Fetch asks the host to get a segment from a peer, check it against Value, and make it durable.
type Fetch struct {
	Ref
	Value      outcome.Value
	From       string // the store to ask
	Background bool   // no live slot waits for it
	Spare      bool   // the segment is in two places without it
	Bulk       bool   // it is one of many, which must not hold up the live edge
	Closes     bool   // the disk is nearly full, and nothing more can be archived without it

	site     outcome.Site
	class    policy.FetchClass
	began    time.Duration // running time
	failures int           // of a repair, before this attempt
	late     bool          // the slot is a gap
}

// Stream asks the host for a head start on a Fetch that is expected to follow.
type Stream struct {
	Ref
	From    string
	Standby bool // the Fetch is unlikely, so the bytes go after others, and stay in memory until it comes
	Cancel  bool // no Fetch will follow after all, so the slot's stream from that peer ends
}
