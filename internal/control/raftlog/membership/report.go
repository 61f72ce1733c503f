// Package membership holds the decisions that Raft leaves open when disks can be emptied or restored: when a member
// that has started may take part, whom it may vote for, and how the set of members is repaired.
//
// They are pure functions of what members report. journal/control-log.md has the reasoning.
package membership

import (
	"slices"
	"strings"

	"lockstep/internal/control/raftlog/chain"
)

// ID names one folder of one store, as "ashford-store-1/3f9a". A store that loses the folder gets another.
type ID string

// Store returns the name of the store.
func (id ID) Store() string { return string(id[:max(0, strings.LastIndexByte(string(id), '/'))]) }

// Server is one line of Raft's configuration.
type Server struct {
	ID    ID   `json:"id"`
	Voter bool `json:"voter"`
}

// Report is what a store says of its member, to the other members and to operators.
type Report struct {
	Store      string           `json:"store"`
	ID         ID               `json:"id,omitempty"` // empty if it has no folder
	NextID     ID               `json:"next_id"`      // what a recovery may call its next folder
	Generation chain.Generation `json:"generation"`

	Term    uint64         `json:"term"`
	Last    chain.LogID    `json:"last"` // of its log, committed or not
	Floor   Floor          `json:"floor"`
	Applied chain.Position `json:"applied"`
	Servers []Server       `json:"servers,omitempty"`

	Admitted bool     `json:"admitted"`
	Leader   ID       `json:"leader,omitempty"`
	Wanted   []string `json:"wanted,omitempty"` // from a leader: the stores that should be members

	// Quick has the stores whose disks are quick, of this one and those that it hears.
	Quick []string `json:"quick,omitempty"`

	Restored bool `json:"restored,omitempty"` // the operator has said that its folder may be old
}

// Leads reports whether the member is a leader. One that loses its quorum soon stops saying so.
func (r Report) Leads() bool { return r.ID != "" && r.Leader == r.ID }

// Votes reports whether the member is a voter, as far as it knows.
func (r Report) Votes() bool { return slices.Contains(r.Servers, Server{r.ID, true}) }

// Pristine reports whether the member has been formatted, and has taken no entry since.
func (r Report) Pristine() bool {
	return r.Generation.Number == 1 && r.Last == chain.First
}

func (r Report) lists(id ID) bool {
	return slices.ContainsFunc(r.Servers, func(s Server) bool { return s.ID == id })
}

// Invites returns the ID under which a store with no folder should make one in the sender's generation, or "". Only a
// leader may ask for that, or the founder of a generation that has named the store's NextID. A leader's invitation
// takes the spare ID, since a founder that is out of its reach may be counting on the other.
func (r Report) Invites(self Report, spare ID) ID {
	switch {
	case r.lists(self.NextID):
		return self.NextID
	case r.Leads() && slices.Contains(r.Wanted, self.Store):
		return spare
	}
	return ""
}

// Retires reports whether the sender's word obliges a member to give up its folder: its generation has been replaced,
// or the members have been changed and no longer include it.
func (r Report) Retires(self Report) bool {
	if r.Generation == self.Generation {
		dropped := len(r.Wanted) > 0 && !slices.Contains(r.Wanted, self.Store) && !r.lists(self.ID)
		return dropped && r.Leads() && r.Last.Compare(self.Last) >= 0
	}
	if self.Pristine() { // it has nothing to lose, and must not begin a second log beside one that runs
		return r.Last.Compare(chain.First) > 0 || r.Generation.Number > 1
	}
	return r.Generation.Supersedes(self.Generation) && (r.Leads() || r.lists(self.NextID))
}

// CompareStates orders members, and saved copies of them, by how new their states are. A recovery starts from the last.
func CompareStates(a, b Report) int {
	switch {
	case a.Pristine() && !b.Pristine():
		return -1
	case b.Pristine() && !a.Pristine():
		return 1
	case a.Generation != b.Generation:
		return a.Generation.Compare(b.Generation)
	}
	return a.Last.Compare(b.Last)
}
