package model

import (
	"strings"
	"testing"
)

func TestEachProtocolHoldsAndNeedsEveryRule(t *testing.T) {
	inTurn, contested := VoterSetBounds{Reconfigurations: 2, Leaders: 1}, VoterSetBounds{Reconfigurations: 1, Leaders: 2, HeldUp: true}
	if *large {
		inTurn.Leaders, contested.Leaders = 2, 3
	}
	for _, p := range []struct {
		name   string
		search func(Flaw) Result
		flaws  []Flaw
	}{
		{"archives", SearchArchives, []Flaw{NoClaim, BlindClaim, OldIDCounted}},
		{"homes", SearchOwners, []Flaw{ShareWithLatecomers}},
		{"benches in turn", func(flaw Flaw) Result { return SearchVoterSets(flaw, inTurn) }, []Flaw{AnyVoterSet, KeepsToken, VotePastSeal, SealOverVote, SuccessorOnBond}},
		{"a contested bench", func(flaw Flaw) Result { return SearchVoterSets(flaw, contested) }, []Flaw{KeepsToken, IgnoresVote}},
		{"first voters", SearchFirstVoters, []Flaw{OwnPlansWord, TrustsEmpty, OwnEdition}},
		{"leaving", SearchLeaving, []Flaw{LeaverKeeps, StaleKeeps, YieldAndLeave, OnePeerKeeps}},
	} {
		t.Run(p.name, func(t *testing.T) {
			r := p.search("")
			if t.Logf("%d states", r.States); r.Violation != "" {
				t.Fatalf("%s, after\n%s", r.Violation, strings.Join(r.Steps, "\n"))
			}
			for _, flaw := range p.flaws {
				if r := p.search(flaw); r.Violation == "" {
					t.Errorf("if %s, nothing is found in %d states", flaw, r.States)
				} else {
					t.Logf("if %s: %s, after: %s", flaw, r.Violation, strings.Join(r.Steps, "; "))
				}
			}
		})
	}
}
