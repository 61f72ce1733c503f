//go:build system

package cluster

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lockstep/internal/control/client"
	"lockstep/test/rig"
)

func TestEveryCommandSaysThatAChannelDoesNotExist(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{Channels: 1})
	c.Run("channel", "get", "ch001") // so there is a quorum
	for _, command := range []string{"status", "archive list", "clip --start 1700000000 --end 1700000002 -o " + filepath.Join(c.Dir, "x.mp4")} {
		output, err := rig.Lockstep(t, append(strings.Fields(command), "--channel", "nope", "--dir", c.Dir)...)
		if exit, _ := errors.AsType[*exec.ExitError](err); exit == nil || exit.ExitCode() != client.ExitNotFound || strings.Contains(output, "quorum") {
			t.Errorf("%s: %v\n%s", command, err, output)
		}
	}
}

func TestNodesAndFormatTakeTheirFileFromTheEnvironment(t *testing.T) {
	t.Parallel()
	missing := filepath.Join(t.TempDir(), "missing.yaml")
	for _, command := range []string{"format", "store", "packager", "encoder"} {
		cmd := exec.CommandContext(t.Context(), rig.Binary(t), command, "--name", "any")
		cmd.Env = append(os.Environ(), "LOCKSTEP_CONFIG="+missing)
		if output, _ := cmd.CombinedOutput(); !strings.Contains(string(output), missing) {
			t.Errorf("%s does not look for that file:\n%s", command, output)
		}
	}
}
