package evidence

import (
	"slices"
	"testing"

	"lockstep/internal/media/timeline"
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
