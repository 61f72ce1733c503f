// Command repair compares ways to decide when a site stops waiting for its own copy and fetches a
// peer's. It runs a drill for each policy under each condition. journal/repair.md has the results.
//
//	go run ./experiments/repair [-conditions match,slow] [-parallel 4]
package main

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/verify/drill"
)

// A change replaces one piece of the product's source.
type change struct{ file, old, new string }

const (
	ownCopyDue  = "func (c *Contest) ownCopyDue(sc *Scene) bool {"
	streamOpens = "func (l *incarnation) Stream(wanted store.Stream) {"
)

// The product waits by the site's own view of the source. "timer" waits a fixed time from the first
// offer that it hears of. "unleased" does so with no leases, since a slow site's hold its vote back.
// "whole" is the product with no streams: it moves a copy only once the peer has offered it.
var (
	timer = change{"internal/store/policy/fetch.go", ownCopyDue,
		ownCopyDue + "\nreturn !c.Mine().Offered() && c.Mine().Stage == paxos.Waiting && !sc.over(sc.Now-c.firstCopy.at, sc.RepairAfter)\n"}
	noLeases  = change{"internal/packager/packager.go", "!o.NoLeases", "false"}
	noStreams = change{"internal/node/storenode/streams.go", streamOpens, streamOpens + "\nreturn\n"}

	rules    = map[string][]change{"product": nil, "whole": {noStreams}, "timer": {timer}, "unleased": {timer, noLeases}}
	policies = []struct{ rule, repairAfter string }{
		{"unleased", "0s"}, {"unleased", "250ms"}, {"timer", "250ms"}, {"product", "50ms"}, {"product", "250ms"}, {"product", "1s"},
		{"whole", "250ms"},
	}
)

const (
	ashfordDown   = "faults=[{at: 0s, do: kill, to: ashford, for: 36s}]"
	ashfordSlow   = "inputs.ashford={delay: 1180ms, jitter: 20ms, dropout: 300ms, dropout_every: 10m}"
	corallineSlow = "inputs.coralline={delay: 1090ms, jitter: 20ms, dropout: 300ms, dropout_every: 10m}"
)

var conditions = map[string][]string{
	"match":       nil,
	"down":        {ashfordDown},
	"slow":        {ashfordSlow},
	"slow+down":   {corallineSlow, ashfordDown},
	"differ":      {"differ=true"},
	"differ+slow": {"differ=true", ashfordSlow},
}

func main() {
	chosen := flag.String("conditions", strings.Join(slices.Sorted(maps.Keys(conditions)), ","), "which conditions to run")
	parallel := flag.Int("parallel", 1, "drills at a time; each takes over a core")
	flag.Parse()
	if err := run(strings.Split(*chosen, ","), *parallel); err != nil {
		log.Fatal(err)
	}
}

func run(chosen []string, parallel int) error {
	for _, condition := range chosen {
		if _, ok := conditions[condition]; !ok {
			return fmt.Errorf("there is no condition %q", condition)
		}
	}
	dir, err := os.MkdirTemp("", "lockstep-repair-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	for rule, changes := range rules {
		if err := build(filepath.Join(dir, rule), changes); err != nil {
			return err
		}
	}
	seed := 1 + rand.Uint32N(1<<31)
	rows := make([]string, len(chosen)*len(policies))
	var drills errgroup.Group
	drills.SetLimit(parallel)
	for i := range rows {
		drills.Go(func() error {
			condition, policy := chosen[i/len(policies)], policies[i%len(policies)]
			settings := append([]string{fmt.Sprint("seed=", seed), "cluster.repair_after=" + policy.repairAfter}, conditions[condition]...)
			r, err := play(filepath.Join(dir, policy.rule), filepath.Join(dir, fmt.Sprint(i, ".json")), settings)
			if err != nil {
				return err
			}
			lag := r.Lag.Media
			rows[i] = fmt.Sprintf("%-12s %-8s %-6s %6.0f %6.0f %6.0f %7.1f %4d", condition, policy.rule, policy.repairAfter,
				lag.Median, lag.P99, lag.Worst, 100*float64(r.Cost.MediaBetweenSites)/float64(r.PublishedBytes), r.BadSlots+len(r.Failures))
			return nil
		})
	}
	err = drills.Wait()
	fmt.Printf("Seed %d. Lag in ms; media between sites in %% of the bytes published.\n", seed)
	fmt.Printf("%-12s %-8s %-6s %6s %6s %6s %7s %4s\n%s\n", "condition", "rule", "after", "median", "p99", "worst", "between", "bad", strings.Join(rows, "\n"))
	return err
}

// build makes the product with some changes.
func build(program string, changes []change) error {
	replace := map[string]string{}
	for i, c := range changes {
		source, err := os.ReadFile(c.file)
		if err != nil {
			return fmt.Errorf("run this from the top of the checkout: %w", err)
		}
		if !bytes.Contains(source, []byte(c.old)) {
			return fmt.Errorf("%s no longer has %q, which this experiment replaces", c.file, c.old)
		}
		replace[c.file] = fmt.Sprint(program, i, ".go")
		if err := os.WriteFile(replace[c.file], bytes.Replace(source, []byte(c.old), []byte(c.new), 1), 0o644); err != nil {
			return err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return err
	}
	if err := os.WriteFile(program+".json", overlay, 0o644); err != nil {
		return err
	}
	if output, err := exec.Command("go", "build", "-overlay", program+".json", "-o", program, "./cmd/lockstep").CombinedOutput(); err != nil {
		return fmt.Errorf("building %s: %w: %s", filepath.Base(program), err, output)
	}
	return nil
}

// play returns a drill's report, clean or not.
func play(program, reportFile string, settings []string) (report drill.Report, err error) {
	args := []string{"drill", "experiments/repair/scenario.yaml", "--report", reportFile}
	for _, setting := range settings {
		args = append(args, "--set", setting)
	}
	output, verdict := exec.Command(program, args...).CombinedOutput()
	text, err := os.ReadFile(reportFile)
	if err != nil {
		return report, fmt.Errorf("%v: %w: %s", settings, verdict, output)
	}
	return report, json.Unmarshal(text, &report)
}
