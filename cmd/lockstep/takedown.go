package main

import (
	"context"
	"fmt"
	"strings"

	"lockstep/internal/control/takedown"
	"lockstep/internal/operator/rights"
	"lockstep/internal/transport/pki"
)

type takedownCmd struct {
	clusterFlags
	Channel string  `required:"" help:"The channel."`
	Start   instant `required:"" placeholder:"TIME" help:"RFC 3339 or POSIX seconds. It takes the whole segments that overlap the range."`
	End     instant `required:"" placeholder:"TIME" help:"RFC 3339 or POSIX seconds. It must be older than the live window."`
	Yes     bool    `help:"Take it down, for good. Without this it only says what would go."`
}

func (c *takedownCmd) Run(ctx context.Context) error {
	if err := c.need(pki.Admin); err != nil {
		return err
	}
	cluster, creds, err := c.operator()
	if err != nil {
		return err
	}
	ch := cluster.Channel(c.Channel)
	if ch == nil {
		return fmt.Errorf("the cluster file has no channel named %q", c.Channel)
	}
	order := rights.Order{Cluster: cluster, Creds: creds}
	if order.Takedown, err = takedown.Over(ch, c.Start.at, c.End.at); err != nil {
		return err
	}
	from, to := order.Slots(ch)
	what := fmt.Sprintf("%s from %s to %s (%d segments of each track)", ch.Name, ch.Start(from).UTC().Format(clipTime), ch.Start(to).UTC().Format(clipTime), order.To-order.From)
	if !c.Yes {
		if err := order.Check(ctx); err != nil {
			return err
		}
		fmt.Printf("This would erase %s, in every region. It cannot be undone.\nNothing was changed. To take it down, run this again with --yes.\n", what)
		return nil
	}
	behind, err := order.Make(ctx)
	if err != nil {
		return err
	}
	fmt.Printf("Taken down: %s.\n", what)
	if len(behind) > 0 {
		fmt.Printf("These have not heard, and may serve it until they reach a store: %s.\n", strings.Join(behind, ", "))
	}
	fmt.Println("Now purge it from your caches. `lockstep archive list` shows when each archive has erased it.")
	return nil
}
