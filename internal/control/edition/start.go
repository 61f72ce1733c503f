package edition

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

// KeptFile is the name, in a node's data folder, of what it has accepted.
const KeptFile = "cluster-file.json"

// open finds the file to start on: the one that the node kept, and only failing that its own.
func (k *keeper) open(ctx context.Context, restored bool) error {
	content, err := config.ReadFile(k.path)
	if err != nil {
		return err
	}
	own, err := Read(content, k.dir(), 0)
	if err != nil {
		return fmt.Errorf("%s: %w", k.path, err)
	}
	self, err := k.selfIn(own)
	if err != nil {
		return err
	}
	if k.creds, err = pki.Load(own.cluster.Credentials, k.name); err != nil {
		return err
	}
	if self.Data != "" {
		k.keptAt = filepath.Join(self.Data, KeptFile)
	}
	keptSince, kept := k.load()
	// A file that has come since a backup may be in force by now, however late it looks.
	if !kept || restored && k.state.OnDisk != own.Text {
		own.VersionsSince = ever // until it learns the file's history
		k.state = State{Cluster: k.creds.ClusterID(), InUse: own, OnDisk: own.Text, Fresh: k.keptAt != ""}
		if err := k.join(ctx); err != nil {
			return err
		}
		k.save(k.state)
	}
	k.state.IsStore = k.role == "store"
	k.live = config.Fixed(k.state.InUse.cluster)
	k.live.SetRemoved(k.state.InUse.Removed)
	k.openTakedowns(ctx, self.Data)
	k.live.Service = k.routes()
	if k.state.OnDisk != own.Text {
		k.judgeOwnFile(config.Edit{Content: content, Since: k.editedAt(keptSince)})
	} else if k.state.Refusal != "" {
		k.state.Refused = own.givenAt(k.editedAt(time.Time{}).Round(0))
	}
	k.reconsider(nil)
	return nil
}

// editedAt returns when the node's own file was changed while it was down, so that it gives the same
// verdict as the nodes that were up.
func (k *keeper) editedAt(earliest time.Time) time.Time {
	info, err := os.Stat(k.path)
	switch {
	case err != nil || info.ModTime().After(time.Now()):
		return time.Now()
	case info.ModTime().Before(earliest):
		return earliest
	}
	return info.ModTime()
}

// load reads what the node kept, and returns when that was written. What it cannot use is as good as
// nothing: the stores have the file in force.
func (k *keeper) load() (time.Time, bool) {
	info, err := os.Stat(k.keptAt)
	if errors.Is(err, fs.ErrNotExist) {
		return time.Time{}, false
	}
	var s State
	var text []byte
	if err == nil {
		text, err = os.ReadFile(k.keptAt)
	}
	if err == nil {
		err = errors.Join(json.Unmarshal(text, &s), s.parse(k.dir(), time.Now()))
	}
	if err != nil {
		k.log.Warn("the kept cluster file cannot be read; starting on this node's own", "path", k.keptAt, "cause", err)
		return time.Time{}, false
	}
	k.state = s
	return info.ModTime(), s.Cluster == k.creds.ClusterID() && k.named(s.InUse)
}

// save keeps the state for the next start. A node that cannot write still follows the cluster, and
// fetches the file again after a restart.
func (k *keeper) save(s State) {
	if err := k.write(s); err != nil {
		k.log.Error("the cluster file in use cannot be kept for the next start", "cause", err)
	}
}

func (k *keeper) write(s State) error {
	if k.keptAt == "" {
		return nil
	}
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	if err := disk.MakeDir(filepath.Dir(k.keptAt)); err != nil {
		return err
	}
	return disk.WriteFile(k.keptAt, text, 0o600)
}

// join holds a store's first file against the one in force, if it can reach a store that has one, or a packager
// that is ahead of the stores. A new store takes its memberships on trust, so it must not start on a file that the
// cluster refuses. And one whose folder has been moved finds it only by the file in force.
func (k *keeper) join(ctx context.Context) error {
	if k.role != "store" {
		return nil
	}
	own := k.state.InUse
	store, report := newest(ctx, k.creds, own.cluster, k.name, reportWithin)
	var err error
	running, era := k.aheadOf(ctx, report)
	if running == nil {
		if report.InUse.Number == 0 || report.InUse.Plan == own.Plan && k.state.Source(Reports{store.Name: report}) == "" {
			return nil
		}
		running, err = store.File(ctx, k.dir())
	} else {
		report.Shared, report.Era = true, era
	}
	switch {
	case err != nil:
		return fmt.Errorf("%s runs on another cluster file, which cannot be fetched: %w", store.Name, err)
	case !k.named(running):
		if err := config.CheckChange(running.cluster, own.cluster, time.Now(), running.Removed...); err != nil {
			return fmt.Errorf("%s would add this store, and the running cluster refuses it: %w", k.path, err)
		}
	case !report.Shared:
	case !k.keepsPlace(own, running) && !k.isOwnVersion(k.state, running):
		k.state.Use(running, true)
		k.state.Era = report.Era
	case own.Plan == running.Plan:
		k.state.standFor(running)
		k.state.Era = report.Era
	default:
		return fmt.Errorf("%s has other channels, stores or regions than the file in force, and another `data` or address for this store; apply it first, or bring it up to date", k.path)
	}
	return nil
}
