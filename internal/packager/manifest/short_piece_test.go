package manifest

import (
	"regexp"
	"strconv"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

var lastSegment = regexp.MustCompile(`(?s)timescale="(\d+)".*? d="(\d+)"[^<]*</SegmentTimeline>`)

// In a live MPD, dash.js leaves a Period once it is within 50 ms of the end of its last segment. The splice is 40 ms into a slot.
func TestNoLivePeriodEndsWithASegmentThatDashJSSkips(t *testing.T) {
	skipped := openbug.Expect(t, "dashjs-skips-a-short-piece", "dash.js skips")
	l := scheduled(Live, 3, config.Breaks{Split: true}, [3]time.Duration{2040, 7000})
	l.Rows[1].Tracks[0].Keyframes, l.Rows[1].Tracks[1].Keyframes = outcome.KeyframesAt(2), outcome.KeyframesAt(1)
	ends := lastSegment.FindAllStringSubmatch(string(MPD(l)), -1)
	if starts := periodStarts(l); starts != "0, 2.04 break" || len(ends) == 0 {
		t.Fatalf("the Periods start at %s, and have %d timelines", starts, len(ends))
	}
	for _, found := range ends {
		timescale, _ := strconv.Atoi(found[1])
		ticks, _ := strconv.Atoi(found[2])
		if lasts := time.Duration(ticks) * time.Second / time.Duration(timescale); lasts <= 50*time.Millisecond {
			skipped.Errorf("dash.js skips a last segment of %v", lasts)
		}
	}
}
