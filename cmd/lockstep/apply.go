package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"lockstep/internal/base/disk"
	"lockstep/internal/control/api"
	"lockstep/internal/control/client"
	"lockstep/internal/control/draft"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/transport/pki"
)

type applyCmd struct {
	apiFlags

	File   string `arg:"" type:"path" help:"The changed cluster file."`
	DryRun bool   `help:"Only check it against the running cluster."`
	Force  bool   `help:"Let the file win where the API or another file has changed it. Unless you have edited them, it leaves times, retentions and what the API has added."`
}

func (applyCmd) Help() string {
	return "It leaves alone what the API has made. It also replaces the file that --config or --dir names, from which FILE is taken to be made unless it is an export. " + exitCodesHelp
}

func (c *applyCmd) Run(ctx context.Context) error {
	c.findCluster()
	content, file, hosts, err := c.splitFile(c.File)
	if err != nil {
		return err
	}
	known, creds, err := c.ownCluster()
	if err != nil {
		return err
	}
	next, err := config.Parse(content, filepath.Dir(c.path()))
	if err != nil {
		return err
	}
	next.Place()
	warnOfDisks(next)
	inPlace := isSameFile(c.path(), c.File)
	application := draft.Application{File: file, Force: c.Force, Origin: api.OriginOf(content)}
	if !inPlace {
		text, base, hostsBefore, err := c.splitOwnFile()
		if err != nil {
			return err
		}
		if document.Of(hosts) != document.Of(hostsBefore) {
			fmt.Fprintln(os.Stderr, "Folders, `listen`, `max_disk`, `cache` and certificates' files are no part of the plan. Copy the file to the hosts whose settings it changes.")
		}
		application.Base, application.BaseIsExport = base, api.IsExport(text, base)
		// 1de96a6f left an export's first line in the operator's file, however often that was edited and applied.
		own, origin := api.OriginOf(text), application.Origin
		if own != nil && origin != nil && *own == *origin && origin.Covers == "" && !origin.Matches(file) {
			application.Origin = nil
		}
	}
	applied, err := client.Of(known, creds).Apply(ctx, application, c.DryRun)
	if err != nil {
		return err
	}
	err = c.print(applied, func() error { return printSteps(applied, c.DryRun) })
	if err != nil || c.DryRun {
		return err
	}
	kept := api.OnceApplied(content, file)
	if !inPlace || len(kept) != len(content) {
		c.replaceOwnFile(kept)
	}
	return nil
}

// isSameFile sees through links. A file that was taken for its own base would seem to have no edit.
func isSameFile(path, other string) bool {
	a, errA := os.Stat(path)
	b, errB := os.Stat(other)
	return errA == nil && errB == nil && os.SameFile(a, b)
}

func printSteps(applied api.Applied, dryRun bool) error {
	for _, step := range applied.Steps {
		fmt.Println(step.Action, step.Kind, step.Name)
	}
	if more := applied.Count - len(applied.Steps); more > 0 {
		fmt.Printf("and %d more\n", more)
	}
	for _, subject := range applied.Drift {
		fmt.Println("left as the API or another file has set it:", subject)
	}
	if more := applied.Drifted - len(applied.Drift); more > 0 {
		fmt.Printf("and %d more\n", more)
	}
	switch {
	case applied.Count == 0 && applied.Drifted > 0:
		fmt.Println("Nothing was changed, and the plan differs from the file as listed.")
	case applied.Count == 0:
		fmt.Println("There is nothing to change.")
	case dryRun:
		fmt.Println("Nothing was changed. The cluster would accept this.")
	default:
		fmt.Println("The change is committed.")
	}
	return nil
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

func (c *applyCmd) replaceOwnFile(content []byte) {
	path, err := filepath.EvalSymlinks(c.path())
	if err == nil {
		err = disk.WriteFile(path, content, 0o644)
	}
	if err != nil {
		fmt.Printf("%s is now out of date, and could not be replaced: %v\n", c.path(), err)
	}
}
