package status

import (
	"errors"
	"testing"
	"time"

	"lockstep/internal/node/storenode"
	"lockstep/internal/plan/config"
)

func TestAStoreIsRetiredOnlyOnceItsSlotsAreArchived(t *testing.T) {
	at := time.Unix(1000, 0)
	site := config.Site{Name: "a", Stores: []config.Store{{Name: "old", Until: at.Add(-time.Second)}}}
	got := answers{stores: map[string]*answer[storenode.Status]{"old": {err: errors.New("refused")}, "peer": {}}}
	if p := sitePlace(site, got, nil, Control{}, at); p.State != OK {
		t.Errorf("with nothing left to archive, the site is %s", p.State)
	}
	got.stores["peer"].said.Disk.Missing = []string{"old"}
	if p := sitePlace(site, got, nil, Control{}, at); p.State != Down {
		t.Errorf("with its slots not archived, the site is %s", p.State)
	}
}
