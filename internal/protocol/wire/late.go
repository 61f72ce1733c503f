package wire

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// LatePath is where a packager asks a store for late copies; see package store/late.
//
//	GET  /late?archive=ID                    the LateChannels that have some for that archive
//	POST /late/CHANNEL                       takes a LateReport, and gives the next LateCopies
//	GET  /late/CHANNEL/TRACK/SLOT?digest=D   one's init segment, and then its segment. TRACK is a number
const LatePath = "/late"

// MaxLateCopies is the most that one answer lists, and that one LateReport may name.
const MaxLateCopies = 64

// LateChannel is a channel of which a store has late copies.
type LateChannel struct {
	Name string `json:"name"`
	// Unasked says that the channel's owners do not ask this store, since the channel is archived or has other stores.
	Unasked bool `json:"unasked,omitempty"`
}

// LateCopy is a late copy that a store offers.
type LateCopy struct {
	Track uint8         `json:"track"`
	Slot  timeline.Slot `json:"slot"`
	outcome.Value
	Maker   outcome.SiteSet `json:"maker,omitempty"`   // the site whose encoder made it, if that is known
	Flawed  bool            `json:"flawed,omitempty"`  // see outcome.Flaws
	Doubted bool            `json:"doubted,omitempty"` // its encoder's clock seemed slow, so it may show a later time
	Unsure  bool            `json:"unsure,omitempty"`  // the store cannot tell whether the slot is a gap
}

// LateReport answers for the late copies that a store has listed, and asks for the next.
type LateReport struct {
	Archive     uint64 `json:"archive"`     // its id
	Fingerprint uint64 `json:"fingerprint"` // of the channel; zero if the plan has none of that name

	Has      []LateCopy `json:"has,omitempty"`      // these are durable there
	Unwanted []LateCopy `json:"unwanted,omitempty"` // this region does not keep their time
	Needless []LateCopy `json:"needless,omitempty"` // no region does: they are taken down, or of slots that are no gaps

	// After is the last of the previous answer, if there was one.
	After *LateCopy `json:"after,omitempty"`
}
