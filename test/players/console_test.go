//go:build system

package players

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/test/rig"
)

func TestConsoleInABrowser(t *testing.T) {
	t.Parallel()
	const channels = "12"
	dir := t.TempDir()
	_, up := rig.Up(t, rig.Binary(t), dir, "--channels", channels, "--port", strconv.Itoa(rig.Ports(t)))
	if said, err := rig.Lockstep(t, "channel", "set", "--dir", dir, "ch003", "thumbnails=true"); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	if output, err := exec.CommandContext(ctx, "node", "console.js", up.Console, channels).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	// Two sites are down by now, and the command line asks no console.
	if list, err := rig.Lockstep(t, "status", "--dir", dir, "--incidents", "--channel", "ch002"); err != nil || !strings.Contains(list, "with a gap") {
		t.Errorf("the gap is not listed: %v\n%s", err, list)
	}

	for _, p := range up.Processes {
		if p.Place == "ashford" {
			rig.Background(t, p.Argv...)
		}
	}
	rig.Eventually(t, time.Minute, func() error {
		_, report, err := rig.Get(t, http.DefaultClient, up.Console+"api/report")
		if err == nil && !bytes.Contains(report, []byte(`{"ashford":"none","brennan-point":"kill","coralline":"start"}`)) {
			return fmt.Errorf("a site was started from outside, and the console says %s", report)
		}
		return err
	})
}

func TestAControlRoomRunsAMatchInABrowser(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{Channels: 10, BitrateScale: 0.01, Edit: func(c *config.Cluster) {
		c.Outputs, c.Sites[0].Encoders[0].Push = []config.Output{{Name: "abroad"}}, fmt.Sprint("127.0.0.1:", local.PortOf(c)+local.Ports-3)
	}})
	for name, role := range map[string]string{"console": "reader", "wall": "reader", "maria": "operator"} {
		c.Run("certs", "user", name, "--role", role)
	}
	// One more channel than an incident names has a gap.
	for _, ch := range c.Config.Channels[1:] {
		c.Run("drop", "--sites", strings.Join(local.SiteNames[:], ","), "--channel", ch.Name, "--for", "300ms")
	}
	address, certificate := fmt.Sprint("127.0.0.1:", c.Port), pki.NodeFile(c.Config.Credentials, "source")
	console := rig.Background(t, rig.Binary(t), "console", "--dir", c.Dir, "--user", "console", "--listen", address, "--tls-cert", certificate, "--tls-key", certificate)
	rig.Eventually(t, time.Minute, func() error {
		rig.Must(t, console.Failure())
		printed, err := console.LogTail()
		if err == nil && !strings.Contains(printed, "https://"+address+"/") {
			return fmt.Errorf("it has printed %q", printed)
		}
		return err
	})

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	output, err := exec.CommandContext(ctx, "node", "console-room.js", "https://"+address+"/", rig.Binary(t), c.Dir, c.Config.Credentials).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
