//go:build system

package drills

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/verify/drill"
	"lockstep/internal/verify/judge"
	"lockstep/test/rig"
)

// One site has two large hosts. Each gains a store on air, and then the one with the control member dies.
func TestLargeHostsGrowOnAirAndOneDies(t *testing.T) {
	t.Parallel()
	const doomed, survivor, channels = "127.0.0.11", "127.0.0.12", 12
	rig.Binary(t) // which may take long to build
	dir := t.TempDir()
	file, report := filepath.Join(dir, "cluster.yaml"), filepath.Join(dir, "report.json")
	says := func(command string, words ...string) (output string) {
		t.Helper()
		rig.Eventually(t, 30*time.Second, func() error {
			output, _ = rig.Lockstep(t, append(strings.Fields(command), "--config", file)...)
			if slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(output, word) }) {
				return fmt.Errorf("%s should say %q:\n%s", command, words, output)
			}
			return nil
		})
		return output
	}
	_, err := rig.Lockstep(t, "init", file, "--channels", fmt.Sprint(channels), "--bitrate-scale", "0.01", "--differ", "--start-in", "6s", "--port", fmt.Sprint(rig.Ports(t)),
		"--stores", "ashford="+doomed+","+survivor, "--stores", "brennan-point=127.0.0.13", "--stores", "coralline=127.0.0.14",
		"--source", config.TrialHost, "--packagers", "north=127.0.0.1", "--packagers", "south=127.0.0.1")
	rig.Must(t, err)
	hosts := map[string]*local.Process{}
	for host, stores := range map[string]int{doomed: 2, survivor: 2, "127.0.0.13": 1, "127.0.0.14": 1, config.TrialHost: 1} {
		cores := fmt.Sprint("GOMAXPROCS=", stores*config.CoresPerStore)
		hosts[host] = rig.Background(t, "env", cores, rig.Binary(t), "host", "--config", file, "--host", host, "--format")
	}
	says("status --can-stop "+doomed, "can be stopped")
	says("status", fmt.Sprint(channels, " channels"), "live")
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() {
		if output, err := rig.Lockstep(t, "check", "--config", file, "--for", "45s", "--report", report); err != nil {
			t.Errorf("check: %v:\n%s", err, output)
		}
	})

	from := time.Now().Add(10 * time.Second)
	says("grow --yes --from "+from.Format(time.RFC3339), "ashford-store-3 at "+doomed, "ashford-store-4 at "+survivor, "committed")
	hosts[doomed].Signal(syscall.SIGHUP)
	hosts[survivor].Signal(syscall.SIGHUP)
	time.Sleep(time.Until(from.Add(6 * time.Second)))
	says("grow", "No host has cores for another store")
	says("where", "ashford-store-3", "ashford-store-4")

	hosts[doomed].Kill()
	says("status", "none of the 2 stores on "+doomed)
	says("status --can-stop 127.0.0.13", "cannot be stopped")
	says("history", "ashford-store-1 has been silent", "ashford-store-3 has been silent")
	says("status --can-stop 127.0.0.14", "control")
	watching.Wait()
	if where := says("where"); strings.Contains(where, "ashford-store-1") || strings.Contains(where, "ashford-store-3") {
		t.Errorf("the dead host still has channels:\n%s", where)
	}
	var verdict judge.Report
	readJSON(t, report, &verdict)
	if verdict.Channels != channels || hasGapOnceFed(t, file, verdict) || verdict.Lag.Excused.Count > 0 {
		t.Errorf("every slot should be media, and on time:\n%v", &verdict)
	}
}

// hasGapOnceFed reports whether a check has seen other gaps than those of the slots that started before the source and the encoders ran.
func hasGapOnceFed(t *testing.T, file string, verdict judge.Report) bool {
	cluster, err := config.Load(file)
	rig.Must(t, err)
	fed, err := drill.FedFrom(filepath.Join(filepath.Dir(file), "logs"))
	rig.Must(t, err)
	unfed, lastEnd := 0, time.Time{}
	for _, ch := range cluster.Channels {
		unfed += len(ch.Tracks) * int(max(0, ch.SlotFrom(fed)-ch.First))
		lastEnd = ch.Start(ch.SlotFrom(fed)) // they have one grid
	}
	isLaterGap := func(p judge.Point) bool { return p.Gaps.Count > 0 && p.At > lastEnd.Sub(verdict.Start).Seconds()+1 }
	return verdict.Seen.Gaps > unfed || slices.ContainsFunc(verdict.Series, isLaterGap)
}
