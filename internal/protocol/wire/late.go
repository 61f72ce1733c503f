package wire

import (
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/fields"
	"lockstep/internal/protocol/paxos"
)

// Late is all that a store has to say of the late copies of one slot, which is a gap. See package store/late.
type Late struct {
	Track    uint8
	Slot     timeline.Slot
	VoterSet uint64 // the number of the one on which the sender takes the slot to be
	Record   paxos.Record

	Held     outcome.Value // the copy on the sender's disk, if there is one
	Evidence LateEvidence  // on that copy
	Chosen   outcome.Value // once it is decided
	Done     bool          // no store needs a copy any more
	Asks     bool          // the sender wants an answer, even if this is no news
	Lent     bool          // Held is only in the sender's memory
	Unvoted  bool          // one store picked Chosen, since no two could vote
}

// LateEvidence is what is known of where a late copy came from. It goes with the copy from store to store.
type LateEvidence struct {
	Maker  outcome.SiteSet // the site whose encoder made it; none if it is known to be trusted
	Flawed bool            // it ranks last; see outcome.Flaws
}

// Code writes or reads it.
func (e *LateEvidence) Code(c *codec.Coder) {
	codec.Uint(c, &e.Maker)
	codec.Bool(c, &e.Flawed)
}

func (*Late) kind() kind { return 80 }
func (m *Late) code(c *codec.Coder) {
	codec.Uint(c, &m.Track)
	codec.Int(c, &m.Slot)
	codec.Uint(c, &m.VoterSet)
	fields.Record(c, &m.Record)
	fields.Value(c, &m.Held)
	m.Evidence.Code(c)
	fields.Value(c, &m.Chosen)
	codec.Bool(c, &m.Done)
	codec.Bool(c, &m.Asks)
	codec.Bool(c, &m.Lent)
	codec.Bool(c, &m.Unvoted)
	c.Check(m.Slot >= 0, "a late copy's slot is negative")
}

// LatePath is where a packager asks a store for late copies. A GET with ?archive=ID gives the names of the channels that have
// some for that archive. A POST of a LateReport to a channel's name under it gives the next LateCopies.
const LatePath = "/late"

// MaxLateCopies is the most that one answer lists, and that one LateReport may name.
const MaxLateCopies = 64

// LateCopy is a late copy that has been chosen.
type LateCopy struct {
	Track uint8         `json:"track"`
	Slot  timeline.Slot `json:"slot"`
	outcome.Value
	// Unvoted says that one store picked it. Any copy of the slot that a region has already then stands in for it.
	Unvoted bool `json:"unvoted,omitempty"`
}

// LateReport says which late copies of a channel an archive has, and asks for those that it has yet to report.
type LateReport struct {
	Archive     uint64        `json:"archive"`     // its id
	Fingerprint uint64        `json:"fingerprint"` // of the channel
	Keeps       time.Duration `json:"keeps_ns"`    // its retention; zero is for ever
	// Has is durable there, or is past that retention.
	Has []LateCopy `json:"has,omitempty"`
	// After is the last of the previous answer, if there was one.
	After *LateCopy `json:"after,omitempty"`
}
