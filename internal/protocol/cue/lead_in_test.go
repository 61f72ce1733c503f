package cue

import (
	"slices"
	"strings"
	"testing"

	"lockstep/internal/outcome"
)

func TestASlotCarriesTheRunningBreaksOfALeadInBesideItsOwn(t *testing.T) {
	running, over := Break{Event: 1, Opens: 1}, Break{Event: 2, Opens: 1, Closes: 5}
	for _, own := range [][]Break{nil, {{Event: 3}}} {
		if _, carried := LeadIn(Pack(own)); carried {
			t.Errorf("%+v alone has a lead-in", own)
		}
		for before, want := range map[outcome.Cues]outcome.Cues{{}: {}, Pack([]Break{over, running}): Pack([]Break{running})} {
			both := WithLeadIn(Pack(own), before, 10)
			if got, carried := LeadIn(both); !carried || got != want || !slices.Equal(Unpack(both), own) {
				t.Errorf("%+v and %+v came back as %+v and %+v", own, Unpack(want), Unpack(both), Unpack(got))
			}
		}
	}
	section := strings.Repeat("x", 1024)
	full := Pack(slices.Repeat([]Break{{Out: section, In: section}}, MaxBreaks))
	if WithLeadIn(full, full, 10) != full {
		t.Error("a lead-in was added that does not fit")
	}
}

func FuzzLeadIn(f *testing.F) {
	f.Add(WithLeadIn(outcome.Cues{}, Pack([]Break{{Event: 1}}), 10).Coded())
	f.Fuzz(func(t *testing.T, coded string) {
		if leadIn, _ := LeadIn(outcome.CuesOf(coded)); Pack(Unpack(leadIn)) != leadIn {
			t.Errorf("%x has a lead-in that cannot be read back", coded)
		}
	})
}
