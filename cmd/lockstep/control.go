package main

import (
	"context"
	"fmt"

	"lockstep/internal/control/api"
	"lockstep/internal/control/catalog"
)

// controlCmd is the upkeep of the control log.
type controlCmd struct {
	Status  controlStatusCmd  `cmd:"" help:"Show the control log's members and alarms."`
	Import  controlImportCmd  `cmd:"" help:"Begin an upgraded cluster's control log without waiting for nodes that are down."`
	Confirm controlConfirmCmd `cmd:"" help:"Confirm the plan after an upgrade or a recovery, so that archives delete by it again."`
}

type controlConfirmCmd struct{ apiFlags }

func (controlConfirmCmd) Help() string {
	return "First check the retentions and holds in what `lockstep export` prints. " + exitCodesHelp
}

func (c *controlConfirmCmd) Run(ctx context.Context) error {
	control, err := c.client()
	if err != nil {
		return err
	}
	resume := api.CatalogCommand{Suspend: &catalog.Suspend{On: false}}
	err = control.ChangeCatalog(ctx, resume)
	if err != nil {
		return err
	}
	return c.print(resume, func() error {
		_, err := fmt.Println("The plan is confirmed, and archives delete by it.")
		return err
	})
}
