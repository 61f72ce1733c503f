package drill

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/verify/drill/cost"
	"lockstep/internal/verify/drill/scenario"
)

// fileNotice is how long a node may take to read its cluster file again.
const fileNotice = time.Second

// hitNode does a step to one node, from its start to its end.
func (d *director) hitNode(ctx context.Context, step scenario.Step, a *actor) {
	saved := filepath.Join(d.stage.dir, "data", fmt.Sprintf("%s-as-of-%x", a.Name, step.Seed))
	if step.Do == scenario.OldDisk && d.await(ctx, step.At-step.By) {
		from, resume := now(), a.hold(&a.paused)
		d.stage.fail(os.CopyFS(saved, os.DirFS(a.Data)))
		resume()
		d.note(from, d.stopOf(a.Node))
	}
	if !d.await(ctx, step.At) {
		return
	}
	from, keptInput := now(), d.watchInput(step, a.Node)
	outage := d.toNode(step, a.Node) // of the channels that it has now, and may lose
	undo := d.breakNode(step, a, saved)
	broken := now()
	if step.Do == scenario.Lose {
		<-ctx.Done()
	}
	d.await(ctx, step.At+step.For)
	if step.Do == scenario.Misconfigure {
		d.noteBetween(from, broken, d.toNode(step, a.Node))
		from = now()
	}
	undo()
	if step.Do == scenario.FullDisk {
		timeline.Sleep(ctx, fileNotice)
	}
	outage.Resent = outage.Resent || keptInput()
	excusedUntil := now()
	if step.Mended && a.Role != "packager" && excusedUntil.Sub(from) > mendedWithin {
		excusedUntil = from.Add(mendedWithin)
	}
	d.noteBetween(from, excusedUntil, outage)
}

// breakNode starts a fault.
func (d *director) breakNode(step scenario.Step, a *actor, saved string) (undo func()) {
	switch step.Do {
	case scenario.Kill:
		return a.takeDown(a.Kill, nil)
	case scenario.Lose:
		a.takeDown(a.Kill, func() error { return os.RemoveAll(a.Data) })
		return func() {}
	case scenario.Stop:
		return a.takeDown(a.Stop, nil)
	case scenario.Pause:
		return a.hold(&a.paused)
	case scenario.Starve:
		if step.Share > 0 {
			return a.timeSlice(step.Share)
		}
		return a.starve(step.Cores)
	case scenario.Stall:
		return a.stall(rand.New(rand.NewPCG(uint64(d.start.Unix()), uint64(crc32.ChecksumIEEE([]byte(step.String()))))))
	case scenario.Spells:
		return a.spell(step.Share, step.Cores, rand.New(rand.NewPCG(step.Seed, 0)))
	case scenario.StallArchive:
		return a.tamper(stalledLinks(step.For))
	case scenario.SlowDisk:
		return a.tamper(slowSyncs(step.By))
	case scenario.FailingReads:
		return a.tamper(failingReads)
	case scenario.EmptyDisk:
		return a.takeDown(a.Kill, func() error { return emptyDisk(a.Data) })
	case scenario.OldDisk:
		return a.takeDown(a.Kill, func() error { return restoreDisk(a.Data, saved) })
	case scenario.CorruptVotes:
		return a.takeDown(a.Kill, func() error { return corrupt(filepath.Join(a.Data, "state"), step.Blocks, step.Seed) })
	case scenario.CorruptMedia:
		d.stage.fail(corrupt(filepath.Join(a.Data, "media"), step.Blocks, step.Seed))
		return func() {}
	case scenario.CorruptArchive:
		return a.takeDown(a.Kill, func() error { return corruptIndexes(d.archiveOf(a.Node), step) })
	case scenario.EmptyArchive:
		return a.takeDown(a.Kill, func() error { return emptyDisk(d.archiveOf(a.Node)) })
	case scenario.FullDisk:
		return a.editFile(fill(a.Node))
	case scenario.FailingDisk:
		return a.hold(&a.failing, &a.mayEnd)
	case scenario.Misconfigure:
		return misconfigure(a, step)
	}
	panic("no way to " + step.Do + " a node")
}

func (d *director) archiveOf(packager config.Node) string {
	regions := d.cluster.Regions
	return regions[slices.IndexFunc(regions, func(r config.Region) bool { return r.Name == packager.Place })].Archive.Dir
}

func corruptIndexes(archive string, step scenario.Step) (err error) {
	for _, channel := range step.Channels {
		err = errors.Join(err, corrupt(filepath.Join(archive, channel, "index"), step.Blocks, step.Seed))
	}
	return err
}

// fill leaves a store no room beyond what it has.
func fill(store config.Node) edit {
	limit := cost.FolderSize(store.Data)
	return func(c *config.Cluster) {
		site, _ := c.SiteNamed(store.Place)
		stores := c.Sites[site].Stores
		stores[slices.IndexFunc(stores, func(s config.Store) bool { return s.Name == store.Name })].MaxDisk = limit
	}
}

// misconfigure restarts a node with the epoch of some channels moved, and later with its own file again.
// The node must work by the plan meanwhile, so only the two restarts are outages.
func misconfigure(a *actor, step scenario.Step) (undo func()) {
	start := a.takeDown(a.Stop, nil)
	restore := a.editFile(func(c *config.Cluster) {
		for i, ch := range c.Channels {
			if len(step.Channels) == 0 || slices.Contains(step.Channels, ch.Name) {
				wrong := *ch
				wrong.Epoch = ch.Epoch.Add(step.By)
				c.Channels[i] = &wrong
			}
		}
	})
	start()
	return func() {
		start := a.takeDown(a.Stop, nil)
		restore()
		start()
	}
}
