package controlnode_test

import (
	"slices"
	"testing"

	"lockstep/internal/node/controlnode"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

func TestACommandFindsTheMembersThatHaveReplacedThoseOfItsFile(t *testing.T) {
	c := start(t)
	// The former members have no address. Only a member can say that the file's last channel is not archived.
	stale, err := config.Parse([]byte(c.first+sport), c.dir)
	must(t, err)
	for i, site := range stale.Sites {
		stale.Sites[i].Stores = slices.Insert(site.Stores, 0, config.Store{Name: "former-" + site.Name, Site: site.Stores[0].Site})
	}
	await(t, "it has a member's plan", func() bool {
		return controlnode.NewObserver(stale, c.credentials(pki.OperatorName)).Plan(t.Context(), controlnode.AllArchived).Channel("sport") == nil
	})
}
