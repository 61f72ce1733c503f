package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"lockstep/internal/base/disk"
	"lockstep/internal/control/edition"
	"lockstep/internal/operator/apply"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

type applyCmd struct {
	clusterFlags

	File   string `arg:"" type:"path" help:"The changed cluster file."`
	DryRun bool   `help:"Only check it against the running cluster."`
}

func (applyCmd) Help() string {
	return "The file is in force once two voters of each channel that it changes have accepted it, and every other node then fetches it. " +
		"It also replaces the file that --config or --dir names, so that other commands see it. " +
		"With neither, and no cluster in the default folder, it is the cluster whose credentials FILE names."
}

func (c *applyCmd) Run(ctx context.Context) error {
	content, err := config.ReadFile(c.File)
	if err != nil {
		return err
	}
	c.findCluster()
	known, creds, err := c.ownCluster()
	if err != nil {
		return err
	}
	change, err := apply.Prepare(ctx, known, creds, content, filepath.Dir(c.path()))
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	if err := c.checkCopy(change); err != nil {
		return err
	}
	warnOfDisks(change.Next.Cluster())
	if c.DryRun {
		fmt.Printf("The running cluster would accept %s.\n", c.File)
		return nil
	}
	takers, err := change.Make(ctx)
	took := 0
	for _, t := range takers {
		if t.Took {
			took++
			fmt.Printf("%s: took it\n", t.Name)
		} else {
			fmt.Printf("%s: has not taken it: %s\n", t.Name, t.Why)
		}
	}
	if err != nil {
		return err
	}
	fmt.Printf("The file is in force, and %d of %d nodes follow it.", took, len(takers))
	if took < len(takers) {
		fmt.Print(" The others fetch it when they reach a store.")
	}
	fmt.Println()
	return c.replaceOwnFile(content)
}

// ownCluster is offline, but refuses a new file that is another cluster's.
func (c *applyCmd) ownCluster() (*config.Cluster, *pki.Credentials, error) {
	known, creds, err := c.offline()
	if err != nil {
		return nil, nil, err
	}
	if _, its, err := (&clusterFlags{Config: c.File, User: c.User}).offline(); err == nil && its.ClusterID() != creds.ClusterID() {
		return nil, nil, fmt.Errorf("%s has the credentials of another cluster than %s; say which with --config", c.File, c.path())
	}
	return known, creds, nil
}

// checkCopy holds the change against the operator's copy, from which it was made.
func (c *applyCmd) checkCopy(change *apply.Change) error {
	if c.path() == c.File {
		return nil
	}
	content, err := config.ReadFile(c.path())
	if err != nil {
		return err
	}
	copied, err := edition.Read(content, filepath.Dir(c.path()), 0)
	if err != nil {
		return fmt.Errorf("%s: %w", c.path(), err)
	}
	if undone := change.Undoes(copied); undone != "" {
		return c.refuseStale(change, undone)
	}
	return nil
}

// refuseStale leaves the file in force beside the new one, for the operator to start again from.
func (c *applyCmd) refuseStale(change *apply.Change, undone string) error {
	stale := fmt.Errorf("%s is not the cluster file in force, and %s would undo a later change to %s", c.path(), c.File, undone)
	text, err := change.Running.Content.Text()
	if err == nil {
		err = disk.WriteFile(c.File+".in-force", text, 0o644)
	}
	if err != nil {
		return errors.Join(stale, err)
	}
	return fmt.Errorf("%w; copy %s.in-force over %s, and make the change again", stale, c.File, c.path())
}

// findCluster lets the new file say which cluster is meant, if the flags name none: that of the `up`
// folder in which it lies, or else its own.
func (c *applyCmd) findCluster() {
	exists := func(path string) bool {
		_, err := os.Stat(path)
		return err == nil
	}
	switch beside := (&local.Folder{Dir: filepath.Dir(c.File)}); {
	case c.Config != "" || exists(c.path()):
	case exists(beside.DescriptionFile()):
		c.Dir = beside.Dir
	default:
		c.Config = c.File
	}
}

func (c *applyCmd) replaceOwnFile(content []byte) error {
	if c.path() == c.File {
		return nil
	}
	path, err := filepath.EvalSymlinks(c.path())
	if err == nil {
		err = disk.WriteFile(path, content, 0o644)
	}
	if err != nil {
		fmt.Printf("%s is now out of date, and could not be replaced: %v\n", c.path(), err)
	}
	return nil
}
