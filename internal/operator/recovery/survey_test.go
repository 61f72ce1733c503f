package recovery

import (
	"strings"
	"testing"

	"lockstep/internal/store"
)

func TestARecoveryIsPartialUntilEveryPackagerAndArchiveAnswersOrIsGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		unheard, archives, without, silent string
		partial                            bool
	}{
		"all answer":               {},
		"a store is down":          {unheard: "b", silent: "b"},
		"a packager is down":       {unheard: "p", silent: "p", partial: true},
		"it is given up":           {unheard: "p", without: "p"},
		"an archive fails":         {archives: "north", silent: "north", partial: true},
		"a region is given up":     {unheard: "p", archives: "north", without: "north"},
		"only its packager is":     {unheard: "p", archives: "north", without: "p", silent: "north", partial: true},
		"another node is given up": {unheard: "p", without: "b", silent: "p", partial: true},
	} {
		peers := []store.PeerStatus{{Name: "b", Role: "store", Live: c.unheard != "b"}, {Name: "p", Role: "packager", Place: "north", Live: c.unheard != "p"}}
		s := Survey{Stores: []Store{{Said: store.Status{LostState: true, Peers: peers}}}, Recorded: []store.Recorded{{Channel: "news"}}}
		s.weigh(map[string][]string{"news": strings.Fields(c.archives)}, strings.Fields(c.without))
		if strings.Join(s.Silent, " ") != c.silent || s.Recorded[0].Partial != c.partial {
			t.Errorf("%s: silent are %v, and the archives' word is %+v", name, s.Silent, s.Recorded[0])
		}
	}
}
