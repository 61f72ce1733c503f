package evidence

import (
	"slices"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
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

// encodingOf returns evidence of sound, or of pictures that are all as bright. Each programme has its peak in another place.
func encodingOf(programme, encoding byte, pictures bool) e {
	said := e{Samples: [8]byte{programme, encoding, 4: programme, 5: encoding}}
	said.Outline.Change[6*programme] = 100 + encoding
	if pictures {
		said.Pictures, said.Luma = 50, good.Luma
	}
	return measured(uint64(programme)<<8|uint64(encoding), said)
}

var (
	commentary, recodedCommentary, otherCommentary = encodingOf(1, 1, false), encodingOf(1, 2, false), encodingOf(2, 1, false)
	silence                                        = measured(3, e{Silent: 2000})
)

func TestASiteWithOtherSoundStaysOffAirInASilence(t *testing.T) {
	for name, third := range map[string]e{"one encoding": commentary, "two encodings": recodedCommentary} {
		var s site
		if s.play(1, Set{otherCommentary, commentary, third})[0].Reason != Outvoted {
			t.Errorf("%s: the other sound is not outvoted", name)
		}
		s.play(30, Set{otherCommentary, commentary, third})
		s.play(5, Set{silence, silence, silence})
		s.play(1, Set{encodingOf(1, 3, false), commentary, third}) // alike by chance
		if s.play(1, Set{otherCommentary, silence, silence})[0].Level == 0 {
			t.Errorf("%s: the other sound wins", name)
		}
		if s.WithHistory(1, good).OtherProgramme {
			t.Errorf("%s: it counts against the site's other tracks", name)
		}
		s.play(3, Set{encodingOf(1, 3, false), commentary, third})
		if s.play(1, Set{encodingOf(1, 3, false), silence, silence})[0].Level != 0 {
			t.Errorf("%s: with the right sound again, it does not cover for two silent sites", name)
		}
	}
}

func TestASiteWithOtherPicturesThatAreAsBrightStaysOffAirInAFade(t *testing.T) {
	var s site
	ours, theirs := encodingOf(1, 1, true), encodingOf(2, 1, true)
	s.play(3, Set{theirs, ours, ours})
	if s.play(1, Set{theirs, black, black})[0].Reason != OtherProgramme {
		t.Error("the other pictures win")
	}
}

func TestAnotherEncodingOfSoundAloneIsNoBadInput(t *testing.T) {
	var s site
	s.play(9, Set{recodedCommentary, commentary, commentary})
	if got := s.Spells(5); !slices.Equal(got, []Spell{{Differs, "another encoding", 0, 0, 9}}) {
		t.Errorf("got %v", got)
	}
}

func TestDamageThatKeepsTheSizeStillLosesWhenTheThirdSiteIsLate(t *testing.T) {
	var s site
	flipped := measured(9, e{Luma: good.Luma})
	s.play(1, Set{flipped, good, good})
	if s.play(1, Set{flipped, good})[0].Level == 0 {
		t.Error("it is level with the whole copy")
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
