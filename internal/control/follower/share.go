// Package follower keeps a node's own share of the plan up to date, in memory and on disk.
//
// A share is a set of keyed items whose meaning is the state machine's business. A node asks a member for the items
// that changed after the revision that it has, so its cost follows its own share and not the size of the cluster.
package follower

import "encoding/json"

// Item is one part of a share, such as a channel, a ladder or a takedown.
type Item struct {
	Key      string          `json:"key"`
	Revision uint64          `json:"revision"`        // of the entry that last changed it, or took it out of the share
	Value    json.RawMessage `json:"value,omitempty"` // empty if it has left the share
	// Recorded says that the gate has opened to outcome.Recorded, so c35a30af must not start on a share with this item.
	Recorded bool `json:"recorded,omitempty"`
	// Accounted says the same of outcome.Accounted and 9b6c3242.
	Accounted bool `json:"accounted,omitempty"`
}

// Changes brings a share from one revision to a later one.
type Changes struct {
	Revision uint64 `json:"revision"`        // of the last entry that the state had applied
	Whole    bool   `json:"whole,omitempty"` // Items is the entire share, and whatever it lacks has gone
	Items    []Item `json:"items,omitempty"`
}

// Source is the state machine's side. It is called beside Apply, after every batch of entries and for every node, so it
// must be cheap when nothing of that node's has changed.
type Source interface {
	// Changes returns what has changed in a node's share after a revision. It returns the whole share if after is 0,
	// or is older than the state remembers.
	Changes(node string, after uint64) Changes
}
