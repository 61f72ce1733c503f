package api

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/protocol/voterset"
	"lockstep/test/openbug"
)

func TestAFileWithAnUnheardExtensionIsNotDoneWhateverElseItChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, planText(1, ""))
		file := func(end, more string) string {
			return c.application(more+strings.Replace(planText(1, ""), "name: news,", "name: news, end: "+end+",", 1), "")
		}
		later := c.in(time.Hour)
		c.admin().expect(200, "POST /v1/apply", file(c.in(time.Minute), ""))
		c.endsAre(voterset.Ending{})
		c.admin().expect(503, "POST /v1/apply", file(later, ""))
		if got := c.admin().call("POST /v1/apply", file(later, "revoked: [maria]\n")); got.Code != 503 {
			openbug.Expect(t, "edited-file-hides-an-unheard-extension", "it got 200").Errorf("it got %d %s", got.Code, got.Body)
		}
	})
}
