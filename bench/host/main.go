// Command host measures how many channels a host keeps on time, by its cores and its stores. It needs Linux and taskset.
//
//	go run ./bench/host -cores 2 -channels 800,1000,1200
//	go run ./bench/host -cores 8 -channels 3000 -stores 1
//
// Two sites each have one `lockstep host` on cores of its own, and the third is down, so every slot needs both. The source, the
// encoders, one region and `lockstep check` share the remaining cores. If those are busy, the lag is partly theirs.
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

	"github.com/prometheus/procfs"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/internal/verify/judge"
)

var (
	binary    = flag.String("binary", "lockstep", "the lockstep program")
	dir       = flag.String("dir", "/dev/shm", "a folder on the disk to use")
	cores     = flag.Int("cores", 2, "of each host")
	stores    = flag.Int("stores", 0, "on each host; 0 for as many as `lockstep init` gives it")
	spread    = flag.Bool("spread", false, "spread the channels over epochs")
	channels  = flag.String("channels", "500", "channels of six tracks; a list makes one run for each")
	scale     = flag.Float64("scale", 0.005, "a channel is about 16 Mbit/s at 1")
	encoders  = flag.Int("encoders", 4, "at each site")
	packagers = flag.Int("packagers", 1, "in the region")
	watch     = flag.Duration("for", 14*time.Second, "how long to measure")
)

// warmUp lets the stores give up on the third site, and their rings and heaps grow.
const warmUp = 8 * time.Second

// hosts are those of the three sites.
var hosts = []string{"127.0.0.11", "127.0.0.12", "127.0.0.13"}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	var err error
	for count := range strings.SplitSeq(*channels, ",") {
		var n int
		if n, err = strconv.Atoi(count); err == nil {
			err = run(ctx, n)
		}
		if err != nil {
			break
		}
	}
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, channels int) (err error) {
	sets, err := dealCores()
	if err != nil {
		return err
	}
	folder, err := os.MkdirTemp(*dir, "bench-host")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(folder)) }()
	port, reservation, err := local.ReservePorts()
	if err != nil {
		return err
	}
	defer reservation.Close()
	file, report, start := filepath.Join(folder, "cluster.yaml"), filepath.Join(folder, "report.json"), local.StartOf(channels).Add(2*time.Second)
	cluster, err := write(file, port, channels, start)
	if err != nil {
		return err
	}
	var running local.Processes
	for i, host := range []string{hosts[0], hosts[1], config.TrialHost} {
		argv := on(sets[i], "host", "--config", file, "--host", host, "--format")
		running = append(running, &local.Process{Node: config.Node{Name: host}, Argv: argv, Log: filepath.Join(folder, host+".log")})
	}
	defer running.Stop()
	if err := running.Start(); err != nil {
		return err
	}
	time.Sleep(time.Until(start.Add(warmUp)))

	check := on(sets[2], "check", "--config", file, "--for", watch.String(), "--playlists", fmt.Sprint(min(1, 50/float64(channels))), "--report", report)
	busy := busySince(sets)
	output, _ := exec.CommandContext(ctx, check[0], check[1:]...).CombinedOutput() // it fails for a bad slot, which the report has
	used := busy()
	var verdict judge.Report
	text, err := os.ReadFile(report)
	if err := errors.Join(err, running.Failure(), json.Unmarshal(text, &verdict)); err != nil {
		return fmt.Errorf("%w\n%s", err, output)
	}
	lag := verdict.Lag.Media
	fmt.Printf("%d cores, %d stores, %d channels: lag median %.0f, p99 %.0f, worst %.0f ms; %d bad and %d excused of %d slots; busy cores %.2f, %.2f, rest %.1f of %d\n",
		*cores, len(cluster.Sites[0].Stores), channels, lag.Median, lag.P99, lag.Worst, verdict.BadSlots, verdict.Lag.Excused.Count, verdict.Seen.Slots,
		used[0], used[1], used[2], len(sets[2]))
	return nil
}

// write makes the cluster file and the certificates, as `lockstep init` does.
func write(file string, port, channels int, start time.Time) (*config.Cluster, error) {
	rest := func(nodes int) []string { return slices.Repeat([]string{config.TrialHost}, nodes) }
	layout := local.Layout{Source: config.TrialHost, Cores: *cores, Regions: []local.RegionLayout{{Name: "north", Packagers: rest(*packagers)}}}
	if *stores > 0 {
		layout.Cores = *stores * config.CoresPerStore
	}
	for i, name := range local.SiteNames {
		layout.Sites[i] = local.SiteLayout{Name: name, Stores: hosts[i : i+1], Encoders: rest(*encoders)}
	}
	if err := layout.SetTiebreaker(local.SiteNames[2]); err != nil { // so it has no encoders to run
		return nil, err
	}
	c, err := local.Generate(local.Plan{Layout: layout, Dir: filepath.Dir(file), Port: port, Channels: channels, BitrateScale: *scale, Start: start, Differ: true})
	if err != nil {
		return nil, err
	}
	for _, ch := range c.Channels {
		ch.LeavesEpoch = *spread
	}
	c.SpreadEpochs = *spread
	local.DealEpochs(c)
	if c, err = local.Save(file, c); err != nil {
		return nil, err
	}
	return c, pki.Issue(c.Credentials, c)
}

// dealCores returns those of the two hosts, and the rest of this process's.
func dealCores() ([3][]uint64, error) {
	self, err := procfs.Self()
	if err != nil {
		return [3][]uint64{}, err
	}
	status, err := self.NewStatus()
	all, n := status.CpusAllowedList, *cores
	if err != nil || n < 1 || len(all) <= 2*n {
		return [3][]uint64{}, errors.Join(err, fmt.Errorf("%d cores are too few for two hosts of %d", len(all), n))
	}
	return [3][]uint64{all[:n], all[n : 2*n], all[2*n:]}, nil
}

// on returns the command line that runs lockstep on some cores.
func on(cores []uint64, args ...string) []string {
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
	return append([]string{"taskset", "-c", list, *binary}, args...)
}

// busySince returns a function that says how many of each set's cores have been busy on average since this call.
func busySince(sets [3][]uint64) func() [3]float64 {
	read := func() (seconds [3]float64) {
		fs, _ := procfs.NewDefaultFS() // dealCores has read it
		stat, _ := fs.Stat()
		for i, set := range sets {
			for _, core := range set {
				c := stat.CPU[int64(core)]
				seconds[i] += c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ
			}
		}
		return seconds
	}
	before, began := read(), time.Now()
	return func() [3]float64 {
		busy := read()
		for i := range busy {
			busy[i] = (busy[i] - before[i]) / time.Since(began).Seconds()
		}
		return busy
	}
}
