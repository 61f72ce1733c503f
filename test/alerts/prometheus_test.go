//go:build system

package alerts

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/model"

	"lockstep/test/rig"
)

// prometheus is a real server that runs the shipped configuration against a cluster.
type prometheus struct {
	t      *testing.T
	url    string
	tracks int // of all channels
}

func shipped(t *testing.T, name string) string {
	return filepath.Join(rig.Root(t), "deploy", "prometheus", name)
}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	rig.Must(t, err)
	return string(text)
}

func startPrometheus(t *testing.T, c *rig.Cluster) prometheus {
	dir := t.TempDir()
	c.Run("certs", "user", "prometheus", "--role", "reader")
	rig.Must(t, os.Symlink(c.Config.Credentials, filepath.Join(dir, "certs")))
	for name, text := range map[string]string{
		"prometheus.yml": strings.ReplaceAll(read(t, shipped(t, "prometheus.yml")), "interval: 10s", "interval: 1s"),
		"alerts.yml":     read(t, shipped(t, "alerts.yml")),
		"targets.json":   c.Run("targets"),
	} {
		rig.Must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	address := fmt.Sprintf("127.0.0.1:%d", c.Port+100)
	rig.Background(t, "prometheus", "--config.file", filepath.Join(dir, "prometheus.yml"),
		"--storage.tsdb.path", filepath.Join(dir, "data"), "--web.listen-address", address)
	p := prometheus{t: t, url: "http://" + address}
	for _, ch := range c.Config.Channels {
		p.tracks += len(ch.Tracks)
	}
	rig.Eventually(t, time.Minute, func() error {
		up, err := p.query("up == 1")
		if want := len(c.Config.Stores()) + len(c.Config.Packagers()); err == nil && len(up) != want {
			return fmt.Errorf("%d of %d nodes are scraped", len(up), want)
		}
		return err
	})
	return p
}

func (p prometheus) query(expression string) (model.Vector, error) {
	var answer struct{ Data struct{ Result model.Vector } }
	status, body, err := rig.Get(p.t, http.DefaultClient, p.url+"/api/v1/query?query="+url.QueryEscape(expression))
	if err != nil || status != http.StatusOK {
		return nil, fmt.Errorf("%s: %d %s %w", expression, status, body, err)
	}
	err = json.Unmarshal(body, &answer)
	return answer.Data.Result, err
}

// await waits until exactly these alerts are pending or firing. An encoder that is killed may cut off an upload
// on each track, which leaves an alert pending that never fires. More refusals than that count.
func (p prometheus) await(want ...string) {
	p.t.Helper()
	cutOff := fmt.Sprintf(`lockstep_store_refusals_total{cause="broken"} <= %d`, p.tracks)
	rig.Eventually(p.t, 30*time.Second, func() error {
		alerts, err := p.query("count by (alertname) (ALERTS unless on (instance, cause) " + cutOff + ")")
		var got []string
		for _, alert := range alerts {
			got = append(got, strings.TrimPrefix(string(alert.Metric["alertname"]), "Lockstep"))
		}
		// These two follow the speed of the machine that runs the test.
		got = slices.DeleteFunc(got, func(name string) bool { return name == "LagHigh" || name == "DiskSlow" })
		if slices.Sort(got); err == nil && !slices.Equal(got, want) {
			return fmt.Errorf("the alerts are %v, want %v", got, want)
		}
		return err
	})
}

// awaitChannels waits until an alert names at least these channels.
func (p prometheus) awaitChannels(alert, want string) {
	p.t.Helper()
	rig.Eventually(p.t, 30*time.Second, func() error {
		var answer struct {
			Data struct {
				Alerts []struct{ Labels, Annotations map[string]string }
			}
		}
		_, body, err := rig.Get(p.t, http.DefaultClient, p.url+"/api/v1/alerts")
		if err == nil {
			err = json.Unmarshal(body, &answer)
		}
		for _, a := range answer.Data.Alerts {
			if a.Labels["alertname"] == "Lockstep"+alert && strings.Contains(a.Annotations["channels"], want) {
				return nil
			}
		}
		return fmt.Errorf("%s does not name %q in %s: %w", alert, want, body, err)
	})
}

func TestRealFaultsRaiseTheirAlerts(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{Channels: 2})
	p := startPrometheus(t, c)
	p.await()
	d := p.dashboard(".*")
	d.awaitNumbers("Channels whose viewers notice", "Channels with other trouble")
	d.awaitShown("place", `{place="north"}`, 1)

	encoders := c.Processes.At("coralline").Of("encoder")
	encoders.Kill()
	p.await("SiteUnfed")
	p.awaitChannels("SiteUnfed", "ch001 ch002 ")
	d.awaitShown("Unfed channels", "{}", 2)
	d.awaitShown("Channels with other trouble", `{channel="ch002", place="coralline", trouble="unfed"}`, 1)
	p.dashboard("(coralline|north)").awaitShown("Channels with bad input at a site", `{place="coralline"}`, 2)
	rig.Must(t, encoders.Start())
	p.await()

	c.Processes.At("ashford").Kill()
	p.await("NodeDown")

	c.Run("drop", "--channel", "ch001", "--sites", "brennan-point,coralline")
	p.await("Gaps", "NodeDown")
	p.awaitChannels("Gaps", "ch001 ")
	d.awaitShown("Nodes down", "{}", 1)
	d.awaitShown("Gaps decided", `{place="coralline"}`, 1)
	d.awaitShown("Channels whose viewers notice", `{channel="ch001", trouble="gaps"}`, 1)

	c.Processes.At("brennan-point").Kill()
	p.await("ControlNoQuorum", "EdgeStalled", "Gaps", "NodeDown")
	p.awaitChannels("EdgeStalled", "ch001 ch002 ")
	d.awaitShown("Stalled channels", "{}", 2)
	// The alert needs only one channel. The other may have got a slot further, as it had no gap to decide.
	rig.Eventually(t, 2*c.Config.Channels[0].Duration(), func() error {
		if report, err := rig.Lockstep(t, "status", "--dir", c.Dir); err == nil || !strings.HasPrefix(report, "PAUSED: publishing is paused on 2 channels: ashford-store-1 does not answer; brennan-point-store-1 does not answer") {
			return fmt.Errorf("status ended with %w and said:\n%s", err, report)
		}
		return nil
	})
}
