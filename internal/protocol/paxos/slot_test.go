package paxos

import (
	"testing"

	"lockstep/internal/outcome"
)

var (
	x   = outcome.Decree{Value: outcome.Of([]byte("x"))}
	y   = outcome.Decree{Value: outcome.Of([]byte("y"))}
	gap outcome.Decree
)

func voted(b Ballot, v outcome.Decree) Record {
	return Record{Promised: b, Voted: true, VotedIn: b, Vote: v}
}

func TestOnlyTwoVotesInOneBallotDecide(t *testing.T) {
	first, second := NewBallot(1, 0), NewBallot(1, 1)
	for name, c := range map[string]struct {
		records [outcome.Sites]Record
		decided bool
	}{
		"three matching offers":   {[...]Record{{Offer: x}, {Offer: x}, {Offer: x}}, false},
		"a vote and an offer":     {[...]Record{voted(0, x), {Offer: x}, {}}, false},
		"one value, two ballots":  {[...]Record{voted(first, x), voted(second, x), {}}, false},
		"two values, one ballot":  {[...]Record{voted(0, x), voted(0, y), {}}, false},
		"two votes in ballot 0":   {[...]Record{{}, voted(0, x), voted(0, x)}, true},
		"two votes in a ballot 1": {[...]Record{voted(first, x), voted(second, gap), voted(first, x)}, true},
	} {
		s := Slot{Records: c.records}
		if choice, ok := s.Decided(); ok != c.decided || ok && choice.Decree() != x {
			t.Errorf("%s: decided %t, for %v", name, ok, choice)
		}
	}
}

func TestASiteOffersOnce(t *testing.T) {
	var s Slot
	s.Offer(x)
	if s.Offer(y); s.Mine().Offer != x {
		t.Fatal("the offer changed")
	}
}

func TestAPromiseClosesBallotZero(t *testing.T) {
	s := Slot{Records: [...]Record{{Offer: x}, {Offer: x}, {Promised: NewBallot(1, 2)}}}
	if b, v, ok := s.Joinable(); !ok || b != 0 || v != x {
		t.Fatalf("two matching offers open ballot %d for %v: %t", b, v, ok)
	}
	s.Promise(2)
	if _, _, ok := s.Joinable(); ok {
		t.Fatal("ballot 0 is open after a promise")
	}
}

func TestALeaderNeedsAPromiseAndKeepsTheLatestVote(t *testing.T) {
	s := Slot{Records: [...]Record{voted(0, x), voted(NewBallot(1, 2), y), {}}}
	s.Prepare()
	if _, _, ok := s.Proposal(1); ok {
		t.Fatal("it may propose before any promise")
	}
	s.Hear(1, Record{Promised: s.Mine().Promised})
	if v, bound, ok := s.Proposal(1); !ok || !bound || v != y {
		t.Fatalf("proposal %v, bound %t, allowed %t; want it bound to y", v, bound, ok)
	}
	if s.Vote(s.Mine().Promised, y); s.Leading() {
		t.Fatal("it may vote twice in its ballot")
	}
}

func TestALeaderProposesNothingOnAPromiseThatClashesWithItsVote(t *testing.T) {
	s := Slot{Me: 2}
	s.Vote(0, x)
	s.Prepare()
	s.Hear(0, Record{Voted: true, Vote: y, Promised: s.Mine().Promised})
	if v, _, ok := s.Proposal(0); ok {
		t.Fatalf("it proposes %v, though the third site may have decided the other", v)
	}
}

// Envelopes are lost, repeated and reordered, so hearing must not depend on order.
func TestMergeKeepsTheLaterRecordInAnyOrder(t *testing.T) {
	incarnation := []Record{{}}
	for _, step := range []Record{{Stage: NoCopy}, {Offer: x}, voted(0, x), {Promised: NewBallot(1, 1)}, voted(NewBallot(2, 0), gap)} {
		incarnation = append(incarnation, incarnation[len(incarnation)-1].Merge(step))
	}
	for i, a := range incarnation {
		for j, b := range incarnation {
			if got, want := a.Merge(b), incarnation[max(i, j)]; got != want {
				t.Errorf("record %d merged with %d is %+v, want %+v", i, j, got, want)
			}
		}
	}
}
