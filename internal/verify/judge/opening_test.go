package judge

import (
	"testing"
	"time"
)

func TestAGapOpensAChannelOnlyIfItsSlotStartedUnfed(t *testing.T) {
	start := endOf(victim - 1)
	for name, c := range map[string]struct {
		fed           time.Time
		gaps, opening int
	}{
		"nobody knows when it was fed": {time.Time{}, 1, 0},
		"fed in time":                  {time.Unix(0, start-50*ms), 1, 0},
		"fed late":                     {time.Unix(0, start+50*ms), 0, 1},
	} {
		s := healthy()
		s.gap()
		s.Faults.Fed = c.fed
		report := verdictOn(t, s)
		if seen := report.Seen; seen.Gaps != c.gaps || seen.OpeningGaps != c.opening || report.ByKind[AvoidableGap] != 1 {
			t.Errorf("%s: want %d gaps and %d opening ones, and no excuse:\n%v", name, c.gaps, c.opening, report)
		}
	}
}
