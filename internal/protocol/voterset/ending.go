package voterset

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Ending is a store's word on where a channel ends. A slot of 0 stands for none.
type Ending struct {
	Decided timeline.Slot `json:"decided,omitempty"`
	// NotBefore says that the store has taken no part in an end before this slot, and takes none unless its plan changes again.
	NotBefore timeline.Slot `json:"not_before,omitempty"`
	// Edition is that of the plan. A store that is several changes behind may have an earlier end yet to come.
	Edition uint64 `json:"edition,omitempty"`
	// Aired is the fingerprint under which the store has an outcome of the channel, whatever its plan says now.
	Aired uint64 `json:"aired,omitempty"`
	// Voters are the stores of a voter set that has all the channel's slots. The store is on it, and has no part in any successor.
	Voters [outcome.Sites]uint64 `json:"voters,omitzero"`
}
