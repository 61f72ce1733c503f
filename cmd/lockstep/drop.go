package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/plan/config"
)

const sourceTimeout = 10 * time.Second

// source returns the cluster, and a client of its simulated source.
func (f *clusterFlags) source() (*config.Cluster, source.Client, error) {
	cluster, creds, err := f.operator()
	if err != nil {
		return nil, source.Client{}, err
	}
	if cluster.Source == nil {
		return nil, source.Client{}, errors.New("the cluster file has no source")
	}
	return cluster, source.Client{HTTP: creds.Client(cluster.Source.Name), Address: cluster.Source.Address}, nil
}

type dropCmd struct {
	clusterFlags
	Sites   []string      `required:"" placeholder:"SITE" help:"The sites that lose the frames."`
	Channel []string      `required:"" placeholder:"NAME" help:"The channels whose frames they are."`
	For     time.Duration `default:"300ms" help:"How long the drop lasts, starting now."`
	Kind    config.Kind   `placeholder:"video|audio|text" help:"Drop only this kind of frame."`
}

func (c *dropCmd) Run(ctx context.Context) error {
	// To the source an empty list means all, and an unset shell variable gives one.
	if len(c.Sites) == 0 || len(c.Channel) == 0 {
		return errors.New("--sites and --channel must each name at least one")
	}
	cluster, client, err := c.source()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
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
