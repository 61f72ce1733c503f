//go:build system

package players

import (
	"context"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"lockstep/test/rig"
)

func TestConsoleInABrowser(t *testing.T) {
	t.Parallel()
	const channels = "12"
	dir := t.TempDir()
	_, up := rig.Up(t, rig.Binary(t), dir, "--channels", channels, "--port", strconv.Itoa(rig.Ports(t)))
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	if output, err := exec.CommandContext(ctx, "node", "console.js", up.Console, channels).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	// Two sites are down by now, and the command line asks no console.
	if list, err := rig.Lockstep(t, "status", "--dir", dir, "--incidents", "--channel", "ch002"); err != nil || !strings.Contains(list, "with a gap") {
		t.Errorf("the gap is not listed: %v\n%s", err, list)
	}
}
