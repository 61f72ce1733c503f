package status

import (
	"errors"
	"strings"
	"testing"

	"lockstep/internal/node/controlnode"
	"lockstep/internal/node/storenode"
)

func TestUnformattedStoresAreToldToBeFormatted(t *testing.T) {
	c := cluster()
	c.Channels = nil
	got := healthy(c)
	for name := range got.stores {
		got.stores[name] = &answer[storenode.Status]{err: errors.New("it answered 503: " + controlnode.WaitsForPlan)}
	}
	report := sumUp(c, got, now)
	if text := report.Text(false); !strings.Contains(text, "`lockstep format`") || report.Sites[0].Needed == "" {
		t.Errorf("site a is needed because %q:\n%s", report.Sites[0].Needed, text)
	}
}
