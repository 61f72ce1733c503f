package drill

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/drill/cost"
	"lockstep/internal/drill/scenario"
	"lockstep/internal/judge"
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
		d.note(from, d.outageOf(a.Node, judge.Store))
	}
	if !d.await(ctx, step.At) {
		return
	}
	from := now()
	undo, outage := d.breakNode(step, a, saved)
	d.await(ctx, step.At+step.For)
	undo()
	if step.Do == scenario.FullDisk {
		sleep(ctx, fileNotice)
	}
	d.note(from, outage)
}

// breakNode starts a fault, and says what it takes away.
func (d *director) breakNode(step scenario.Step, a *actor, saved string) (undo func(), outage judge.Outage) {
	away, forgot := d.outageOf(a.Node, judge.Store), d.outageOf(a.Node, judge.Disk)
	stopped := away
	stopped.Resent = away.Part == judge.Store
	switch step.Do {
	case scenario.Kill:
		return a.takeDown(a.Kill, nil), stopped
	case scenario.Stop:
		return a.takeDown(a.Stop, nil), stopped
	case scenario.Pause:
		return a.hold(&a.paused), stopped
	case scenario.EmptyDisk:
		return a.takeDown(a.Kill, func() error { return emptyDisk(a.Data) }), forgot
	case scenario.OldDisk:
		return a.takeDown(a.Kill, func() error { return restoreDisk(a.Data, saved) }), forgot
	case scenario.CorruptVotes:
		return a.takeDown(a.Kill, func() error { return corrupt(filepath.Join(a.Data, "state"), step.Blocks, step.Seed) }), forgot
	case scenario.CorruptMedia:
		d.stage.fail(corrupt(filepath.Join(a.Data, "media"), step.Blocks, step.Seed))
		return func() {}, d.outageOf(a.Node, judge.Damage)
	case scenario.FullDisk:
		return a.editFile(fill(a.Node)), away
	case scenario.FailingDisk:
		return a.hold(&a.failing, &a.mayEnd), away
	case scenario.Misconfigure:
		return misconfigure(a, step), away
	}
	panic("no way to " + step.Do + " a node")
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
func misconfigure(a *actor, step scenario.Step) (undo func()) {
	release, start := a.hold(&a.mayEnd), a.takeDown(a.Stop, nil)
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
		release()
	}
}

// outageOf returns what the cluster lacks while a node is out of order: for a store, that part of it.
func (d *director) outageOf(n config.Node, part judge.Part) judge.Outage {
	switch n.Role {
	case "store":
		return d.target.StoreOutage(n.Name, part)
	case "encoder":
		site, _ := d.cluster.SiteNamed(n.Place)
		cuts := map[string]bool{}
		for _, ch := range d.cluster.Channels {
			cuts[ch.Name] = d.cluster.EncoderOf(site, ch) == n.Name
		}
		return d.target.ShareOutage(n.Place, judge.Encoder, func(channel string) bool { return cuts[channel] })
	case "packager":
		return judge.Outage{Part: judge.Packager, Place: n.Name}
	}
	return judge.Outage{} // the source accounts for itself
}
