//go:build system

package players

import (
	"context"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"lockstep/test/rig"
)

func TestConsoleInABrowser(t *testing.T) {
	t.Parallel()
	const channels = "12"
	_, up := rig.Up(t, rig.Binary(t), t.TempDir(), "--channels", channels, "--port", strconv.Itoa(rig.Ports(t)))
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	if output, err := exec.CommandContext(ctx, "node", "console.js", up.Console, channels).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
