//go:build system

package inputs

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/test/rig"
)

func TestTheBestCopyGoesOnAir(t *testing.T) {
	t.Parallel()
	Tell(t, slices.Concat(EvidenceStories, []Story{blackProgramme})...)
}

var blackProgramme = Story{Channel{Name: "all-black", Others: []Programme{blackAndSilent}}, func(t *testing.T, f *Feed) {
	f.Primary.Splice(blackAndSilent)
	slots := f.Published(t, 1, 6)
	for _, s := range slots {
		if s.Lost() || s.Black != PerSlot || s.Silent < time.Second {
			t.Fatalf("slot %d is not black and silent:\n%s", s.Number, slots)
		}
	}
	f.expectReason(t, "the programme has been black for", "the programme has been silent for")
	incidents := f.statusClient().Incidents(t.Context(), f.Channel).Text()
	rig.Must(t, lacking(incidents, []string{"the programme was black"}))
	if strings.Contains(incidents, " late ") {
		t.Errorf("it was late:\n%s", incidents)
	}
}}
