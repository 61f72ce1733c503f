package main

import (
	"context"
	"errors"
	"os"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/control/api"
	"lockstep/internal/control/client"
	"lockstep/internal/control/draft"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/document"
)

// upQuorumWithin is how long `up` waits for the control log before it goes on without.
const upQuorumWithin = 15 * time.Second

// applyEdits applies the folder's file if it has been edited since the last start. Otherwise another file may have been applied
// since, so it takes only the addresses, which --port moves.
func applyEdits(ctx context.Context, cluster *local.Cluster, observer controlnode.Observer, control *client.Client, folder *local.Folder) error {
	text, file, err := splitFileOf(folder)
	if err != nil {
		return err
	}
	applied, err := observer.WasApplied(ctx, file)
	for deadline := time.Now().Add(upQuorumWithin); err != nil; applied, err = observer.WasApplied(ctx, file) {
		if ctx.Err() != nil || cluster.Processes.Failure() != nil || time.Now().After(deadline) {
			return errors.New("the control log has no quorum; see `lockstep control status`")
		}
		time.Sleep(100 * time.Millisecond)
	}
	planned, err := control.Export(ctx, false)
	if err != nil {
		return err
	}
	moved := planned.File.WithAddressesOf(file.Topology)
	if moved.Topology != planned.File.Topology {
		_, err = control.Apply(ctx, draft.Application{File: moved, Base: planned.File, BaseIsExport: true}, false)
	}
	isNew := !applied && !api.IsExport(text, file)
	if err == nil && (isNew || editedSinceStart(folder, file)) {
		_, err = control.Apply(ctx, draft.Application{File: file, Origin: api.OriginOf(text)}, false)
		if kept := api.OnceApplied(text, file); err == nil && len(kept) != len(text) {
			err = disk.WriteFile(local.FileIn(folder.Dir), kept, 0o644)
		}
	}
	if err != nil {
		return err
	}
	return disk.WriteFile(folder.LastPlanFile(), []byte(draft.PlanDigest(file)), 0o644)
}

// editedSinceStart sees an edit that leads back to an earlier file, which the log would take for one that is merely old.
func editedSinceStart(folder *local.Folder, file *document.File) bool {
	last, err := os.ReadFile(folder.LastPlanFile())
	return err == nil && string(last) != draft.PlanDigest(file)
}

// noteEditsWhileRunning has the next start apply the file, even if that is back by then to what this one started on.
func noteEditsWhileRunning(folder *local.Folder) {
	_, file, err := splitFileOf(folder)
	if err == nil && editedSinceStart(folder, file) {
		_ = disk.WriteFile(folder.LastPlanFile(), nil, 0o644) // `lockstep apply` can still make the change
	}
}

func splitFileOf(folder *local.Folder) ([]byte, *document.File, error) {
	path := local.FileIn(folder.Dir)
	text, file, _, err := (&clusterFlags{Config: path}).splitFile(path)
	return text, file, err
}
