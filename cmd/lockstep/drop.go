package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/source"
)

type dropCmd struct {
	clusterFlags
	Sites   []string      `required:"" placeholder:"SITE" help:"The sites that lose the frames."`
	Channel []string      `required:"" placeholder:"NAME" help:"The channels whose frames they are."`
	For     time.Duration `default:"300ms" help:"How long the drop lasts, starting now."`
	Kind    config.Kind   `placeholder:"video|audio" help:"Drop only this kind of frame."`
}

func (c *dropCmd) Run(ctx context.Context) error {
	// To the source an empty list means all, and an unset shell variable gives one.
	if len(c.Sites) == 0 || len(c.Channel) == 0 {
		return errors.New("--sites and --channel must each name at least one")
	}
	cluster, creds, err := c.operator()
	if err != nil {
		return err
	}
	if cluster.Source == nil {
		return errors.New("the cluster file has no source")
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	client := source.Client{HTTP: creds.Client(cluster.Source.Name), Address: cluster.Source.Address}
	applied, err := client.Inject(ctx, source.Fault{Action: source.Drop, Sites: c.Sites, Channels: c.Channel, Kind: c.Kind, For: c.For})
	if err != nil {
		return err
	}
	for _, name := range c.Channel {
		if ch := cluster.Channel(name); ch != nil {
			fmt.Printf("%s: withholding frames from %s for %s from %s, in slots %d to %d\n", name, strings.Join(c.Sites, ", "),
				c.For, applied.From.UTC().Format("2006-01-02T15:04:05.000Z"), ch.SlotAt(applied.From), ch.SlotAt(applied.To.Add(-1)))
		}
	}
	return nil
}
