package edition

import (
	"time"

	"lockstep/internal/cluster/config"
)

// Stores that forgot count editions from 1 again, so their numbers cannot be held against those that absent nodes have.
// Their recovery therefore begins an era, which ranks before the number: no node fetches a file of an earlier era than its own.
//
// But the operator may have recovered on a stale file. So a node that comes back with another plan weighs the two. It
// gives way unless its own may be the later. Otherwise a store joins the era, so that its number counts again, and any
// other node stays on its file, which no store confirms.

// Era orders the times that stores have counted editions from 1. It is 0 in the report of a build that knows of none,
// which is then compared by its number alone.
type Era uint64

const firstEra Era = 1

func (e Era) precedes(other Era) bool { return e != 0 && e < other }

func (s State) era() Era { return max(s.Era, firstEra) }

// After reports whether r's file in use ranks above the other's.
func (r Report) After(other Report) bool {
	if r.Era.precedes(other.Era) && other.Shared {
		return false
	}
	return other.Era.precedes(r.Era) && r.Shared || r.InUse.Number > other.InUse.Number
}

// beginEra takes its number from the clock, since nothing else that is in reach need know of the last one.
func (s *State) beginEra(now time.Time) { s.Era = max(s.era()+1, s.SeenEra+1, Era(max(0, now.Unix()))) }

// joinEra takes the era of any store with this node's plan. A store that remembers also joins one whose file is in no
// position to replace its own: because no two sites have had that, or two still follow this one. And stores that agree
// join the era of any node that asks them, which would otherwise never fetch from them again.
func (s *State) joinEra(heard Reports) {
	same := func(r Report) bool { return r.InUse.Plan == s.InUse.Plan }
	remembers := s.IsStore && !s.InUse.Recalled && s.agreed() > 0
	for _, r := range heard {
		if s.era().precedes(r.Era) && (same(r) || remembers && (!r.Shared || s.twoSites(heard, same))) {
			s.Era = r.Era
		}
	}
	if s.era().precedes(s.SeenEra) && s.twoSites(heard, same) {
		s.Era = s.SeenEra
	}
}

// latestEra returns the era below which this node fetches no file.
func (s State) latestEra(heard Reports) Era {
	era := s.era()
	for _, r := range heard {
		if r.Shared {
			era = max(era, r.Era)
		}
	}
	return era
}

// mustWeigh reports whether a store has a file of a later era, which this node would not fetch by its number.
// A file that is pending at both settles that by itself.
func (s State) mustWeigh(r Report) bool {
	bothPending := s.Pending != nil && s.Pending.Plan == r.Accepted.Plan && r.Accepted != r.InUse
	return s.era().precedes(r.Era) && r.Shared && r.InUse.Plan != s.InUse.Plan && r.InUse.Number <= s.agreed() &&
		r.InUse.Text != s.Declined && !bothPending
}

// weigh decides between the file in use and one of a later era.
func (s *State) weigh(f *File, era Era) {
	switch {
	case !s.holdsOut(f):
		// The node's own number, and what an operator gave it, are from before the recovery.
		s.InUse, s.Pending, s.Edits, s.Own, s.Era = s.InUse.numbered(0), nil, 0, false, era
		s.Use(f, true)
	case s.IsStore:
		s.Era = era
	default:
		s.Declined = f.Text
	}
}

// holdsOut reports whether the node's file stands against one of a later era. Nothing shows for certain which is the
// later: a list of replaced files does not tell a stale copy from an undo, and never has an edited copy. So a file
// stands if the other would delete anything that it keeps, and falls if only it would delete more.
func (s State) holdsOut(recovered *File) bool {
	switch own := s.InUse; {
	case !config.KeepsAll(recovered.cluster, own.cluster):
		return true
	case !config.KeepsAll(own.cluster, recovered.cluster):
		return false
	case s.IsStore:
		return !own.Recalled
	default:
		return own.Replaces(recovered)
	}
}
