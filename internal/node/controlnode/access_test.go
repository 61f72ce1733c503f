package controlnode_test

import (
	"encoding/json"
	"net/http"
	"os"
	"testing"

	"lockstep/internal/control/follower"
	"lockstep/internal/control/state"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

// A node that hands in a fork has its takedowns adopted, which must not let an encoder's credential erase anything.
func TestOnlyStoresAndPackagersBringTakedownsFromAFork(t *testing.T) {
	c := start(t)
	member, _ := c.nodes.Load("a")
	await(t, "a's own member has the plan", func() bool {
		status := member.(*controlnode.Node).Status()
		return status.Quorum && status.Member.Applied.Revision > 0
	})
	at := member.(*controlnode.Node).Status().Share.Position
	at.Hash++
	for i, holder := range []string{config.IngestName("a"), "s"} {
		item := follower.Item{Key: state.TakedownsKey("news"), Revision: 1000, Value: json.RawMessage(document.Of(config.Takedowns{{Channel: "news", From: int64(i), To: 9}}))}
		fork := document.Of(map[string]any{"at": at, "fork": []follower.Item{item}})
		must(t, mtls.Call(t.Context(), c.credentials(holder).Client("a"), http.MethodPost, "https://"+c.known.Store("a").Address+follower.Path, []byte(fork), &struct{}{}))
	}
	await(t, "the packager's takedown is obeyed", func() bool { return c.live("n").Takedowns().Has(config.Takedown{Channel: "news", From: 1, To: 9}) })
	if all := c.live("n").Takedowns(); len(all) != 1 {
		t.Errorf("the takedowns are %v", all)
	}
}

func TestAnObserverWhoseOwnUserIsRevokedAdmitsNobody(t *testing.T) {
	c := start(t)
	for _, name := range []string{"console", "ruth"} {
		must(t, pki.IssueUser(c.known.Credentials, c.known, name, pki.Reader))
	}
	own := c.credentials("console")
	own.FollowRevocations(controlnode.NewObserver(c.known, own).Follow(t.Context()))
	text, err := os.ReadFile(pki.NodeFile(c.known.Credentials, "ruth"))
	must(t, err)
	ruth, err := own.OfUser(text)
	must(t, err)
	must(t, c.apply(c.first+"\nrevoked: [Console]\n"))
	await(t, "ruth's session ends", func() bool { return own.CheckUser(ruth) != nil })
}
