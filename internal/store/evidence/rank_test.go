package evidence

import (
	"math/rand/v2"
	"testing"

	"lockstep/internal/outcome"
)

type e = outcome.Evidence

func measured(fingerprint uint64, said e) e {
	said.Measured, said.Fingerprint = true, fingerprint
	if said.Size == 0 {
		said.Size = 1000
	}
	return said
}

func scored(score uint8) e { return e{Scored: true, Score: score} }

var (
	good    = measured(1, e{Luma: [8]byte{100}})
	black   = measured(2, e{Black: 2000})
	frozen  = measured(3, e{Frozen: 2000})
	damaged = measured(4, e{Size: 900, Luma: good.Luma})
	other   = measured(5, e{Size: 1100, Luma: [8]byte{200}})
	backup  = measured(6, e{Input: 1})
)

func TestRank(t *testing.T) {
	for name, c := range map[string]struct {
		set  Set
		want Ranking
	}{
		"all agree":                           {Set{good, good, good}, Ranking{}},
		"the programme is black":              {Set{black, black, black}, Ranking{}},
		"two black sites agree":               {Set{black, black, good}, Ranking{{1, Black}, {1, Black}}},
		"one black picture":                   {Set{measured(7, e{Black: 20}), measured(7, e{Black: 20}), good}, Ranking{{1, Black}, {1, Black}}},
		"a little more silence":               {Set{measured(7, e{Silent: 2000}), measured(7, e{Silent: 2000}), measured(8, e{Silent: 1900})}, Ranking{{1, Silent}, {1, Silent}}},
		"three levels":                        {Set{frozen, damaged, good}, Ranking{{2, Frozen}, {1, Smaller}}},
		"larger, but outvoted":                {Set{other, good, good}, Ranking{{2, Outvoted}}},
		"two are thinned alike":               {Set{measured(7, e{Pictures: 50}), measured(7, e{Pictures: 50}), measured(8, e{Pictures: 100})}, Ranking{{1, Thinned}, {1, Thinned}}},
		"another programme has more pictures": {Set{good, good, measured(8, e{Pictures: 100})}, Ranking{2: {2, Outvoted}}},
		"the smaller of two":                  {Set{damaged, {}, good}, Ranking{{1, Smaller}}},
		"the larger is another stream":        {Set{measured(5, e{Size: 1100, OtherStream: true}), {}, good}, Ranking{{1, OtherStream}}},
		"the backup only fills":               {Set{backup, backup, black}, Ranking{{1, InactiveInput}, {1, InactiveInput}}},
		"a still programme beats black":       {Set{black, black, frozen}, Ranking{{1, Black}, {1, Black}}},
		"a frozen site in a fade":             {Set{black, black, measured(3, e{Frozen: 2000, Losses: 4})}, Ranking{2: {2, Outvoted}}},
		"another programme in a fade":         {Set{black, black, measured(5, e{OtherProgramme: true})}, Ranking{2: {2, OtherProgramme}}},
		"damage stirs a still programme":      {Set{frozen, frozen, measured(4, e{Frozen: 1920})}, Ranking{2: {2, Outvoted}}},
		"one payload, measured two ways":      {Set{measured(1, e{Frozen: 40}), good, good}, Ranking{}},
		"scores within the margin":            {Set{scored(86), scored(95), scored(90)}, Ranking{}},
		"scores beyond it":                    {Set{scored(20), scored(95), scored(85)}, Ranking{{2, LowScore}, {}, {1, LowScore}}},
		"a score beside our own measures":     {Set{scored(90), good, good}, Ranking{}},
		"a poor score beside them":            {Set{scored(10), good, good}, Ranking{{2, LowScore}}},
		"a good score beside black":           {Set{scored(90), black, black}, Ranking{{}, {1, Black}, {1, Black}}},
	} {
		if got := Rank(c.set, 0); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestSomeCopyAlwaysWinsWhicheverSiteHasIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	kinds := []e{{}, good, black, frozen, damaged, other, backup, scored(10), scored(90)}
	for range 5000 {
		var set Set
		for site := range set {
			set[site] = kinds[random.IntN(len(kinds))]
			set[site].Losses, set[site].OtherStream, set[site].OtherProgramme = uint8(random.IntN(2)), random.IntN(4) == 0, random.IntN(4) == 0
		}
		c := Case{Set: set, Ranking: Rank(set, 0)}
		best, stated := c.best()
		turned := Rank(Set{set[1], set[2], set[0]}, 0)
		if best.Stated() != (stated > 0) || c.Ranking != (Ranking{turned[2], turned[0], turned[1]}) {
			t.Fatalf("%+v ranks as %v, and turned by one site as %v", set, c.Ranking, turned)
		}
	}
}

func TestHowLongTheThirdSiteIsAwaited(t *testing.T) {
	for name, c := range map[string]struct {
		set    Set
		latest e
		want   Wait
	}{
		"two agree":                         {Set{good, good}, good, NoWait},
		"two good scores":                   {Set{scored(90), scored(70)}, scored(90), NoWait},
		"one alone":                         {Set{good}, good, CheckWait},
		"one score alone":                   {Set{scored(90)}, scored(90), BriefWait},
		"one alone that lost before":        {Set{measured(5, e{Losses: 1})}, good, LongWait},
		"one is black":                      {Set{good, black}, good, CheckWait},
		"two differ only in size":           {Set{good, other}, good, LongWait},
		"two have gone black":               {Set{black, black}, good, LongWait},
		"two poor scores":                   {Set{scored(10), scored(10)}, scored(90), LongWait},
		"the programme is black":            {Set{black, black}, black, BriefWait},
		"two have the inactive input":       {Set{backup, backup}, good, GapWait},
		"another programme outranks a fill": {Set{measured(5, e{OtherProgramme: true}), backup}, good, ProgrammeWait},
	} {
		known := Case{Set: c.set, Ranking: Rank(c.set, 0), Expected: 0b111, Latest: Set{2: c.latest}}
		if got := known.Awaits(2); got != c.want {
			t.Errorf("%s: got wait %d, want %d", name, got, c.want)
		}
	}
}
