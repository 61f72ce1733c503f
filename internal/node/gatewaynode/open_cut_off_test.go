package gatewaynode

import (
	"testing"
	"testing/synctest"
	"time"

	"lockstep/test/openbug"
)

func TestASenderThatComesBackToACutOffSiteIsSentOnToAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		marked := openbug.Expect(t, "sender-stays-at-a-cut-off-site", "is still kept")
		alone := school
		alone.Alone = true
		g := wanting(alone)
		wait := func(d time.Duration) {
			for range d / noticeEvery {
				time.Sleep(noticeEvery)
				g.lookOver()
			}
		}
		wait(2 * unwantedLasts)
		p := admitted(t, g)
		if wait(3 * unwantedLasts); p.ctx.Err() == nil {
			marked.Errorf("the push is still kept after %v", 3*unwantedLasts)
		}
	})
}
