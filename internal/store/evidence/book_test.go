package evidence

import (
	"slices"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/test/openbug"
)

// site is the first site's book, of one track.
type site struct {
	Book
	next timeline.Slot
}

// play closes so many slots with the same evidence, and returns the last one's ranking.
func (s *site) play(slots int, set Set) (ranking Ranking) {
	for range slots {
		k := Key{Slot: s.next}
		s.Put(k, 0, s.WithHistory(0, set[0]))
		s.Put(k, 1, set[1])
		s.Put(k, 2, set[2])
		ranking = s.Case(k, 0, 1).Ranking
		s.next++
		s.Close(Scene{Now: s.next, KeepFrom: s.next - 10, PerSegment: 1, Milliseconds: 2000, Fate: func(Key) Fate { return Fate{Decided: true, Chosen: true} }})
	}
	return ranking
}

func TestASiteWithAnotherProgrammeStaysOffAirUntilItHasThisOne(t *testing.T) {
	var s site
	s.play(3, Set{other, good, good})
	for name, set := range map[string]Set{"the programme fades": {other, black, black}, "a site is down": {other, good}} {
		if s.play(5, set)[0].Reason != OtherProgramme {
			t.Errorf("it does not lose when %s", name)
		}
	}
	s.play(5, Set{good, good, good})
	if s.play(1, Set{good, black, black})[0].Level != 0 {
		t.Error("it still loses once it has had the programme")
	}
}

func TestAnotherEncodingOfTheProgrammeStillCoversForTwoBlackSites(t *testing.T) {
	var s site
	recoded := measured(9, e{Size: 1100, Luma: [8]byte{102}})
	s.play(9, Set{recoded, good, good})
	if s.play(1, Set{recoded, good})[0].Reason != OtherStream || s.play(1, Set{recoded, black, black})[0].Level != 0 {
		t.Error("it should lose to the feed's own stream, and win over black")
	}
}

func TestAnotherEncodingIsNoBadInputButDamageIs(t *testing.T) {
	pictures := func(fingerprint uint64, first, middle, luma byte) e {
		return measured(fingerprint, e{Pictures: 50, Samples: [8]byte{0: first, 4: middle}, Luma: [8]byte{luma}})
	}
	whole, recoded, sound := pictures(1, 1, 1, 100), pictures(2, 2, 2, 102), measured(3, e{})
	for name, c := range map[string]struct {
		pictures, sound e
		bad             bool
	}{
		"another encoding":              {recoded, measured(4, e{}), false},
		"whose pause is a block longer": {recoded, measured(4, e{Silent: 5}), false},
		"whose sound has gone":          {recoded, measured(4, e{Silent: 2000}), true},
		"a damaged keyframe":            {pictures(2, 2, 1, 100), sound, true},
		"other pictures":                {pictures(2, 2, 2, 110), sound, true},
		"other sound":                   {whole, measured(4, e{}), true},
	} {
		var s site
		for site, said := range (Set{c.sound, sound, sound}) {
			s.Put(Key{Track: 1}, outcome.Site(site), said)
		}
		s.play(1, Set{c.pictures, whole, whole})
		spells := s.Spells(5)
		if len(spells) == 0 || slices.ContainsFunc(spells, func(s Spell) bool { return s.Kind == Lost }) != c.bad {
			t.Errorf("%s: got %v", name, spells)
		}
	}
}

func TestASiteWithOtherSoundStaysOffAirInASilence(t *testing.T) {
	var s site
	sound, otherSound, silence := measured(1, e{}), measured(2, e{}), measured(3, e{Silent: 2000})
	s.play(30, Set{otherSound, sound, sound})
	if s.play(1, Set{otherSound, silence, silence})[0].Level == 0 {
		openbug.Expect(t, "likeness-goes-by-brightness", "other sound wins").Error("the other sound wins")
	}
}

func TestSpellsAreListedAndBounded(t *testing.T) {
	var s site
	s.play(3, Set{black, good, good})
	s.play(2, Set{black, black, black})
	s.play(2, Set{good, good, good})
	s.play(6, Set{frozen, frozen, frozen})
	s.play(1, Set{backup, backup, backup})
	want := []Spell{{Lost, "black", 0, 0, 3}, {Blank, "frozen", 0, 7, 13}, {Filled, "inactive input", 0, 13, 14}}
	if got := s.Spells(5); !slices.Equal(got, want) || !slices.Equal(Current(got, s.next, 1), want[1:]) {
		t.Errorf("got %v, want %v, of which the first is over", s.Spells(5), want)
	}
	for range 200 {
		s.play(1, Set{damaged, good, good})
		s.play(2, Set{good, good, good})
	}
	if len(s.Spells(5)) != maxSpells+2 || len(s.tracks[0].slots) > 10 {
		t.Errorf("it keeps %d spells and %d slots", len(s.Spells(5)), len(s.tracks[0].slots))
	}
}
