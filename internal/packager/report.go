package packager

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Status is a packager's account of itself.
type Status struct {
	Name      string          `json:"name"`
	Region    string          `json:"region"`
	Stores    []StoreStatus   `json:"stores"`
	Channels  []ChannelStatus `json:"channels"`
	Visiting  int             `json:"visiting"`  // channels that it follows as a proxy
	Bypassing int             `json:"bypassing"` // those of them whose owners do not deliver
	Questions int64           `json:"questions"` // asked since the start
	GapSlots  int64           `json:"gap_slots"` // with a gap on any track, among the slots since the start
}

// StoreStatus is how a store looks from here.
type StoreStatus struct {
	Name      string        `json:"name"`
	Site      string        `json:"site"`
	Live      bool          `json:"live"`
	RoundTrip time.Duration `json:"round_trip_ns"`
}

// ChannelStatus is one channel's live edge. Its times are by this host's clock.
type ChannelStatus struct {
	Name       string        `json:"name"`
	Listed     bool          `json:"listed"` // there is an edge
	Ended      bool          `json:"ended,omitempty"`
	Edge       timeline.Slot `json:"edge"`
	Lag        time.Duration `json:"lag_ns"`          // from the edge's end to its listing
	Still      time.Duration `json:"still_ns"`        // since the edge last moved, or was first due
	Gaps       int           `json:"gaps"`            // slots of the live window with a gap on any track
	Blank      int64         `json:"blank,omitempty"` // how many slots at its end have a gap on every track
	Halted     bool          `json:"halted,omitempty"`
	Mismatched []string      `json:"mismatched,omitempty"` // stores that configure it differently
	Content    Content       `json:"content,omitzero"`     // of the edge

	Protected    bool           `json:"protected,omitempty"`
	Record       []byte         `json:"-"` // the presentation record at a protected channel's edge
	RecordDigest outcome.Digest `json:"-"`
	Wrapping     string         `json:"wrapping,omitempty"` // why the host's wrapping key does not open that; the host fills this in
}
