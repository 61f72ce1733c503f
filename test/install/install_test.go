//go:build system

// Package install tests the ways to get lockstep onto a machine and to run it there.
package install

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"lockstep/internal/base/monitor"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/test/rig"
)

func run(t *testing.T, dir string, argv ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Dir = dir
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", argv, err, output)
	}
	return string(output)
}

func clone(t *testing.T) string {
	dir := t.TempDir()
	run(t, dir, "git", "clone", "--quiet", rig.Root(t), ".")
	return dir
}

// expectWorking runs a cluster with a program whose checkout is gone.
func expectWorking(t *testing.T, program string) {
	dir := t.TempDir()
	_, d := rig.Up(t, program, dir, "--channels", "1", "--port", strconv.Itoa(rig.Ports(t)))
	if status, page, err := rig.Get(t, http.DefaultClient, d.Console); status != http.StatusOK || !strings.Contains(string(page), "<html") {
		t.Errorf("the console answered %d, %v", status, err)
	}
	run(t, dir, program, "check", "--dir", ".", "--for", "6s")
}

func TestFromAClone(t *testing.T) {
	t.Parallel()
	checkout, bin := clone(t), t.TempDir()
	run(t, checkout, "env", "GOBIN="+bin, "go", "install", "-trimpath", "./cmd/lockstep")
	rig.Must(t, os.RemoveAll(checkout))
	expectWorking(t, filepath.Join(bin, "lockstep"))
}

// expectLinksResolve checks the manual's links to other files.
func expectLinksResolve(t *testing.T, root string) {
	for page := range strings.FieldsSeq(run(t, root, "find", root, "-name", "*.md")) {
		text, err := os.ReadFile(page)
		rig.Must(t, err)
		for _, link := range regexp.MustCompile(`\]\(([^#:)]+)[#)]`).FindAllSubmatch(text, -1) {
			if _, err := os.Stat(filepath.Join(filepath.Dir(page), string(link[1]))); err != nil {
				t.Errorf("%s links to %s", page, link[1])
			}
		}
	}
}

func TestFromAReleaseArchive(t *testing.T) {
	t.Parallel()
	checkout, dir := clone(t), t.TempDir()
	run(t, checkout, "deploy/release.sh", dir, runtime.GOOS+"/"+runtime.GOARCH)
	version := monitor.Release + "+" + run(t, checkout, "git", "rev-parse", "HEAD")[:8]
	rig.Must(t, os.RemoveAll(checkout))
	run(t, dir, "sh", "-c", "sha256sum --check SHA256SUMS && tar --strip-components=1 -xzf lockstep-"+version+"-linux-*.tar.gz")
	run(t, dir, "test", "-s", "LICENSE", "-a", "-s", "THIRD-PARTY-LICENSES", "-a", "-s", "docs/deployment.md", "-a", "!", "-e", "journal")
	expectLinksResolve(t, dir)
	program := filepath.Join(dir, "lockstep")
	if said := run(t, dir, program, "--version"); said != "lockstep "+version+"\n" {
		t.Errorf("release %s calls itself %q", version, said)
	}
	expectWorking(t, program)

	units, err := filepath.Glob(filepath.Join(dir, "deploy", "systemd", "*.service"))
	if len(units) != 3 {
		t.Fatal(units, err)
	}
	for _, unit := range units {
		run(t, dir, "sed", "-i", "s|/usr/local/bin/lockstep|"+program+"|", unit)
		if complaints := run(t, dir, "systemd-analyze", "verify", unit); strings.Contains(complaints, "lockstep") {
			t.Error(complaints)
		}
	}
}

// Each host is a loopback address and a folder that holds only what the guide says to copy there.
func TestDeploymentGuide(t *testing.T) {
	t.Parallel()
	program, office := rig.Binary(t), t.TempDir()
	run(t, office, program, "init", "--port", strconv.Itoa(rig.Ports(t)), "--channels", "4", "--bitrate-scale", "0.02", "--start-in", "3s",
		"--stores", "ashford=127.0.0.11,127.0.0.12", "--stores", "brennan-point=127.0.0.13", "--stores", "coralline=127.0.0.14",
		"--packagers", "north=127.0.0.15", "--packagers", "south=127.0.0.16", "--source", "127.0.0.15")
	cluster, err := config.Load(filepath.Join(office, "cluster.yaml"))
	rig.Must(t, err)
	for i := 11; i <= 16; i++ {
		host, dir := fmt.Sprint("127.0.0.", i), t.TempDir()
		files := []string{"cluster.yaml", pki.TrustFile("certs")}
		for _, node := range cluster.Nodes() {
			if node.Host() == host {
				files = append(files, pki.NodeFile("certs", node.Name))
			}
		}
		run(t, office, append([]string{"cp", "--parents", "-t", dir}, files...)...)
		rig.Background(t, program, "host", "--config", filepath.Join(dir, "cluster.yaml"), "--host", host, "--format")
	}
	time.Sleep(time.Until(cluster.Channels[0].Start(cluster.Channels[0].First + 2)))
	rig.Eventually(t, 30*time.Second, func() error {
		if output, err := rig.Lockstep(t, "status", "--config", filepath.Join(office, "cluster.yaml")); err != nil {
			return fmt.Errorf("%w\n%s", err, output)
		}
		return nil
	})
	run(t, office, program, "check", "--config", "cluster.yaml", "--for", "6s")

	if output, err := rig.Lockstep(t, "init", filepath.Join(office, "cluster.yaml")); err == nil || !strings.Contains(output, "exists already") {
		t.Errorf("a second init gave %v: %s", err, output)
	}
}
