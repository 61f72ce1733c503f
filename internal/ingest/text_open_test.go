package ingest

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

func TestSubtitlesThatGainSlowlyAreABacklog(t *testing.T) {
	for _, perSlot := range []int64{2500, 4000} { // milliseconds of subtitles
		r, _ := textRig(t, config.WebVTT)
		from, owed := int64(0), true
		for n := range int64(8) {
			r.putSlot(video, 16+n)
			for ; from+2000 <= (n+1)*perSlot; from += 2000 {
				r.put(text, textFragment(said(from, from+2000, "Hello")))
			}
			r.pass(2 * time.Second)
			owed = owed && (n <= 2 || r.owes(text, from/2000))
		}
		if !owed && perSlot < 3000 {
			openbug.Expect(t, "slow-subtitle-backlog-given-up", "not owed").Error("at 1.25 times real time, the next slot is not owed")
		} else if !owed {
			t.Error("at twice real time, the next slot is not owed")
		}
	}
}
