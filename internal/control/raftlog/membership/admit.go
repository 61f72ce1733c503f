package membership

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"lockstep/internal/control/raftlog/chain"
)

// termGap is more elections than an absent member can have held without the others.
const termGap = 1 << 10

// Floor bounds what a member may have promised before it started. Raft is safe only if members remember their votes
// and entries, and a member cannot tell that its disk is an old copy. So it acts as if it had promised all of this.
type Floor struct {
	Term uint64      `json:"term"` // it may have voted in any term up to this
	Last chain.LogID `json:"last"` // it may have acknowledged any entry up to this
}

// Allows reports whether the member may vote for a candidate, which may be itself, with that term and last entry.
func (f Floor) Allows(term uint64, last chain.LogID) bool {
	return term > f.Term && last.Compare(f.Last) >= 0
}

// Raise adds what witnesses have seen committed in a generation.
func (f Floor) Raise(g chain.Generation, claims []chain.Position) Floor {
	for _, claim := range claims {
		if claim.Generation == g {
			f.Last = chain.Later(f.Last, claim.Entry)
		}
	}
	return f
}

// Evidence is what a member has learnt since it opened its folder.
type Evidence struct {
	Self    Report
	Answers map[string]Report // by store

	Witnesses int              // how many there are
	Claims    []chain.Position // of those that have spoken
	// Archives is nil if there are none to ask, or no need to; see NeedsArchives.
	Archives *Archives

	Waited bool // long enough for every member and witness that can be reached to have spoken
	Now    time.Time
}

// Admit decides whether a member that has opened an existing folder may start Raft, and with which floor. The error
// says what it waits for.
//
// Whatever the member promised, it promised to another member, so the word of all of them bounds it exactly. If one
// is absent, a majority of the witnesses stands in for it: they know what was committed, though not which terms were
// used, so the member then moves to a term above any of those.
func Admit(e Evidence) (Floor, error) {
	floor, newest := Floor{e.Self.Term, e.Self.Last}, e.Self
	led, pristine := false, e.Self.Pristine()
	for _, r := range e.Answers {
		if r.Generation.Supersedes(e.Self.Generation) {
			return Floor{}, fmt.Errorf("%s is in the later generation %d", r.Store, r.Generation.Number)
		}
		if r.Generation != e.Self.Generation {
			continue
		}
		floor = Floor{max(floor.Term, r.Term), chain.Later(floor.Last, r.Last)}
		led, pristine = led || r.Leads(), pristine && r.Pristine()
		if r.Last.Compare(newest.Last) > 0 {
			newest = r
		}
	}
	floor = floor.Raise(e.Self.Generation, e.Claims)
	floor.Term = max(floor.Term, floor.Last.Term)

	roll := e.callRoll(newest.Servers)
	witnessed := Witnessed(e.Witnesses, e.Claims, chain.Position{Generation: e.Self.Generation})
	spoken := e.Witnesses == 0 || witnessed || pristine && 2*len(e.Claims) > e.Witnesses
	doubt := e.Archives.check(newest)
	switch {
	case len(newest.Servers) == 0:
		return Floor{}, errors.New("waiting to hear who the members are")
	case !roll.majority:
		return Floor{}, fmt.Errorf("waiting for a majority of the members; no word from %s", strings.Join(roll.absent, " or "))
	case e.Self.Restored && !led && roll.mostForgot:
		// Witnesses may be restored too, and only a recovery reads the archives.
		return Floor{}, errors.New("most members have restored or empty disks, and may lack confirmed changes; use `recover`")
	case doubt != nil:
		return Floor{}, doubt
	case len(roll.absent) == 0 && (led && !roll.emptied || spoken || e.Waited):
		return floor, nil
	case len(roll.absent) == 0: // another disk may be lost too, which only witnesses could show
		return Floor{}, fmt.Errorf("waiting a moment for %d witnesses", e.Witnesses)
	case e.Waited && (witnessed || pristine):
		// The clock puts the term above that of an earlier jump which only the absent member remembers.
		floor.Term = max(floor.Term+termGap, uint64(max(0, e.Now.UnixMilli())))
		return floor, nil
	}
	return Floor{}, fmt.Errorf("waiting for %s, or for a majority of the %d witnesses, to show that this disk lacks no confirmed change",
		strings.Join(roll.absent, " and "), e.Witnesses)
}

// Stranded reports whether a member's floor is above all that anybody in reach has, which keeps it from voting. The
// entry that set the floor was never seen committed, and its holder has since died or lost it. The member should then
// start again, and be admitted on new evidence.
func Stranded(self Report, answers map[string]Report, claims []chain.Position) bool {
	reached := Floor{Last: self.Last}.Raise(self.Generation, claims).Last
	for _, r := range answers {
		if r.Generation == self.Generation {
			reached = chain.Later(reached, r.Last)
		}
	}
	return self.Leader == "" && reached.Compare(self.Floor.Last) < 0
}

// Witnessed reports whether a majority of the witnesses have reached a position.
func Witnessed(witnesses int, claims []chain.Position, p chain.Position) bool {
	reached := 0
	for _, claim := range claims {
		if claim.Generation == p.Generation && claim.Entry.Compare(p.Entry) >= 0 {
			reached++
		}
	}
	return 2*reached > witnesses
}

type roll struct {
	absent     []string // stores that have not answered
	emptied    bool     // some store has answered without the folder that the configuration names
	majority   bool     // of the voters' stores have answered
	mostForgot bool     // a majority of the voters' folders are known to be restored or lost
}

func (e Evidence) callRoll(servers []Server) roll {
	var r roll
	voters, present, forgot := 0, 0, 0
	for _, s := range servers {
		answer, answered := e.Answers[s.ID.Store()]
		if s.ID.Store() == e.Self.Store {
			answer, answered = e.Self, true
		}
		if answered {
			r.emptied = r.emptied || answer.ID != s.ID
		} else {
			r.absent = append(r.absent, s.ID.Store())
		}
		if s.Voter {
			voters++
		}
		if s.Voter && answered {
			present++
		}
		if s.Voter && answered && (answer.Restored || answer.ID != s.ID) {
			forgot++
		}
	}
	r.majority, r.mostForgot = 2*present > voters, 2*forgot > voters
	return r
}
