//go:build system

package cluster

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"lockstep/internal/operator/local"
	"lockstep/test/rig"
)

func TestUpGoesBackToAnEarlierFileAndEarlierPorts(t *testing.T) {
	t.Parallel()
	const plain, expiring = "{name: ch001,", "{name: ch001, archive_retention: 1h,"
	dir, port := t.TempDir(), rig.Ports(t)
	edit := func(from, to string) {
		text, err := os.ReadFile(local.FileIn(dir))
		rig.Must(t, err)
		rig.Must(t, os.WriteFile(local.FileIn(dir), []byte(strings.Replace(string(text), from, to, 1)), 0o644))
	}
	expect := func(want string, args ...string) {
		t.Helper()
		output, err := rig.Lockstep(t, append(args, "--dir", dir)...)
		if err != nil || !strings.Contains(output, want) {
			t.Fatalf("%s gave %v, and no %q:\n%s", args, err, want, output)
		}
	}

	up, _ := rig.Up(t, rig.Binary(t), dir, "--port", strconv.Itoa(port), "--channels", "1")
	up.Stop()

	up, _ = rig.Up(t, rig.Binary(t), dir, "--port", strconv.Itoa(port+local.Ports/2))
	edit(plain, expiring)
	expect("committed", "apply", local.FileIn(dir))
	expect(expiring, "export")
	up.Stop()

	edit(expiring, plain)
	rig.Up(t, rig.Binary(t), dir, "--port", strconv.Itoa(port))
	expect(plain+" ladder", "export")
}
