package api

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/protocol/voterset"
	"lockstep/test/openbug"
)

func TestACallWhoseExtensionCameTooLateChangesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, planText(1, ""))
		c.admin().expect(200, "PATCH /v1/channels/news", `{"end": `+c.in(time.Minute)+`}`)
		c.endsAre(voterset.Ending{Decided: c.slotIn(time.Minute)}, "c-store-0")
		got := c.admin().expect(502, "PATCH /v1/channels/news", `{"priority": 7, "end": `+c.in(time.Hour)+`}`)
		switch {
		case c.plan().Channel("news").Keys.Keys()["priority"] == nil:
		case strings.Contains(got.Body.String(), "other changes stand"):
			openbug.Expect(t, "late-extension-makes-half-a-change", "has changed").Error("the priority has changed")
		default:
			t.Errorf("the priority has changed, and the answer is %s", got.Body)
		}
	})
}
