//go:build system

// Package upgrade_test opens what the first release left on its disks.
package upgrade_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lockstep/internal/node/storenode"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"

	"lockstep/internal/transport/pki"
)

// released is described in its README. It must never be rewritten.
const released = "testdata/v1"

// releasedPort is the first port in its cluster file.
const releasedPort = 11300

type cluster struct {
	*local.Cluster
	t *testing.T
}

func read(t *testing.T, name string) []byte {
	content, err := os.ReadFile(filepath.Join(released, name))
	rig.Must(t, err)
	return content
}

// unpack lays out the released disks and cluster file, changing only the ports.
func unpack(t *testing.T) cluster {
	t.Parallel()
	dir, port := t.TempDir(), rig.Ports(t)
	if output, err := exec.CommandContext(t.Context(), "tar", "-xzf", filepath.Join(released, "disks.tar.gz"), "-C", dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	text := regexp.MustCompile(`:\d{5}'`).ReplaceAllFunc(read(t, "cluster.yaml"), func(old []byte) []byte {
		was, _ := strconv.Atoi(string(old[1:6]))
		return fmt.Appendf(nil, ":%d'", port+was-releasedPort)
	})
	file := local.FileIn(dir)
	rig.Must(t, os.WriteFile(file, text, 0o600))
	cfg, err := config.Load(file)
	rig.Must(t, err)
	rig.Must(t, pki.Issue(cfg.Credentials, cfg))
	c := cluster{local.New(cfg, local.Options{Binary: rig.Binary(t), Logs: filepath.Join(dir, "logs"), File: local.OneFile(file)}), t}
	t.Cleanup(func() {
		c.Processes.Kill()
		for _, p := range c.Processes {
			if tail, err := p.LogTail(); err == nil && t.Failed() {
				t.Logf("%s's log ends with:\n%s", p.Name, tail)
			}
		}
	})
	return c
}

// await waits until every region answers a path with a body that passes the check.
func (c cluster) await(path string, check func(body []byte) error) {
	c.t.Helper()
	for _, p := range c.Config.Packagers() {
		rig.Eventually(c.t, time.Minute, func() error {
			status, body, err := rig.Get(c.t, http.DefaultClient, p.ViewerURL()+path)
			if err == nil && status == http.StatusOK {
				err = check(body)
			}
			if err != nil || status != http.StatusOK {
				return fmt.Errorf("%s answers %s with %d %.300q: %w", p.Name, path, status, body, err)
			}
			return nil
		})
	}
}

// expectBodies checks every URL of a file that sha256sum could have written.
func (c cluster) expectBodies(list string) {
	c.t.Helper()
	for line := range strings.Lines(string(read(c.t, list))) {
		want, path, _ := strings.Cut(strings.TrimSpace(line), "  ")
		c.await(path, func(body []byte) error {
			if got := fmt.Sprintf("%x", sha256.Sum256(body)); got != want {
				return fmt.Errorf("its SHA-256 is %s, and was %s", got, want)
			}
			return nil
		})
	}
}

// listed returns what a media playlist says of its segments: names, lengths, gaps and init segments.
func listed(playlist string) []string {
	says := regexp.MustCompile(`(?m)^([^#\n].*|#EXTINF.*|#EXT-X-(GAP|MAP|MEDIA-SEQUENCE|PROGRAM-DATE-TIME|ENDLIST).*)$`)
	return says.FindAllString(playlist, -1)
}

func (c cluster) expectPublished() {
	c.t.Helper()
	var playlists map[string]string
	rig.Must(c.t, json.Unmarshal(read(c.t, "playlists.json"), &playlists))
	for path, was := range playlists {
		c.await(path, func(body []byte) error {
			if got, want := listed(string(body)), listed(was); !slices.Equal(got, want) {
				return fmt.Errorf("it lists\n%q, and listed\n%q", got, want)
			}
			return nil
		})
	}
	c.expectBodies("published.sha256")
}

// expectNewSlot waits for a slot that begins after now.
func (c cluster) expectNewSlot() {
	c.t.Helper()
	ch := c.Config.Channel("ch001")
	for _, track := range ch.Tracks {
		from := ch.SlotFrom(time.Now())
		c.await("/live/ch001/"+track.Name+"/media.m3u8", func(body []byte) error {
			lines, now := listed(string(body)), ch.SlotAt(time.Now())
			for n := from; n < now; n++ {
				if i := slices.Index(lines, fmt.Sprintf("%d.m4s", track.Grid.Name(n))); i > 1 && !slices.Contains(lines[i-2:i], "#EXT-X-GAP") {
					return nil
				}
			}
			return fmt.Errorf("it has no media from slot %d on", from)
		})
	}
}

func (c cluster) expectNoStoreLostState() {
	c.t.Helper()
	operator, err := pki.Load(c.Config.Credentials, pki.OperatorName)
	rig.Must(c.t, err)
	for _, s := range c.Config.Stores() {
		status, err := storenode.NewClient(operator, s).Status(c.t.Context())
		if err != nil || status.Incarnation > 0 || status.Counters.Corrupt > 0 {
			c.t.Errorf("%s: incarnation %d, %d bad copies, %v", s.Name, status.Incarnation, status.Counters.Corrupt, err)
		}
	}
}

func TestReleasedDisksOpenWholeAndTheChannelGoesOn(t *testing.T) {
	c := unpack(t)
	rig.Must(t, c.Processes.Start())
	c.expectPublished()
	c.expectBodies("undecided.sha256")
	c.expectNewSlot()

	// By now the stores' files hold records of both versions.
	c.Processes.Kill()
	rig.Must(t, c.Processes.Start())
	c.expectNewSlot()
	c.expectPublished()
	c.expectBodies("undecided.sha256")
	c.expectNoStoreLostState()

	// Once the old slots have expired, the archives alone serve them.
	operator, err := pki.Load(c.Config.Credentials, pki.OperatorName)
	rig.Must(t, err)
	ch := c.Config.Channel("ch001")
	for _, s := range c.Config.Stores() {
		rig.Eventually(t, 90*time.Second, func() error {
			status, err := storenode.NewClient(operator, s).Status(t.Context())
			if err != nil || status.Channels[0].LowWatermark < ch.First+50 {
				return fmt.Errorf("%s has not left the old slots to the archives: %+v, %w", s.Name, status.Channels, err)
			}
			return nil
		})
	}
	c.Processes.Of("packager").Kill()
	rig.Must(t, c.Processes.Of("packager").Start())
	c.expectPublished()
	c.expectBodies("undecided.sha256")
	rig.ExpectIFrames(t, c.Config.Packagers()[0].ViewerURL()+"/live/ended/v/", "?start=2027-01-06T06:43:10Z&end=2027-01-06T06:43:26Z")
}
