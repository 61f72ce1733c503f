// Command scale measures what a channel costs at several sizes of cluster, all on this machine. Each
// run is a drill with a fresh seed, and the same viewers and sampling for each channel. It needs Linux.
//
//	TMPDIR=/dev/shm go run ./bench/scale
//	go run ./bench/scale -channels 400 -viewers 5 -scenario scenarios/northwind.yaml -- --binary old/lockstep
//
// Arguments after the flags go to lockstep drill.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"lockstep/internal/verify/drill"
	"lockstep/internal/verify/drill/cost"
)

var (
	sizes    = flag.String("channels", "400,4000", "the sizes to run; costs are compared with the first")
	runs     = flag.Int("runs", 3, "runs at each size")
	scenario = flag.String("scenario", "scenarios/scale.yaml", "the drill")
	viewers  = flag.Int("viewers", 1, "viewers for each channel; each takes one of the drill's open files")
	perStore = flag.Int("per-store", 1000, "the most channels for a store or an encoder; a packager gets twice as many")
	warmUp   = flag.Duration("warm-up", 30*time.Second, "cores are not counted before this, while the archives start")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := compare(ctx)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

// compare runs the sizes in turn, so that a change in the machine's speed falls on all alike.
func compare(ctx context.Context) error {
	var counts []int
	for size := range strings.SplitSeq(*sizes, ",") {
		count, err := strconv.Atoi(size)
		if err != nil {
			return fmt.Errorf("-channels: %w", err)
		}
		counts = append(counts, count)
	}
	folder, err := os.MkdirTemp("", "lockstep-scale-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)
	binary := filepath.Join(folder, "lockstep")
	if out, err := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", binary, "lockstep/cmd/lockstep").CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}

	costs := map[int][]float64{}
	var failures []error
	for range *runs {
		for _, channels := range counts {
			r, err := play(ctx, binary, channels)
			if err == nil {
				if r.print(); r.Clean() && r.Seen.SourceGaps == 0 {
					costs[channels] = append(costs[channels], r.channelCost())
					continue
				}
				err = errors.New("the run was not clean, or the source could not keep up, so its cost does not count")
			}
			if failures = append(failures, fmt.Errorf("%d channels: %w", channels, err)); ctx.Err() != nil {
				return errors.Join(failures...)
			}
		}
	}
	for _, channels := range counts[1:] {
		if first, these := costs[counts[0]], costs[channels]; len(first) > 0 && len(these) > 0 {
			fmt.Printf("A channel at %d costs %.2f times as much as at %d (medians of clean runs).\n", channels, median(these)/median(first), counts[0])
		}
	}
	return errors.Join(failures...)
}

func median(values []float64) float64 {
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

// play runs one drill.
func play(ctx context.Context, binary string, channels int) (*result, error) {
	dir, report := binary+"-cluster", binary+"-report.json"
	defer os.RemoveAll(dir)
	defer os.Remove(report)
	stores := 1 + (channels-1)/max(*perStore, 1)
	cmd := exec.CommandContext(ctx, binary, append([]string{
		"drill", *scenario, "--dir", dir, "--report", report,
		"--set", fmt.Sprint("channels=", channels), "--set", fmt.Sprint("viewers.count=", *viewers*channels),
		"--set", fmt.Sprintf("nodes={encoders: %d, stores: %d, packagers: %d}", stores, stores, (stores+1)/2),
	}, flag.Args()...)...)
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	out, runErr := cmd.CombinedOutput()
	text, err := os.ReadFile(report)
	if err != nil {
		return nil, fmt.Errorf("%w: %s", errors.Join(runErr, ctx.Err(), err), out)
	}
	r := &result{Report: new(drill.Report), channels: channels, archived: cost.FolderSize(filepath.Join(dir, "archive"))}
	return r, errors.Join(ctx.Err(), json.Unmarshal(text, r.Report))
}
