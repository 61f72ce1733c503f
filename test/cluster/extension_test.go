//go:build system

package cluster

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/node/storenode"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/test/rig"
)

// A match's stores are down while it is extended, and then run while no node that knows of that does.
func TestAnExtensionThatNoStoreHearsOfIsNotCalledDone(t *testing.T) {
	t.Parallel()
	c := startApart(t, rig.Options{Channels: 2, Size: local.Size{Groups: 2}})
	ch := c.Config.Channels[1]
	isVoter := func(n config.Node) bool { return slices.Contains(c.Config.Voters(ch), n.Name) }
	voters, others := c.Processes.Where(isVoter), c.Processes.Where(func(n config.Node) bool { return !isVoter(n) })
	endAt := func(end time.Time) error {
		return c.call(http.MethodPatch, "/v1/channels/"+ch.Name, `{"end": `+stamp(end)+`}`)
	}
	old := ch.Start(ch.SlotFrom(time.Now().Add(16 * time.Second)))
	rig.Must(t, endAt(old.Add(-2*time.Second)))
	rig.Must(t, endAt(old)) // an extension, so two voters are now sure to have it

	voters.Kill()
	err := endAt(old.Add(time.Hour))
	if err == nil || !strings.Contains(err.Error(), "503") || !strings.Contains(err.Error(), "have yet to confirm") {
		t.Fatalf("with its stores down, the extension gave %v", err)
	}
	others.Kill()
	rig.Must(t, voters.Start())
	rig.Eventually(t, time.Minute, func() error {
		store := c.Config.Store(voters[0].Name)
		var status storenode.Status
		err := mtls.Call(t.Context(), c.creds.Client(store.Name), http.MethodGet, "https://"+store.Address+"/status", nil, &status)
		if err == nil && (len(status.Channels) == 0 || !status.Channels[0].Ended) {
			err = fmt.Errorf("%s has not ended the match: %+v", store.Name, status.Channels)
		}
		return err
	})

	rig.Must(t, others.Of("store").Start())
	rig.Must(t, others.Of("packager").Start())
	rig.Eventually(t, time.Minute, func() error {
		history, err := rig.Lockstep(t, "history", "--channel", ch.Name, "--dir", c.Dir)
		_, noted, _ := strings.Cut(history, "(cluster)")
		if err == nil && !strings.Contains(noted, old.UTC().Format(time.RFC3339)) {
			err = fmt.Errorf("the history lacks the true end:\n%s", history)
		}
		return err
	})
	err = endAt(old.Add(time.Hour))
	if err == nil || !strings.Contains(err.Error(), "it has ended") {
		t.Errorf("the repeated extension gave %v", err)
	}
}
