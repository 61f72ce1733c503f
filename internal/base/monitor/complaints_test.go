package monitor

import (
	"log/slog"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachKindIsSaidOnceInAWhileWithItsCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		c := NewComplaints(slog.New(slog.NewTextHandler(&log, nil)))
		for channel := range 400 {
			c.Add("late", "channel", channel)
		}
		c.Add("full")
		time.Sleep(complainEvery)
		c.Add("late", "channel", 7)

		const want = "late channel=0 others_since_last=0\nfull others_since_last=0\nlate channel=7 others_since_last=399\n"
		if got := regexp.MustCompile(`.*msg=`).ReplaceAllString(log.String(), ""); got != want {
			t.Errorf("got:\n%swant:\n%s", got, want)
		}
	})
}
