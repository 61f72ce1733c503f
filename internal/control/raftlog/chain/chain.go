// Package chain names points in the control log's history, and tells a point that is behind from one that has forked.
//
// Each revision has a hash of its entry and of the revision before it, so two positions with equal hashes have equal
// pasts. The package does no I/O.
package chain

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// remembered is how many revisions' hashes a History keeps.
const remembered = 1 << 15

// Generation is one unbroken run of the log. A format begins the first, and each recovery another.
type Generation struct {
	Number uint64 `json:"number"`
	ID     string `json:"id"` // tells apart two that were begun without knowing of each other
}

// Compare orders generations by their numbers, and then arbitrarily but alike everywhere.
func (g Generation) Compare(other Generation) int {
	return cmp.Or(cmp.Compare(g.Number, other.Number), cmp.Compare(g.ID, other.ID))
}

// Supersedes reports whether those who have other must give it up for g. Only a recovery has that power: a second
// format, which is likely a mistake, replaces nothing.
func (g Generation) Supersedes(other Generation) bool {
	return g.Compare(other) > 0 && (g.Number > 1 || other.Number == 0)
}

// LogID names one Raft entry within a generation.
type LogID struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// First is where each generation's first snapshot stands. It is not at index 1, since Raft would send an entry with
// that index to an empty member in place of the snapshot.
var First = LogID{Term: 1, Index: 2}

// Compare is Raft's order of which log is more up to date.
func (l LogID) Compare(other LogID) int {
	return cmp.Or(cmp.Compare(l.Term, other.Term), cmp.Compare(l.Index, other.Index))
}

// Later returns the more up to date of two.
func Later(a, b LogID) LogID {
	if a.Compare(b) < 0 {
		return b
	}
	return a
}

// Position is a committed point of the log. The zero Position is that of somebody who has nothing.
type Position struct {
	Generation Generation `json:"generation"`
	Revision   uint64     `json:"revision"`
	Hash       uint64     `json:"hash,string"`
	Entry      LogID      `json:"entry"` // the last that changed the state or the members
}

// After reports whether p should replace other, in the hands of somebody who keeps the newest that it has heard.
func (p Position) After(other Position) bool {
	if p.Generation == other.Generation {
		return p.Entry.Compare(other.Entry) > 0
	}
	return p.Generation.Supersedes(other.Generation)
}

// Recovery records where a generation began.
type Recovery struct {
	Base    Position            `json:"base"`              // of the whole state that it was rebuilt from
	Adopted map[string]Position `json:"adopted,omitempty"` // of the shares that were laid over that, by node
}

// History is a member's account of how it came to its position. Its slices are only ever appended to or cut at the
// front, so a copy of the struct is a snapshot.
type History struct {
	Now        Position   `json:"now"`
	Hashes     []uint64   `json:"hashes"` // of the latest revisions, ending with Now's
	Recoveries []Recovery `json:"recoveries,omitempty"`
}

// Begin returns the history of a generation that has no entry yet.
func Begin(g Generation) History {
	return History{Now: Position{Generation: g, Entry: First}, Hashes: []uint64{0}}
}

// Append adds a revision with the given content.
func (h *History) Append(entry LogID, content ...[]byte) {
	sum := sha256.New()
	sum.Write(binary.BigEndian.AppendUint64(nil, h.Now.Hash))
	for _, part := range content {
		sum.Write(part)
	}
	h.Now = Position{h.Now.Generation, h.Now.Revision + 1, binary.BigEndian.Uint64(sum.Sum(nil)), entry}
	h.Hashes = append(h.Hashes[max(0, len(h.Hashes)-remembered+1):], h.Now.Hash)
}

// Recover begins a generation above any that the history or the adopted shares know. Its revisions go on from the
// highest of theirs, so that a number which a known node has seen never means something else.
func (h *History) Recover(id string, adopted map[string]Position) {
	number, revision := max(h.Now.Generation.Number, 1), h.Now.Revision
	for _, p := range adopted {
		number, revision = max(number, p.Generation.Number), max(revision, p.Revision)
	}
	h.Recoveries = append(slices.Clip(h.Recoveries), Recovery{h.Now, adopted})
	h.Now = Position{Generation{number + 1, id}, revision, h.Now.Hash, First}
	h.Hashes = []uint64{h.Now.Hash}
}

// Relation is how somebody's position stands to a History.
type Relation int

const (
	// Behind is a position that the history has passed through, or is at. Changes since then bring it up to date.
	Behind Relation = iota
	// Distant is one that is too old to check, or of an earlier generation. It needs everything anew.
	Distant
	// Ahead is one that the history has not reached. If the history is known to be current, it is a fork.
	Ahead
	// Forked is one with revisions that the history will never have.
	Forked
	// Foreign is that of another cluster's copy.
	Foreign
)

// Relate says how a position stands to the history.
func (h *History) Relate(p Position) Relation {
	switch {
	case p == Position{}:
		return Distant
	case h.Now.Generation.Supersedes(p.Generation):
		return h.relateEarlier(p)
	case p.Generation != h.Now.Generation, p.Revision > h.Now.Revision:
		return Ahead
	case h.Now.Revision-p.Revision >= uint64(len(h.Hashes)):
		return Distant
	case h.Hashes[uint64(len(h.Hashes))-1-(h.Now.Revision-p.Revision)] != p.Hash:
		return Forked
	}
	return Behind
}

func (h *History) relateEarlier(p Position) Relation {
	for _, r := range h.Recoveries {
		within := p.Revision < r.Base.Revision || p.Revision == r.Base.Revision && p.Hash == r.Base.Hash
		if r.Base.Generation == p.Generation && within {
			return Distant
		}
	}
	return Forked
}

// Kept returns the revision up to which a forked node's share is known to have been taken into the history, or 0.
func (h *History) Kept(node string, p Position) uint64 {
	var kept uint64
	for _, r := range h.Recoveries {
		for _, taken := range []Position{r.Base, r.Adopted[node]} {
			if taken.Generation == p.Generation {
				kept = max(kept, taken.Revision)
			}
		}
	}
	return kept
}
