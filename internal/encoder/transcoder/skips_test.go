package transcoder_test

import (
	"testing"
	"time"
)

func TestAFeedLosesNoPictureAsItFollowsClocksThatArePutForward(t *testing.T) {
	t.Parallel()
	for _, kind := range feedKinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			r := newFeedOf(t, kind)
			r.send(4*perSlot + 17)
			for _, p := range r.at {
				p.skew = time.Hour
			}
			r.send(16 * perSlot)
			r.expectAll(0, 1, 2)
			for site, p := range r.at {
				if ahead := r.ahead(site); ahead.Abs() > r.cfg.SegmentDuration() || len(p.copies[1]) < len(p.copies[0])-1 {
					t.Errorf("site %d is %v ahead of its clock, with %d slots of pictures and %d of sound", site, ahead, len(p.copies[0]), len(p.copies[1]))
				}
			}
		})
	}
}
