package model

import (
	"flag"
	"fmt"
	"strings"
	"testing"
)

var large = flag.Bool("large", false, "also search the bounds that take minutes and gigabytes")

func TestNoOrderOfEventsBreaksASlot(t *testing.T) {
	bounds := []Bound{
		{Rounds: 1, Digests: 1, Asking: true},
		{Rounds: 0, Digests: 2, Losses: 2, Asking: true},
		{Rounds: 0, Digests: 2, Losses: 1, Asking: true, Leases: true},
	}
	if *large {
		bounds = append(bounds,
			Bound{Rounds: 1, Digests: 2, Asking: true},
			Bound{Rounds: 1, Digests: 2, Losses: 1, Asking: true},
			Bound{Rounds: 1, Digests: 1, Losses: 2, Asking: true},
			Bound{Rounds: 1, Digests: 1, Asking: true, Leases: true},
			Bound{Rounds: 0, Digests: 2, Losses: 3, Asking: true, Leases: true},
		)
	}
	for _, b := range bounds {
		t.Run(fmt.Sprintf("rounds=%d,digests=%d,losses=%d,leases=%t", b.Rounds, b.Digests, b.Losses, b.Leases), func(t *testing.T) {
			r := Search(b)
			if t.Logf("%d states", r.States); r.Violation != "" {
				t.Fatalf("%s, after\n%s", r.Violation, strings.Join(r.Steps, "\n"))
			}
		})
	}
}

func TestEveryRuleIsNeeded(t *testing.T) {
	for _, b := range []Bound{
		{Flaw: OfferIsVote, Rounds: 1, Digests: 1},
		{Flaw: WipedSiteVotes, Digests: 2, Losses: 1},
		{Flaw: GapWithoutPrepare, Rounds: 1, Digests: 1},
		{Flaw: OneAdmission, Digests: 2, Losses: 1},
		{Flaw: OldIncarnation, Digests: 2, Losses: 1},
		{Flaw: HeardIsNothing, Digests: 2, Losses: 1},
		{Flaw: AbstainerIsEmpty, Digests: 2, Losses: 2},
		{Flaw: LowWatermarkIsNothing, Digests: 2, Losses: 1},
		{Flaw: NoLowWatermark, Digests: 2},
		{Flaw: AnswerLearnedOnly, Digests: 1, Asking: true},
		{Flaw: RestartEndsLease, Digests: 1, Asking: true, Leases: true},
	} {
		t.Run(string(b.Flaw), func(t *testing.T) {
			r := Search(b)
			if r.Violation == "" {
				t.Fatalf("nothing found in %d states", r.States)
			}
			t.Logf("%s, in %d states, after\n%s", r.Violation, r.States, strings.Join(r.Steps, "\n"))
		})
	}
}
