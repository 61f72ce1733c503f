package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/operator/importer"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/transport/pki"
)

// bootstrapWithin is how long a member gets to take the first entry, which has the whole plan.
const bootstrapWithin = time.Minute

type controlImportCmd struct {
	clusterFlags
	Yes bool `help:"Begin the control log with it. Without this it only says what it has found."`
}

func (c *controlImportCmd) Run(ctx context.Context) error {
	known, creds, err := c.offline()
	if err == nil {
		err = creds.Identity().Needs(pki.Admin)
	}
	if err != nil {
		return err
	}
	in, err := importer.Survey{Known: known, Dir: filepath.Dir(c.path()), Client: creds.Client}.Run(ctx, time.Now())
	if err != nil {
		return err
	}
	seed, err := draft.Import(in, creds.Identity().Name, time.Now())
	if err != nil {
		return err
	}
	fmt.Printf("Edition %d is in force. Channels: %d, and %d removed. Takedowns: %d.\n", in.Edition, len(in.File.Channels), len(in.Removals), len(in.Takedowns))
	if !c.Yes {
		fmt.Println("Nothing was changed. To begin the control log with it, run this again with --yes.")
		return nil
	}
	nodes, err := document.ParseTopology(in.File.Topology)
	if err != nil {
		return err
	}
	cluster := nodes.Unplaced(nil)
	document.SetHostSettings(cluster, known, nil)
	return bootstrap(ctx, creds, cluster, seed.Encode())
}

// bootstrap orders every member to begin the log. Of the seeds of several runs, the first to commit stands.
func bootstrap(ctx context.Context, creds *pki.Credentials, cluster *config.Cluster, seed []byte) error {
	order, err := json.Marshal(controlnode.Bootstrap{Members: controlnode.MembersOf(cluster), Seed: seed})
	if err != nil {
		return err
	}
	var failures []error
	for _, site := range cluster.Sites {
		err = callStore(ctx, creds, site.Member(), bootstrapWithin, http.MethodPost, controlnode.BootstrapPath, order, &struct{}{})
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", site.Member().Name, err))
		}
	}
	if len(failures) > 0 {
		return fmt.Errorf("not every member has taken the order; see `lockstep control status`:\n%w", errors.Join(failures...))
	}
	fmt.Println("The members are beginning the control log. Archives delete nothing until an admin has checked the plan and resumed that.")
	return nil
}
