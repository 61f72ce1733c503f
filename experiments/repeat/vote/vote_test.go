package vote

import (
	"flag"
	"strings"
	"testing"
)

var large = flag.Bool("large", false, "also search the bounds that take minutes and gigabytes")

var (
	// anyTwoSites is the rule that either store votes for its site.
	anyTwoSites = QuorumsOf(func(s Set) bool { return s.Sites() >= 2 })
	// lentSeat gives the absent site's seat to one standby, which today's change of voter set could do.
	lentSeat = weighted([Voters]int{PrimaryB: 1, PrimaryC: 1, StandbyB: 1})
)

func setOf(voters ...Voter) (s Set) {
	for _, v := range voters {
		s = s.With(v)
	}
	return s
}

func TestNoOrderOfEventsBreaksASlot(t *testing.T) {
	standing, begins, ends := [2]Quorums{StandingBy}, [2]Quorums{Today, StandingBy}, [2]Quorums{StandingBy, Today}
	bounds := map[string]bound{
		"a primary leads":       {quorums: standing, leaders: setOf(PrimaryB)},
		"the absent site leads": {quorums: standing, leaders: setOf(Away)},
		"two disks are lost":    {quorums: standing, losses: 2},
		"standing by begins":    {quorums: begins, oneCopy: true},
		"standing by ends":      {quorums: ends, oneCopy: true},
	}
	if *large {
		bounds["both primaries lead"] = bound{quorums: standing, leaders: setOf(PrimaryB, PrimaryC)}
		bounds["a primary and the absent site lead"] = bound{quorums: standing, leaders: setOf(Away, PrimaryC)}
		bounds["a disk is lost in a ballot"] = bound{quorums: standing, leaders: setOf(PrimaryB), losses: 1}
		bounds["it begins with two copies"] = bound{quorums: begins}
		bounds["it ends with two copies"] = bound{quorums: ends}
		bounds["it begins in a ballot"] = bound{quorums: begins, leaders: setOf(PrimaryB), oneCopy: true, unaware: setOf(Away)}
		bounds["it ends in a ballot"] = bound{quorums: ends, leaders: setOf(PrimaryB), oneCopy: true}
	}
	for name, b := range bounds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			states, violation, steps := explore(b)
			if t.Logf("%d states", states); violation != "" {
				t.Fatalf("%s, after\n%s", violation, strings.Join(steps, "\n"))
			}
		})
	}
}

func TestEveryRuleIsNeeded(t *testing.T) {
	standing := [2]Quorums{StandingBy}
	for _, c := range []struct {
		bound
		want string
	}{
		{bound{flaw: "either store votes for its site", quorums: [2]Quorums{anyTwoSites}}, "two outcomes"},
		{bound{flaw: "one standby has the absent site's seat", quorums: [2]Quorums{lentSeat}}, "one site"},
		{bound{flaw: twoSitesOpenZero, quorums: standing, leaders: setOf(PrimaryB)}, "two outcomes"},
		{bound{flaw: twoSitesPromise, quorums: standing, leaders: setOf(PrimaryB)}, "two outcomes"},
		{bound{flaw: twoSitesAnswer, quorums: standing}, "fresh"},
		{bound{flaw: standbyForgets, quorums: standing, leaders: setOf(PrimaryB), losses: 1}, "two outcomes"},
		{bound{flaw: twoOfThreeSeal, quorums: [2]Quorums{StandingBy, Today}, oneCopy: true}, "two outcomes"},
		{bound{flaw: recordsUntagged, quorums: [2]Quorums{Today, StandingBy}, unaware: setOf(Away)}, "two outcomes"},
	} {
		t.Run(string(c.flaw), func(t *testing.T) {
			t.Parallel()
			c.only = c.want
			states, violation, steps := explore(c.bound)
			if violation == "" {
				t.Fatalf("nothing found in %d states", states)
			}
			t.Logf("%s, in %d states, after\n%s", violation, states, strings.Join(steps, "\n"))
		})
	}
}

func TestStandingByOutlivesAnyOneSiteOrAnyOneMoreStore(t *testing.T) {
	for _, missing := range []Set{
		setOf(PrimaryB, StandbyB), setOf(PrimaryC, StandbyC),
		setOf(Away, PrimaryB), setOf(Away, PrimaryC), setOf(Away, StandbyB, StandbyC),
	} {
		if !StandingBy.Has(Everyone &^ missing) {
			t.Errorf("there is no quorum without %05b", missing)
		}
	}
}
