package cue

import (
	"strings"
	"testing"

	"lockstep/internal/media/scte35"
)

func TestABreakThatFollowsDirectlyCanBeEndedEarly(t *testing.T) {
	const out, in = scte35.Out, scte35.In
	first := sent(5, out, 1, 11, 6)
	for name, c := range map[string]struct {
		signals []Signal
		want    string
	}{
		"after its first second":       {[]Signal{first, sent(13, out, 1, 17, 4), sent(17.5, in, 1, 18.04, 0)}, "1 in 18.04s in slot 9"},
		"under its own id":             {[]Signal{first, sent(13, out, 2, 17, 4), sent(17.2, in, 2, 17.5, 0)}, "2 in 17.5s in slot 8"},
		"after the first one's return": {[]Signal{first, sent(12, in, 1, 17, 0), sent(13, out, 1, 17, 4), sent(17.2, in, 1, 17.5, 0)}, "1 in 17.5s in slot 8"},
	} {
		if got := play(t, false, c.signals...); !strings.HasSuffix(got, c.want) {
			t.Errorf("%s: %q; want it to end in %q", name, got, c.want)
		}
	}
}
