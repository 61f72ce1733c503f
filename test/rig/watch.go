package rig

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/internal/verify/judge"
	"lockstep/internal/verify/judge/watch"
)

// Watch starts to follow every playlist of cfg in every region, and to read every segment from every
// region and site. The function that it returns ends the watch and judges it, given all the outages
// that there were; it fails the test if any promise was broken.
func (c *Cluster) Watch(cfg *config.Cluster) (verdict func(...judge.Outage) *judge.Report) {
	c.t.Helper()
	return c.WatchOutput(cfg, config.LiveOutput)
}

// WatchOutput is Watch through the named output.
func (c *Cluster) WatchOutput(cfg *config.Cluster, output string) (verdict func(...judge.Outage) *judge.Report) {
	t := c.t
	t.Helper()
	target := watch.NewTarget(cfg, c.Credentials(pki.OperatorName))
	Must(t, target.Through(cfg, output, ""))
	record, err := os.Create(filepath.Join(t.TempDir(), "record"))
	Must(t, err)
	watcher, err := watch.New(target, watch.Options{
		Sampling: judge.Sampling{Playlists: 1, Bodies: 1, Hops: 1, Reread: 1}, Seed: rand.Uint64(), Patience: watch.DefaultPatience,
	}, record)
	Must(t, err)
	watching, stop := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		watcher.Watch(watching)
	}()
	t.Cleanup(func() {
		<-stopped
		Must(t, record.Close())
	})
	return func(outages ...judge.Outage) *judge.Report {
		t.Helper()
		stop()
		<-stopped
		watcher.Reread(t.Context())
		Must(t, watcher.Finish(judge.Faults{Complete: true, Outages: outages}))
		file, err := judge.Open(record)
		Must(t, err)
		report, err := judge.Judge(judge.Faults{}, file)
		Must(t, err)
		if !report.Clean() {
			t.Errorf("a promise was broken:\n%s", report)
		}
		return report
	}
}
