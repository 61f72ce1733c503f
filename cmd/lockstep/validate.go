package main

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"lockstep/internal/plan/config"
)

type validateCmd struct {
	File    string `arg:"" type:"path" help:"The cluster file to check."`
	Running string `type:"path" placeholder:"FILE" help:"The file that the nodes run on now. Also check that they would accept the change."`
	Print   bool   `help:"Print the file as the nodes read it, with defaults and whole paths."`
}

func (c *validateCmd) Run() error {
	next, err := config.Load(c.File)
	if err != nil {
		return err
	}
	if c.Running != "" {
		running, err := config.Load(c.Running)
		if err != nil {
			return err
		}
		if err := checkRunning(running, next, c.plan(running), time.Now()); err != nil {
			return fmt.Errorf("running nodes would refuse %s: %w", c.File, err)
		}
	} else if err := config.CheckWorkable(nil, next, time.Now()); err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	warnOfDisks(next)
	if c.Print {
		fmt.Printf("%s", config.Marshal(next))
	} else {
		fmt.Printf("%s is valid: %d nodes, %d channels.\n", c.File, len(next.Nodes()), len(next.Channels))
	}
	return nil
}

// plan returns the plan that the nodes run on. With no credential, or no node that answers, that is the running file.
func (c *validateCmd) plan(running *config.Cluster) *config.Cluster {
	plan, _, err := (&clusterFlags{Config: c.Running, User: os.Getenv("LOCKSTEP_USER")}).operator()
	if err != nil {
		return running
	}
	return plan
}

// checkRunning judges a change as nodes do, by each channel's own time. The plan has that, and no file does.
func checkRunning(running, next, plan *config.Cluster, now time.Time) error {
	for _, ch := range slices.Concat(running.Channels, next.Channels) {
		if planned := plan.Channel(ch.Name); planned != nil {
			ch.Ahead, ch.Rebooked = planned.Ahead, cmp.Or(ch.Rebooked, planned.Rebooked)
		}
	}
	for i, ch := range running.Channels {
		// An export names the epoch that the running file left to the cluster.
		if is := next.Channel(ch.Name); ch.LeavesEpoch && is != nil && !is.LeavesEpoch {
			running.Channels[i] = cmp.Or(plan.Channel(ch.Name), ch)
		}
	}
	return config.CheckChange(running, next, now)
}

// warnOfDisks names the stores whose `max_disk` cannot hold their channels for the retention, and says
// what the others need. A store that is short frees early what is archived, so it is no mistake.
func warnOfDisks(cluster *config.Cluster) {
	needed := cluster.DiskNeeded(time.Now())
	var unbounded config.Store
	for _, s := range cluster.Stores() {
		if need := needed[s.Name]; s.MaxDisk > 0 && need > s.MaxDisk {
			fmt.Fprintf(os.Stderr, "Warning: the disk of %s cannot hold its channels for the retention of %s, and until they are archived: they need %s, and max_disk is %s.\n",
				s.Name, cluster.Retention, humanize.IBytes(uint64(need)), humanize.IBytes(uint64(s.MaxDisk)))
		} else if s.MaxDisk == 0 && need > needed[unbounded.Name] {
			unbounded = s
		}
	}
	if unbounded.Name != "" {
		fmt.Fprintf(os.Stderr, "Stores with no max_disk need up to %s (%s) to hold their channels for the retention of %s.\n",
			humanize.IBytes(uint64(needed[unbounded.Name])), unbounded.Name, cluster.Retention)
	}
}
