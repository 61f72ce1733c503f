//go:build system

package drills

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"lockstep/internal/verify/judge"
	"lockstep/test/rig"
)

const eventsThroughALoss = `
duration: 24s
channels: 4
differ: true
protect: {rotate: 6s}
viewers: {count: 20}
faults:
  - {at: 1s, do: lose, to: [ashford-store-2, ashford-encoder-2], mended: true}
  - {at: 6s, do: create, count: 2, fed: true, by: 10s, for: 1s}
  - {at: 2s, do: end, count: 1, by: 12s, for: 1s}
`

// These are the steps of docs/drills.md for separate machines, with one host.
func TestHostsAndShardsWorkFromOneTimetable(t *testing.T) {
	t.Parallel()
	rig.Binary(t) // which may take long to build
	dir := t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	run := func(args ...string) {
		output, err := rig.Lockstep(t, args...)
		if err != nil {
			t.Errorf("%v: %v:\n%s", args, err, output)
		}
	}
	rig.Must(t, os.WriteFile(in("scenario.yaml"), []byte(eventsThroughALoss), 0o644))
	const two = "=127.0.0.1,127.0.0.1"
	run("init", in("cluster.yaml"), "--scenario", in("scenario.yaml"), "--start-in", "10s", "--port", fmt.Sprint(rig.Ports(t)), "--groups", "2", "--source", "127.0.0.1",
		"--stores", "ashford"+two, "--stores", "brennan-point"+two, "--stores", "coralline"+two, "--packagers", "north"+two, "--packagers", "south"+two)
	same := []string{"--config", in("cluster.yaml"), "--start", fmt.Sprint(time.Now().Unix() + 18), "--seed", "1"}
	drill := func(args ...string) { run(slices.Concat([]string{"drill", in("scenario.yaml")}, same, args)...) }
	rig.Background(t, append([]string{rig.Binary(t), "host", "--host", "127.0.0.1", "--format", "--drill", in("scenario.yaml")}, same...)...)
	drill("--timetable", in("faults.yaml"))
	var shards sync.WaitGroup
	shards.Go(func() { drill("--shard", "1/2", "--record", in("1.rec")) })
	shards.Go(func() { drill("--shard", "2/2", "--record", in("2.rec")) })
	shards.Wait()
	run("judge", in("1.rec"), in("2.rec"), "--faults", in("faults.yaml"), "--report", in("report.json"))

	var report judge.Report
	readJSON(t, in("report.json"), &report)
	if report.Channels != 6 || len(report.Unlisted)+len(report.Unfed) > 0 {
		t.Errorf("not every channel was judged:\n%v", &report)
	}
	measured := slices.DeleteFunc(slices.Clone(report.Machines), func(m judge.Machine) bool { return len(m.Series) == 0 || m.Busy <= 0 })
	if len(measured) != 3 {
		t.Errorf("the host and two observers were not all measured:\n%v", &report)
	}
	// The timetable has the store and its encoder, and each shard has found the store gone.
	excused := slices.DeleteFunc(report.Faults.Outages, func(o judge.Outage) bool { return o.To.Sub(o.From) != 15*time.Second })
	if len(excused) != 4 {
		t.Errorf("%d outages of 15 s, not 4", len(excused))
	}
}
