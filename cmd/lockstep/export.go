package main

import (
	"context"
	"os"
)

type exportCmd struct {
	apiFlags
	Archived bool `help:"Also print the archived channels that the API made."`
}

func (exportCmd) Help() string {
	return "Folders and other settings of hosts come from the file that --config or --dir names. " + exitCodesHelp
}

func (c *exportCmd) Run(ctx context.Context) error {
	api, err := c.client()
	if err != nil {
		return err
	}
	_, _, host, err := c.splitOwnFile()
	if err != nil {
		return err
	}
	exported, err := api.Export(ctx, c.Archived)
	if err != nil {
		return err
	}
	return c.print(exported, func() error {
		_, err := os.Stdout.Write(exported.Text(host))
		return err
	})
}
