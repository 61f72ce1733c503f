//go:build system

package cluster

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/test/rig"
)

func TestOnlyAnAdminKeepsLessAndARevokedUserIsShutOut(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{})
	c.Run("certs", "user", "watcher", "--role", "reader")
	c.Run("certs", "user", "maria", "--role", "operator")
	edited := func(edit func(*config.Cluster)) []byte {
		next, err := config.Load(c.File)
		rig.Must(t, err)
		edit(next)
		return config.Marshal(next)
	}
	// The operators' copy lies apart, so that no node reads it.
	own, file := filepath.Join(t.TempDir(), "cluster.yaml"), filepath.Join(t.TempDir(), "new.yaml")
	first, err := os.ReadFile(c.File)
	rig.Must(t, err)
	rig.Must(t, os.WriteFile(own, first, 0o600))
	apply := func(user string, text []byte) (string, error) {
		rig.Must(t, os.WriteFile(file, text, 0o600))
		return rig.Lockstep(t, "apply", file, "--config", own, "--user", user)
	}
	hold := func(next *config.Cluster) { next.Channels[0].Holds = []config.Hold{{From: time.Unix(1e9, 0)}} }

	output, err := apply("watcher", edited(hold))
	if err == nil || !strings.Contains(output, "watcher has the role reader") {
		t.Errorf("a reader's apply gave %v: %s", err, output)
	}
	output, err = apply("maria", edited(hold))
	if err != nil {
		t.Fatalf("an operator could not add a hold: %s", output)
	}
	if output = c.Run("export", "--user", "watcher"); !strings.Contains(output, "holds") {
		t.Errorf("a reader did not get the plan in force: %s", output)
	}

	// The store refuses by itself, and not only the command.
	store := c.Config.Sites[0].Stores[0]
	status, text := send(t, c.Credentials("maria").Client(store.Name), http.MethodPatch, "https://"+store.Address+"/v1/channels/ch001", []byte(`{"holds": null}`))
	if status != http.StatusForbidden || !strings.Contains(text, "only an admin may shorten") {
		t.Errorf("an operator's file without the hold got %d %s", status, text)
	}

	output, err = apply("operator", edited(func(next *config.Cluster) { hold(next); next.Revoked = []string{"maria"} }))
	if err != nil {
		t.Fatalf("an admin could not revoke: %s", output)
	}
	for _, node := range c.Config.Nodes() {
		if node.Role == "encoder" {
			continue
		}
		url := "https://" + node.Address + "/status"
		rig.Eventually(t, 10*time.Second, func() error {
			err := mtls.Call(t.Context(), c.Credentials("maria").Client(node.Name), http.MethodGet, url, nil, &struct{}{})
			if mtls.StatusOf(err) != http.StatusForbidden || !strings.Contains(err.Error(), "maria has been revoked") {
				return errors.Join(errors.New(node.Name+" does not tell a revoked user so"), err)
			}
			return nil
		})
		_, _, err = rig.Get(t, c.Credentials("watcher").Client(node.Name), url)
		rig.Must(t, err)
	}
	output, err = apply("operator", edited(hold))
	if err != nil || !strings.Contains(c.Run("export"), "maria") {
		t.Errorf("a file without `revoked` should leave the user out, and gave %v: %s", err, output)
	}
	if said, _ := rig.Lockstep(t, "status", "--dir", c.Dir); strings.Contains(said, "revoked") {
		t.Errorf("refusing a revoked user counts against a site:\n%s", said)
	}
}
