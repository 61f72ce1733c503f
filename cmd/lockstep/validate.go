package main

import (
	"fmt"
	"time"

	"lockstep/internal/config"
)

type validateCmd struct {
	File    string `arg:"" type:"path" help:"The cluster file to check."`
	Running string `type:"path" placeholder:"FILE" help:"The file that the nodes run on now. Also check that they would accept the change."`
	Print   bool   `help:"Print the file as the nodes read it, with defaults and whole paths."`
}

func (c *validateCmd) Run() error {
	next, err := config.Load(c.File)
	if err != nil {
		return err
	}
	if c.Running != "" {
		running, err := config.Load(c.Running)
		if err != nil {
			return err
		}
		if err := config.CheckChange(running, next, time.Now()); err != nil {
			return fmt.Errorf("running nodes would refuse %s: %w", c.File, err)
		}
	}
	if c.Print {
		fmt.Printf("%s", config.Marshal(next))
	} else {
		fmt.Printf("%s is valid: %d nodes, %d channels.\n", c.File, len(next.Nodes()), len(next.Channels))
	}
	return nil
}
