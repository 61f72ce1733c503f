// Command chunk-streaming measures publish lag when encoders stream each segment while it is being
// made, and when they upload it whole at the slot's end. journal/chunk-streaming.md has the results.
//
//	go build -o lockstep ./cmd/lockstep
//	go run ./experiments/chunk-streaming --lockstep ./lockstep --channels 40 --bitrate-scale 1
//
// Each setting gets a new cluster with the reference load's input delays. Its encoders run in this
// process, the other nodes in their own, and `lockstep check` judges it.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/encoder/synthetic"
	"lockstep/internal/node/encodernode"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/verify/judge"
)

type flags struct {
	Lockstep     string        `required:"" type:"existingfile" help:"The lockstep program."`
	Dir          string        `type:"existingdir" default:"." help:"Where the clusters keep their data while they run."`
	Channels     int           `default:"40"`
	BitrateScale float64       `default:"1"`
	For          time.Duration `default:"20s" help:"How long to watch each cluster."`
	MinPart      []int         `default:"0,32" help:"KiB that are sent ahead of a segment's end at a time; 0 uploads whole segments."`
}

func main() {
	var f flags
	parsed := kong.Parse(&f)
	rand.Shuffle(len(f.MinPart), func(i, j int) { f.MinPart[i], f.MinPart[j] = f.MinPart[j], f.MinPart[i] })
	for _, kib := range f.MinPart {
		parsed.FatalIfErrorf(f.measure(kib))
	}
}

func (f flags) measure(kib int) error {
	dir, err := os.MkdirTemp(f.Dir, "chunk-streaming")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	port, reservation, err := local.ReservePorts()
	if err != nil {
		return err
	}
	defer reservation.Close()
	cluster, err := f.prepare(dir, port)
	if err != nil {
		return err
	}
	defer cluster.Processes.Kill()
	if err := cluster.Processes.Start(); err != nil {
		return err
	}

	ctx, stop := context.WithTimeout(context.Background(), f.For+time.Minute)
	defer stop()
	minPart, before := kib<<10, ownCPU()
	if kib == 0 {
		minPart = math.MaxInt
	}
	group, ctx := errgroup.WithContext(ctx)
	log := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	for _, site := range cluster.Config.Sites {
		for _, e := range site.Encoders {
			group.Go(func() error {
				return encodernode.Run(ctx, config.Fixed(cluster.Config), nil, synthetic.Options{Name: e.Name, MinPart: minPart, Log: log})
			})
		}
	}
	report, err := f.watch(ctx, cluster, dir)
	stop()
	if err := errors.Join(err, group.Wait()); err != nil {
		return err
	}

	ch := cluster.Config.Channels[0]
	siteSeconds := 3 * time.Since(ch.Start(ch.First)).Seconds()
	cluster.Processes.Kill()
	var storeCPU time.Duration
	for _, p := range cluster.Processes.Of("store") {
		storeCPU += p.State().UserTime() + p.State().SystemTime()
	}
	lag := report.Lag.Media
	fmt.Printf("%d channels x%g, parts of %d KiB: lag median %.0f p99.9 %.0f worst %.0f ms, %d bad; a site's cores: encoder %.2f store %.2f\n",
		f.Channels, f.BitrateScale, kib, lag.Median, lag.P999, lag.Worst, report.BadSlots,
		(ownCPU()-before).Seconds()/siteSeconds, storeCPU.Seconds()/siteSeconds)
	return nil
}

// prepare returns a cluster with no processes for its encoders.
func (f flags) prepare(dir string, port int) (*local.Cluster, error) {
	generated, err := local.Generate(local.Plan{
		Layout: local.Loopback(local.Size{}.For(f.Channels)), Dir: dir, Port: port, Seed: rand.Uint64(),
		Channels: f.Channels, BitrateScale: f.BitrateScale, Start: time.Now().Add(local.StartLead),
	})
	if err != nil {
		return nil, err
	}
	generated.Regions = generated.Regions[:1]
	saved, err := local.Save(local.FileIn(dir), generated)
	if err != nil {
		return nil, err
	}
	cluster := local.New(saved, local.Options{Binary: f.Lockstep, Logs: filepath.Join(dir, "logs"), File: local.OneFile(local.FileIn(dir))})
	err = cluster.Prepare()
	cluster.Processes = cluster.Processes.Where(func(n config.Node) bool { return n.Role != "encoder" })
	return cluster, err
}

func (f flags) watch(ctx context.Context, cluster *local.Cluster, dir string) (report judge.Report, err error) {
	if err := cluster.AwaitLive(ctx); err != nil {
		return report, err
	}
	path := filepath.Join(dir, "report.json")
	output, checkErr := exec.CommandContext(ctx, f.Lockstep, "check", "--dir", dir, "--for", f.For.String(), "--report", path).CombinedOutput()
	text, err := os.ReadFile(path) // there is one even if slots were bad
	if err != nil {
		return report, fmt.Errorf("%w\n%s", errors.Join(checkErr, err), output)
	}
	return report, json.Unmarshal(text, &report)
}

func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a wrong argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
