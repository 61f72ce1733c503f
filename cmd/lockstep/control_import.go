package main

import (
	"context"
	"fmt"
	"time"

	"lockstep/internal/node/controlnode"
	"lockstep/internal/operator/importer"
	"lockstep/internal/transport/pki"
)

type controlImportCmd struct {
	clusterFlags
	Yes     bool     `help:"Begin the control log with it. Without this it only says what it has found."`
	Without []string `placeholder:"REGION" help:"Regions that are gone for good. Takedowns and notices that only their archives know are lost."`
}

func (c *controlImportCmd) Run(ctx context.Context) error {
	known, creds, err := c.offline()
	if err == nil {
		err = creds.Identity().Needs(pki.Admin)
	}
	if err != nil {
		return err
	}
	in, err := importer.Survey{Known: known, File: c.path(), Client: creds.Client, Without: c.Without}.Run(ctx, time.Now())
	if err != nil {
		return err
	}
	fmt.Printf("Edition %d is in force. Channels: %d, and %d removed. Takedowns: %d.\n", in.Edition, len(in.File.Channels), len(in.Removals), len(in.Takedowns))
	if !c.Yes {
		fmt.Println("Nothing was changed. To begin the control log with it, run this again with --yes.")
		return nil
	}
	err = controlnode.NewObserver(known, creds).Import(ctx, in, creds.Identity().Name)
	if err != nil {
		return fmt.Errorf("%w\nTwo members are enough; see `lockstep control status`", err)
	}
	fmt.Println("The members are beginning the control log.", confirmAdvice)
	return nil
}

const confirmAdvice = "Archives delete nothing until you have checked `lockstep export`, and run `lockstep control confirm`."
