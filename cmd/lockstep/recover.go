package main

import (
	"context"
	"errors"
	"fmt"

	"lockstep/internal/store/storenode"
)

type recoverCmd struct {
	clusterFlags

	Yes bool `help:"Accept the risk and go ahead. Without it, nothing is changed."`
}

const recoveryRisk = `a store that forgot normally waits for both other sites. Recovery lets it vote on the word of
the stores and packagers that it can reach now. If a node that it cannot reach knows an outcome that
they do not, that slot may be decided again, differently. Start every node that can be started, and
then run this again with --yes`

func (c *recoverCmd) Run(ctx context.Context) error {
	cluster, creds, err := c.operator()
	if err != nil {
		return err
	}
	var forgetful []storenode.Client
	for _, s := range cluster.Stores() {
		client := storenode.NewClient(creds, s)
		switch status, err := client.Status(ctx); {
		case err != nil:
			fmt.Printf("%s: out of reach: %v\n", s.Name, err)
		case status.Forgot:
			fmt.Printf("%s: forgot, and is waiting: %s\n", s.Name, status.Reason)
			forgetful = append(forgetful, client)
		default:
			fmt.Printf("%s: needs no recovery\n", s.Name)
		}
	}
	if len(forgetful) == 0 {
		fmt.Println("No store within reach needs recovery.")
		return nil
	}
	if !c.Yes {
		return errors.New(recoveryRisk)
	}
	for _, client := range forgetful {
		if err := client.Recover(ctx); err != nil {
			return fmt.Errorf("%s: %w", client.Name, err)
		}
		fmt.Printf("%s: recovering; `lockstep status` shows when it votes\n", client.Name)
	}
	return nil
}
