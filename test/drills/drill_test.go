//go:build system

// Package drills runs `lockstep check` and a sample of the scenarios on real processes.
package drills

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"lockstep/internal/verify/drill"
	"lockstep/internal/verify/judge"
	"lockstep/test/openbug"
	"lockstep/test/rig"
)

func scenario(t *testing.T, name string) string {
	return filepath.Join(rig.Root(t), "scenarios", name+".yaml")
}

// Each scenario must be clean, and its report must show that the faults took hold.
func TestScenarios(t *testing.T) {
	t.Parallel()
	const backByMs = 40_000 // after a pause of 30 s
	isApartFromThePause := func(v judge.Violation) bool { return v.At < 8 || v.At > 55 }
	paused := func(r drill.Report) bool { return r.PausedSeconds > 10 && r.Lag.Excused.Worst > 10_000 }
	repaired := func(r drill.Report) bool { return r.Cost.MediaBetweenSites > 0 }
	hit := func(r drill.Report) bool { return r.Lag.WindowMedia.Count > 0 && r.PausedSeconds == 0 }
	whole := func(r drill.Report) bool { return r.Seen.Gaps == 0 && r.PausedSeconds > 0 }
	for name, tookHold := range map[string]func(drill.Report) bool{
		"kill-sites":           hit,
		"two-down-one-back":    paused,
		"partition-whole":      paused,
		"partition-partial":    repaired,
		"empty-disk":           repaired,
		"old-disk":             repaired,
		"input-lost":           func(r drill.Report) bool { return r.Seen.Gaps > 0 && repaired(r) },
		"differing-encoders":   func(r drill.Report) bool { return r.Cost.MediaBetweenSites > r.PublishedBytes/2 },
		"one-kind-gaps":        func(r drill.Report) bool { return r.Seen.Gaps > 0 },
		"input-lost-in-outage": func(r drill.Report) bool { return r.Seen.Gaps == 0 && repaired(r) },
		"all-stores-down":      whole,
		"failing-reads":        whole,
		"restarting-holder":    func(r drill.Report) bool { return r.Seen.Gaps == 0 && hit(r) },
		"quick-turns":          func(r drill.Report) bool { return r.Seen.Gaps > 0 && hit(r) },
		"only-copy-away":       paused,
		"skewed-tracks":        func(r drill.Report) bool { return r.Seen.Gaps > 0 && r.Lag.Media.Median > 400 },
		"changing-inits":       hit,
		"parts":                func(r drill.Report) bool { return r.Seen.Gaps == 0 && hit(r) },
		"protected":            func(r drill.Report) bool { return r.Seen.Gaps == 0 && hit(r) },
		"black-input":          func(r drill.Report) bool { return r.Seen.Black > 0 },
		"tiebreaker":           func(r drill.Report) bool { return hit(r) && repaired(r) },
		"sick-sites":           hit,
		"full-disk-then-cut":   hit,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := filepath.Join(t.TempDir(), "report.json")
			output, err := rig.Lockstep(t, "drill", scenario(t, name), "--set", "channels=4", "--report", file)
			t.Log(output)
			var report drill.Report
			if readJSON(t, file, &report); err != nil && name == "quick-turns" && isOnlyHeldUp(report) && isWithinTheTurns(report) {
				openbug.Expect(t, "slow-start-in-quick-turns", "live was held up").Errorf("live was held up: %v", report.ByKind)
			} else if err != nil && name == "two-down-one-back" && isOnlyHeldUp(report) && report.Lag.Excused.Worst < backByMs && !slices.ContainsFunc(report.Examples, isApartFromThePause) {
				openbug.Expect(t, "busy-stores-come-back-late", "live came back late").Errorf("live came back late: %v", report.ByKind)
			} else if err != nil && name == "only-copy-away" && isLateByASlowStart(t, output, report) {
				openbug.Expect(t, "slow-start-spends-the-margin", "live came back late").Errorf("live came back late: %v", report.ByKind)
			} else if err != nil && name == "restarting-holder" && isLostByASlowStart(t, output, report) {
				openbug.Expect(t, "slow-start-spends-the-margin", "was given up").Fatalf("the only copy was given up: %v", report.ByKind)
			} else {
				rig.Must(t, err)
			}
			if !tookHold(report) || report.Seen.Saved == 0 {
				t.Error("the report does not show the scenario's faults")
			}
		})
	}
}

// The judge excuses the lost store for 15 s only, so the later cut is clean only if its channels have a third voter by then.
func TestALostStoreIsReplacedBeforeAnotherSiteFallsSilent(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "report.json")
	output, err := rig.Lockstep(t, "drill", scenario(t, "mending"), "--report", file,
		"--set", "channels=4", "--set", "nodes={groups: 2, stores: 2, packagers: 2, encoders: 2}")
	t.Log(output)
	rig.Must(t, err)
	var report drill.Report
	readJSON(t, file, &report)
	mended := report.Mendings[0]
	if report.PausedSeconds > 0 || mended.Channels == 0 || min(mended.Voters, mended.Encoders, mended.Copies) == 0 {
		t.Errorf("it paused for %g s. %v", report.PausedSeconds, mended)
	}
}

func TestChannelsLeaveASlowHostWithNoBadSlot(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "report.json")
	output, err := rig.Lockstep(t, "drill", scenario(t, "slow-machines"), "--report", file,
		"--set", "channels=6", "--set", "nodes={groups: 1, stores: 2, encoders: 2, packagers: 1}")
	t.Log(output)
	rig.Must(t, err)
	var report drill.Report
	readJSON(t, file, &report)
	if left := report.Mendings[0]; left.Channels == 0 || left.Voters == 0 {
		t.Error(left)
	}
}

// isOnlyHeldUp reports whether all that a drill holds against a cluster is live manifests that were late, or got 503.
func isOnlyHeldUp(r drill.Report) bool {
	isOther := func(v judge.Violation) bool { return v.Kind != judge.Late && v.Kind != judge.Unfetchable }
	return len(r.Failures) == 0 && r.Unserved == 0 && len(r.Examples) > 0 && !slices.ContainsFunc(r.Examples, isOther)
}

// isWithinTheTurns demands that live is held up no longer than the turns last. Each store that starts slowly may miss the next.
func isWithinTheTurns(r drill.Report) bool {
	const (
		promisedLag    = 6
		first, settled = 4, 21.5 + 5 // the first kill; the last start, and the time in which publishing should resume
	)
	isTooLate := func(p judge.Point) bool {
		return p.At+max(p.Media.Worst, p.Gaps.Worst)/1000 > max(p.At, settled)+promisedLag
	}
	isAfterwards := func(v judge.Violation) bool { return v.At > settled }
	refused := float64(r.ByKind[judge.Unfetchable]) / float64(r.Seen.Slots)
	return refused <= (settled-first)/r.Seconds && !slices.ContainsFunc(r.Series, isTooLate) && !slices.ContainsFunc(r.Examples, isAfterwards)
}

func TestObserversShareAClusterThatIsBrokenFromOutside(t *testing.T) {
	t.Parallel()
	const channels, shards = 4, 2
	c, dir := rig.Start(t, rig.Options{Channels: channels}), t.TempDir()
	start := time.Now().Add(3 * time.Second).Truncate(time.Second)
	var records []string
	var observers sync.WaitGroup
	for i := range shards {
		record := filepath.Join(dir, fmt.Sprint(i, ".rec"))
		records = append(records, record)
		observers.Go(func() {
			output, err := rig.Lockstep(t, "drill", scenario(t, "input-lost"), "--config", c.File, "--set", "duration=25s",
				"--start", fmt.Sprint(start.Unix()), "--shard", fmt.Sprintf("%d/%d", i+1, shards), "--record", record)
			if err != nil {
				t.Errorf("%v:\n%s", err, output)
			}
		})
	}
	time.Sleep(time.Until(start.Add(10 * time.Second)))
	killed := time.Now()
	c.Processes.At("ashford").Kill()
	time.Sleep(5 * time.Second)
	rig.Must(t, c.Processes.Start())
	observers.Wait()

	faults, file := filepath.Join(dir, "faults.yaml"), filepath.Join(dir, "report.json")
	window := fmt.Sprintf("{from: %s, to: %s}", killed.Format(time.RFC3339), killed.Add(15*time.Second).Format(time.RFC3339))
	rig.Must(t, os.WriteFile(faults, []byte("complete: true\nwindows: ["+window+"]"), 0o644))
	output, err := rig.Lockstep(t, append([]string{"judge", "--faults", faults, "--report", file}, records...)...)
	t.Log(output)
	rig.Must(t, err)
	var report judge.Report
	if readJSON(t, file, &report); report.Seen.Playlists != channels*6*4 || report.Lag.Gaps.Count == 0 || report.Lag.WindowMedia.Count == 0 || len(report.Faults.Outages) == 0 {
		t.Error("the merged report lacks playlists, the source's gaps or the loss of the site")
	}
}

func TestATimetableIsWhatTheJudgeReads(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	cluster, file := filepath.Join(dir, "cluster.yaml"), filepath.Join(dir, "faults.yaml")
	_, err := rig.Lockstep(t, "init", cluster)
	rig.Must(t, err)
	_, err = rig.Lockstep(t, "drill", scenario(t, "all-stores-down"), "--config", cluster, "--start", "2000000000", "--seed", "1", "--timetable", file)
	rig.Must(t, err)
	text, err := os.ReadFile(file)
	rig.Must(t, err)
	var faults judge.Faults
	rig.Must(t, yaml.Unmarshal(text, &faults))
	if !faults.Complete || len(faults.Outages) != 3 {
		t.Fatalf("got %+v", faults)
	}
	if o := faults.Outages[0]; o.Part != judge.Store || !o.Resent || o.From.Unix() != 2000000003 || o.To.Sub(o.From) != time.Minute {
		t.Errorf("got %+v", o)
	}
}
