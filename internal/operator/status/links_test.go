package status

import (
	"strings"
	"testing"

	"lockstep/internal/node/storenode"
)

func TestALossyLinkIsNotedAndOneThatIsTooNarrowMakesTheThirdSiteNeeded(t *testing.T) {
	c := cluster()
	for carried, want := range map[int64]struct {
		state         State
		text, mayStop string
	}{
		6e6: {OK, "loses packets to c-1, and makes up", "abc"},
		2e6: {Degraded, "its link to c-1 loses too many packets", "ac"},
	} {
		got := healthy(c)
		got.stores["a-1"].said.LossyLinks = []storenode.LossyLink{{To: "c-1", PerConnection: 1e5, Carried: carried, Needed: 2e6}}
		report, mayStop := sumUp(c, got, now), ""
		for _, site := range report.Sites {
			if site.Needed == "" {
				mayStop += site.Name
			}
		}
		if text := report.Text(false); report.State != want.state || mayStop != want.mayStop || !strings.Contains(text, want.text) {
			t.Errorf("with %d bytes a second, %q may stop:\n%s", carried, mayStop, text)
		}
	}
}
