package manifest

import (
	"regexp"
	"strconv"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/test/openbug"
)

// The rows and their records are as 1de96a6f decides them.
func TestAPeriodKeepsTheBandwidthThatAnEarlierReleaseStated(t *testing.T) {
	const published = 5_400_000
	ch := news()
	ch.First, ch.External = today, true
	h := history{ch, make([]int, 8)}
	stated := func(l Listing) int {
		bandwidth, _ := strconv.Atoi(string(regexp.MustCompile(`bandwidth="(\d+)`).FindSubmatch(MPD(l))[1]))
		return bandwidth
	}
	if got := stated(h.listing(Event, today, h.end(), false)); got != published {
		t.Errorf("a clear track states %d", got)
	}
	got := stated(keyed(h.listing(Event, today, h.end(), false), "vendor", func(timeline.Slot) byte { return 1 }, config.Widevine))
	if got < published || got > published*102/100 {
		t.Errorf("an encrypted track states %d", got)
	} else if got != published {
		openbug.Expect(t, "upgrade-rewrites-manifests", "has become").Errorf("%d has become %d", published, got)
	}
}
