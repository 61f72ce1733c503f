package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"lockstep/internal/node/controlnode"
	"lockstep/internal/transport/pki"
	"lockstep/internal/verify/judge"
	"lockstep/internal/verify/judge/watch"
)

type checkCmd struct {
	clusterFlags
	verdictFlags
	observerFlags

	For       time.Duration `default:"30s" help:"How long to watch. Ctrl-C ends the watch early."`
	Playlists float64       `default:"1" help:"Share of playlists to follow in every region."`
	Bodies    float64       `default:"0.02" help:"Share of their segments to read from every region and every site's disk when listed; more on a small cluster."`
	Hops      float64       `default:"0.25" help:"Share of slots for which another region is asked the moment that one lists them."`
	Reread    float64       `default:"0" help:"Share of the listed segments to read again at the end."`
	Output    string        `default:"live" help:"The output to watch."`
	Secret    string        `env:"LOCKSTEP_CDN_SECRET" help:"One of that output's secrets, if it has any. Packagers' certificates for viewers are not verified."`
	Faults    string        `type:"existingfile" placeholder:"FILE" help:"Outages that you know of, such as partitions. Nodes that do not answer are found without it."`
}

func (c *checkCmd) Run(ctx context.Context) error {
	if err := c.need(pki.Operator); err != nil {
		return err
	}
	cluster, creds, err := c.operator()
	if err != nil {
		return err
	}
	faults, err := readFaults(c.Faults)
	if err != nil {
		return err
	}
	target := watch.NewTarget(cluster, creds)
	if err := target.Through(cluster, c.Output, c.Secret); err != nil {
		return err
	}
	record, err := c.createRecord()
	if err != nil {
		return err
	}
	defer record.Close()
	controlnode.NewObserver(cluster, creds).Follow(ctx).OnChange(target.Follow) // channels may change their stores meanwhile
	watcher, err := watch.New(target, watch.Options{
		Sampling: judge.Sampling{Playlists: c.Playlists, Bodies: c.Bodies, Hops: c.Hops, Reread: c.Reread},
		Shard:    c.Shard, Seed: rand.Uint64(), Probe: true, Patience: watch.DefaultPatience,
	}, record)
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Watching for %v.\n", c.For)
	watching, stop := context.WithTimeout(ctx, c.For)
	defer stop()
	watcher.Watch(watching)
	watcher.Reread(ctx)
	if now, _, err := c.operator(); err == nil { // a file that has become unreadable is in force nowhere
		replanned := watch.NewTarget(now, creds)
		_ = replanned.Through(now, c.Output, c.Secret) // if the output has gone, its refusals are in the record
		watcher.Replan(replanned)
	}
	if err := watcher.Finish(judge.Faults{}); err != nil {
		return err
	}
	return c.judge(faults, record)
}

// observerFlags are for commands that watch a cluster.
type observerFlags struct {
	Shard  watch.Shard `placeholder:"I/N" help:"Follow every Nth channel, starting with the Ith (from 1), so that N machines can share the work."`
	Record string      `type:"path" placeholder:"FILE" help:"Keep the record of what was seen, for 'lockstep judge'."`
}

// createRecord returns the file for the record. Unless it is to be kept, it has no name.
func (f *observerFlags) createRecord() (*os.File, error) {
	if f.Record != "" {
		return os.Create(f.Record)
	}
	file, err := os.CreateTemp("", "lockstep-record-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
