package state

import (
	"maps"

	"github.com/google/btree"

	"lockstep/internal/plan/document"
)

// View is the whole plan at one revision. Later changes do not show in it.
type View struct {
	Revision uint64
	Topology *Topology
	Ladders  map[string]Revised[document.Document]
	Revoked  []string
	Applied  Applied

	channels *btree.BTreeG[*Channel]
}

// View returns the plan as it is now.
func (s *State) View() *View {
	s.mu.Lock() // cloning a tree writes to it
	defer s.mu.Unlock()
	return &View{s.revision, s.topology, maps.Clone(s.ladders), s.revoked.Value, s.applied.clone(), s.channels.Clone()}
}

// Channels yields every record, in the order of their names.
func (v *View) Channels(yield func(*Channel) bool) { v.channels.Ascend(yield) }
