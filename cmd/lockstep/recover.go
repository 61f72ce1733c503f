package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive/audit"
	"lockstep/internal/cluster/config"
	"lockstep/internal/cluster/pki"
	"lockstep/internal/store"
	"lockstep/internal/store/storenode"
)

type recoverCmd struct {
	clusterFlags

	Yes bool `help:"Accept the risk and go ahead. Without it, nothing is changed."`
}

const recoveryRisk = `a store that forgot normally waits for both other sites. Recovery lets it vote on the word of
the stores, packagers and archives that it can reach now.
If one that it cannot reach knows an outcome that they do not, that slot may be decided again, differently.
Start every node that can be started, and then run this again with --yes`

func (c *recoverCmd) Run(ctx context.Context) error {
	cluster, creds, err := c.operator()
	if err != nil {
		return err
	}
	var forgetful []storenode.Client
	unreached := 0
	for _, s := range cluster.Stores() {
		client := storenode.NewClient(creds, s)
		switch status, err := client.Status(ctx); {
		case err != nil:
			fmt.Printf("%s: out of reach: %v\n", s.Name, err)
			unreached++
		case status.Forgot:
			fmt.Printf("%s: forgot, and is waiting: %s\n", s.Name, status.Reason)
			forgetful = append(forgetful, client)
		default:
			fmt.Printf("%s: needs no recovery\n", s.Name)
		}
	}
	if len(forgetful) == 0 && unreached > 0 && c.Yes {
		return errors.New("nothing was recovered, and a store that is out of reach may need it; start that store and run this again")
	}
	if len(forgetful) == 0 {
		fmt.Println("No store within reach needs recovery.")
		return nil
	}
	recorded := askArchives(ctx, cluster, creds)
	if !c.Yes {
		return errors.New(recoveryRisk)
	}
	for _, client := range forgetful {
		if err := client.Recover(ctx, recorded...); err != nil {
			return fmt.Errorf("%s: %w", client.Name, err)
		}
		fmt.Printf("%s: recovering; `lockstep status` shows when it votes\n", client.Name)
	}
	return nil
}

// askArchives finds out how far each channel is archived, and says which regions did not answer.
func askArchives(ctx context.Context, cluster *config.Cluster, creds *pki.Credentials) []store.Recorded {
	const atOnce, within = 32, 10 * time.Second
	recorded, failures := make([]store.Recorded, len(cluster.Channels)), make([]error, len(cluster.Channels))
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i, ch := range cluster.Channels {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, within)
			defer cancel()
			r, err := audit.Recorded(ctx, cluster, creds, ch)
			recorded[i], failures[i] = store.Recorded{Channel: ch.Name, Below: r.Below, End: r.End}, err
			return err
		})
	}
	if err := group.Wait(); err != nil {
		unsure := len(slices.DeleteFunc(failures, func(err error) bool { return err == nil }))
		fmt.Printf("archives: not every region answered for %d of %d channels: %v\n", unsure, len(recorded), err)
	} else {
		fmt.Printf("archives: every region has said how far it holds the %d channels\n", len(recorded))
	}
	return recorded
}
