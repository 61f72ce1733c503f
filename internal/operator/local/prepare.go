package local

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive/object"
	"lockstep/internal/archive/spread"
	"lockstep/internal/base/disk"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

// Save checks a cluster, replaces the file at path with it in one step, and returns it as the nodes
// will read it.
func Save(path string, c *config.Cluster) (*config.Cluster, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	text := config.Marshal(c)
	if c, err = config.Parse(text, filepath.Dir(path)); err != nil {
		return nil, fmt.Errorf("the cluster file would be wrong: %w", err)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	return c, disk.WriteFile(path, text, 0o644)
}

// Prepare readies a cluster that lies wholly on this machine: it issues any missing certificates
// and, if the cluster is new, formats the stores. A cluster is new only if no node and no archive
// holds anything; an empty store among others that do is a store that lost state.
func (c *Cluster) Prepare() error {
	_, err := os.Stat(pki.TrustFile(c.Config.Credentials))
	mayHaveRun := err == nil
	if err := pki.Issue(c.Config.Credentials, c.Config); err != nil {
		return err
	}
	var folders []string
	for _, p := range c.Processes {
		folders = append(folders, p.Data)
	}
	for _, region := range c.Config.Regions {
		folders = append(folders, region.Archive.Dir)
	}
	for _, folder := range folders {
		entries, err := os.ReadDir(folder)
		if len(entries) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, region := range c.Config.Regions {
		if region.Archive.S3 == nil || !mayHaveRun {
			continue
		}
		if has, err := hasRecordings(region.Archive, c.Config.Channels); err != nil {
			return fmt.Errorf("the stores are empty, and %s's archive cannot say whether the cluster is new: %w", region.Name, err)
		} else if has {
			return nil
		}
	}
	return c.Processes.Format()
}

func hasRecordings(archive config.Archive, channels []*config.Channel) (bool, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	store, err := spread.Open(archive)
	if err != nil {
		return false, err
	}
	for _, ch := range channels {
		if keys, err := store.List(ctx, object.Indexes(ch).Dir, "", 1); err != nil || len(keys) > 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// Format runs `lockstep format` for each store among the processes.
func (ps Processes) Format() error {
	var group errgroup.Group
	for _, p := range ps.Of("store") {
		group.Go(func() error {
			output, err := exec.Command(p.Argv[0], append([]string{"format"}, p.Argv[2:]...)...).CombinedOutput()
			if err != nil {
				return fmt.Errorf("formatting %s: %w: %s", p.Name, err, bytes.TrimSpace(output))
			}
			return nil
		})
	}
	return group.Wait()
}
