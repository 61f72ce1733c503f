package edition

import (
	"time"

	"lockstep/internal/plan/config"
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

// weighing is what a node's verdict on a later era's file rests on. It fetches that file again only if this changes.
type weighing struct {
	own, theirs string // each file's Text
	mayGiveWay  bool
}

func (s State) weighing(theirs Edition, group Reports) weighing {
	return weighing{s.InUse.Text, theirs.Text, s.mayGiveWay(theirs.Plan, group)}
}

// mustWeigh reports whether a store has a file of a later era, which this node would not fetch by its number.
// A file that is pending at both settles that by itself. The group is the stores of the node's own.
func (s State) mustWeigh(r Report, group Reports) bool {
	bothPending := s.Pending != nil && s.Pending.Plan == r.Accepted.Plan && r.Accepted != r.InUse
	return s.era().precedes(r.Era) && r.Shared && r.InUse.Plan != s.InUse.Plan && r.InUse.Number <= s.agreed() &&
		s.weighing(r.InUse, group) != s.Weighed && !bothPending
}

// weigh decides between the file in use and one of a later era.
func (s *State) weigh(f *File, era Era, group Reports) {
	switch holdsOut := s.holdsOut(f); {
	case holdsOut && s.IsStore:
		s.Era = era
	case holdsOut || !s.mayGiveWay(f.Plan, group):
		s.Weighed = s.weighing(f.Edition, group)
	default:
		s.giveWay(f, era)
	}
}

// holdsOut reports whether the node's file stands against one of a later era. Nothing shows for certain which is the
// later: a list of replaced files does not tell a stale copy from an undo, and never has an edited copy. So a file
// stands if it lists the other, or if the other would delete anything that it keeps. If neither keeps more, it
// stands at a store that remembers.
func (s State) holdsOut(recovered *File) bool {
	own := s.InUse
	return own.Replaces(recovered) || !config.KeepsAll(recovered.cluster, own.cluster) ||
		s.IsStore && !own.Recalled && config.KeepsAll(own.cluster, recovered.cluster)
}

// mayGiveWay reports whether the node may leave its file for a plan of a later era. It may if its host was given that plan.
// Otherwise it needs a file that is not its host's alone, whose folders would be lost. And two sites of its group must
// follow the plan, since stores that have yet to answer may be on its own. A store that only repeats a packager need not wait.
func (s State) mayGiveWay(plan string, group Reports) bool {
	follows := func(r Report) bool { return r.InUse.Plan == plan }
	return s.hostsVersion(plan) != nil || s.Shared && (s.IsStore && s.InUse.Recalled || s.twoSites(group, follows))
}

// hostsVersion returns the file with a plan that the node was given and does not follow, or nil.
func (s State) hostsVersion(plan string) *File {
	for _, f := range []*File{s.Refused, s.Pending} {
		if f != nil && f.Plan == plan {
			return f
		}
	}
	return nil
}

// giveWay follows a later era's file, or the host's version of it. The node's number, and any other file that an
// operator gave it, are from before the recovery.
func (s *State) giveWay(f *File, era Era) {
	shared := true
	if own := s.hostsVersion(f.Plan); own != nil && own.Text != f.Text {
		own = own.numbered(f.Number)
		own.Removed, own.Replaced = f.Removed, f.Replaced
		f, shared = own, false
	}
	if s.Refused != nil && s.Refused.Plan == f.Plan {
		s.Refused = nil
	}
	s.InUse, s.Pending, s.Edits, s.Own, s.Era = s.InUse.numbered(0), nil, 0, false, era
	s.Use(f, shared)
}
