//go:build system

package cluster

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

func named(t *testing.T, d local.Description, name string) local.DescribedProcess {
	t.Helper()
	i := slices.IndexFunc(d.Processes, func(p local.DescribedProcess) bool { return p.Name == name })
	if i < 0 {
		t.Fatalf("cluster.json has no %s", name)
	}
	return d.Processes[i]
}

// alive takes a process that has ended, and that nothing has waited for yet, as gone.
func alive(pid int) bool {
	argv, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return err == nil && len(argv) > 0
}

func noneAlive(d local.Description) error {
	for _, p := range d.Processes {
		if alive(p.Pid) {
			return fmt.Errorf("%s is still running", p.Name)
		}
	}
	return nil
}

// outsideClient is what another program makes of cluster.json's credential, with none of our code.
func outsideClient(t *testing.T, paths local.DescribedTLS) *http.Client {
	pair, err := tls.LoadX509KeyPair(paths.Cert, paths.Key)
	rig.Must(t, err)
	trusted, err := os.ReadFile(paths.CA)
	rig.Must(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(trusted)
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: roots}}}
}

func TestUpDescribesItsClusterAndLeavesEndedNodesAlone(t *testing.T) {
	t.Parallel()
	dir, port := t.TempDir(), rig.Ports(t)
	up, d := rig.Up(t, rig.Binary(t), dir, "--port", strconv.Itoa(port), "--channels", "2")

	client, roles := outsideClient(t, d.TLS), map[string]int{}
	for _, p := range d.Processes {
		roles[p.Role]++
		address, err := url.Parse(p.URL)
		rig.Must(t, err)
		if own, _ := strconv.Atoi(address.Port()); address.Hostname() != "127.0.0.1" || own < port || own > port+199 || !alive(p.Pid) {
			t.Errorf("%+v", p)
		}
		if p.Role == "store" || p.Role == "packager" {
			mustFetch(t, client, p.URL+"/metrics")
			rig.Eventually(t, 5*time.Second, func() error { _, err := fetch(t, client, p.URL+"/healthz"); return err })
		}
	}
	if got := fmt.Sprint(roles, len(d.Channels), d.Channels[1].Tracks[0], d.Channels[1].Tracks[5].Rate); got !=
		"map[encoder:3 packager:4 source:1 store:3] 2 {1080p video 30000/1001 0 30000}375/8" {
		t.Error(got)
	}
	mustFetch(t, client, d.Console)
	if len(d.API) != 3 {
		t.Errorf("the API is at %v", d.API)
	}
	for _, member := range d.API {
		mustFetch(t, client, member+"/v1/channels/ch001")
	}
	if printed, _ := up.LogTail(); !strings.Contains(printed, d.Console) || !strings.Contains(printed, "/live/ch001/master.m3u8") {
		t.Errorf("it does not say where to watch:\n%s", printed)
	}

	for cause, args := range map[string][]string{
		"already running":    {"--dir", dir},
		"choose other ports": {"--dir", t.TempDir(), "--port", strconv.Itoa(port)},
	} {
		if output, err := rig.Lockstep(t, append([]string{"up"}, args...)...); err == nil || !strings.Contains(output, cause) {
			t.Errorf("a second up gave %v: %s", err, output)
		}
	}

	store := named(t, d, "ashford-store-1")
	rig.Must(t, syscall.Kill(store.Pid, syscall.SIGKILL))
	time.Sleep(3 * time.Second)
	if _, _, err := rig.Get(t, client, store.URL+"/healthz"); !errors.Is(err, syscall.ECONNREFUSED) || !up.Running() {
		t.Fatalf("after the kill, the store gives %v and up is running: %v", err, up.Running())
	}
	rig.Background(t, store.Argv...)
	rig.Eventually(t, 10*time.Second, func() error { _, err := fetch(t, client, store.URL+"/healthz"); return err })
}

func TestUpStopsCleanlyAndResumes(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	var earlier map[int64]entry
	var segment []byte
	for life, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL, syscall.SIGTERM} {
		up, d := rig.Up(t, rig.Binary(t), dir, "--port", strconv.Itoa(rig.Ports(t)), "--channels", "1")
		cfg, err := config.Load(local.FileIn(dir))
		rig.Must(t, err)
		ch, viewers := cfg.Channels[0], named(t, d, "east-packager-1").URL
		now := ch.SlotAt(time.Now())
		entries := listed(t, viewers, ch, "720p", ch.First, now+1)
		for slot, was := range earlier {
			if entries[slot] != was {
				t.Errorf("life %d lists slot %d as %+v, which was %+v", life, slot, entries[slot], was)
			}
		}
		if entries[now].gap {
			t.Errorf("life %d does not publish", life)
		}
		oldest := ch.First
		for entries[oldest].gap {
			oldest++
		}
		body := mustFetch(t, http.DefaultClient, trackURL(viewers, ch, "720p")+entries[oldest].uri)
		if life > 0 && !bytes.Equal(body, segment) {
			t.Errorf("life %d serves other bytes for slot %d", life, oldest)
		}
		earlier, segment = entries, body

		up.Signal(signal)
		up.Wait()
		description := filepath.Join(dir, "cluster.json")
		if signal == syscall.SIGKILL {
			rig.Eventually(t, 5*time.Second, func() error { return noneAlive(d) })
			rig.Must(t, os.Remove(description))
		} else if _, err := os.Stat(description); !up.State().Success() || err == nil || noneAlive(d) != nil {
			t.Fatalf("after %v: %v; cluster.json: %v; %v", signal, up.State(), err, noneAlive(d))
		}
	}
	if output, err := rig.Lockstep(t, "up", "--dir", dir, "--channels", "2"); err == nil || !strings.Contains(output, "another --channels") {
		t.Errorf("resuming with other channels gave %v: %s", err, output)
	}
}

func TestUpRunsTheExampleFile(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile(filepath.Join(rig.Root(t), "deploy", "cluster.example.yaml"))
	rig.Must(t, err)
	port, dir, file := rig.Ports(t), t.TempDir(), filepath.Join(t.TempDir(), "mine.yaml")
	text = regexp.MustCompile(`:80\d\d`).ReplaceAllFunc(text, func(old []byte) []byte {
		offset, _ := strconv.Atoi(string(old[3:]))
		return fmt.Appendf(nil, ":%d", port+offset)
	})
	rig.Must(t, os.WriteFile(file, text, 0o644))
	rig.Up(t, rig.Binary(t), dir, "--config", file)
	if output, err := rig.Lockstep(t, "check", "--dir", dir, "--for", "6s"); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

func TestUpComesUpThoughTheLiveOutputNeedsASecret(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	secrets, file := filepath.Join(dir, "secrets"), filepath.Join(dir, "own.yaml")
	rig.Must(t, os.WriteFile(secrets, []byte(strings.Repeat("s", 32)+"\n"), 0o600))
	c, err := local.Generate(local.Plan{Layout: local.Loopback(local.Size{}), Dir: dir, Port: rig.Ports(t), Channels: 1, BitrateScale: 0.01, Start: local.StartOf(1)})
	rig.Must(t, err)
	c.Outputs = []config.Output{{Name: config.LiveOutput, SecretsFile: secrets}}
	_, err = local.Save(file, c)
	rig.Must(t, err)
	_, d := rig.Up(t, rig.Binary(t), t.TempDir(), "--config", file)
	answer, err := http.Get(named(t, d, "north-packager-1").URL + "/live/ch001/master.m3u8")
	rig.Must(t, err)
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusForbidden {
		t.Errorf("a viewer with no secret got %s", answer.Status)
	}
}
