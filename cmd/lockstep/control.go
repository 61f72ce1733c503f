package main

import (
	"context"
	"fmt"
	"net/http"

	"lockstep/internal/control/api"
	"lockstep/internal/control/catalog"
	"lockstep/internal/control/client"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/operator/recovery"
)

// controlCmd is the upkeep of the control log.
type controlCmd struct {
	Status  controlStatusCmd  `cmd:"" help:"Show the control log's members and alarms."`
	Import  controlImportCmd  `cmd:"" help:"Begin an upgraded cluster's control log without waiting for nodes that are down."`
	Confirm controlConfirmCmd `cmd:"" help:"Confirm the plan after an upgrade or a recovery, so that archives delete by it again."`

	ConfirmTime controlConfirmTimeCmd `cmd:"" help:"Have the cluster follow a step of its hosts' clocks."`
	Release     controlReleaseCmd     `cmd:"" help:"Say for a dead store or encoder that it holds nothing more of the channels that it has lost."`
}

type controlConfirmCmd struct {
	apiFlags
	Force bool `help:"Confirm it though your cluster file has a hold or a longer retention that the plan lacks."`
}

func (controlConfirmCmd) Help() string {
	return "First check the retentions and holds in what `lockstep export` prints. " + exitCodesHelp
}

func (c *controlConfirmCmd) Run(ctx context.Context) error {
	control, err := c.client()
	if err != nil {
		return err
	}
	if !c.Force {
		err = c.checkAgainstFile(ctx, control)
		if err != nil {
			return err
		}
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

// checkAgainstFile refuses to resume deleting by a plan that keeps less than the operator's file.
func (c *controlConfirmCmd) checkAgainstFile(ctx context.Context, control *client.Client) error {
	rules, err := control.Catalog(ctx, "")
	if err != nil || !rules.Suspended {
		return err
	}
	file, err := c.load()
	if err != nil {
		return err
	}
	plan, _, err := c.operator(controlnode.AllArchived)
	if err != nil {
		return err
	}
	less := recovery.KeptLess(plan, file)
	if len(less) == 0 {
		return nil
	}
	return &client.Error{Status: http.StatusConflict, Cause: fmt.Sprintf(
		"%s has a hold or a longer retention for %s (%d in all) that the plan lacks, so recordings that it keeps would be deleted; make that change again, or give --force",
		c.path(), less[0], len(less))}
}

type controlReleaseCmd struct {
	apiFlags
	Node string `arg:"" help:"The store or encoder."`
}

func (controlReleaseCmd) Help() string {
	return "Old slots that no other node has then become gaps without waiting for it, and bookings that were just deleted can be made on other stores. A node that runs says so itself. " + exitCodesHelp
}

func (c *controlReleaseCmd) Run(ctx context.Context) error {
	control, err := c.client()
	if err != nil {
		return err
	}
	released, err := control.Release(ctx, c.Node)
	if err != nil {
		return err
	}
	return c.print(released, func() error {
		_, err := fmt.Printf("Channels that no longer wait for %s: %d.\n", c.Node, len(released.Channels))
		return err
	})
}
