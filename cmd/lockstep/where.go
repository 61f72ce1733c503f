package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"lockstep/internal/operator/routing"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

type whereCmd struct {
	clusterFlags

	Channels []string `arg:"" optional:"" help:"The channels (default: all)."`
	Region   string   `help:"Print the addresses of each channel's owners in this region, as JSON."`
	Nginx    bool     `help:"With --region, print them as a file for nginx."`
}

func (c *whereCmd) Run() error {
	if c.Nginx && c.Region == "" {
		return errors.New("--nginx needs --region")
	}
	cluster, _, err := c.operator(c.Channels...)
	if err != nil {
		return err
	}
	channels := cluster.Channels
	if len(c.Channels) > 0 {
		channels = nil
	}
	for _, name := range c.Channels {
		ch := cluster.Channel(name)
		if ch == nil {
			return c.errNoChannel(name)
		}
		if ch.Archived {
			return errArchived(name)
		}
		channels = append(channels, ch)
	}
	if c.Region != "" {
		return c.printOwners(cluster, channels)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "CHANNEL\tSITE\tFROM\tSTORE\tINGEST")
	for _, ch := range channels {
		for site := range outcome.Site(outcome.Sites) {
			now := min(ch.SlotAt(time.Now()), ch.VotingSlot(site, time.Now()))
			for _, tenure := range cluster.Custody(site, ch, time.Now()) {
				if store, err := cluster.Node("store", tenure.Store); err == nil && tenure.To > now {
					fmt.Fprintf(table, "%s\t%s\t%s\t%s\thttps://%s/ingest/%s/\n", ch.Name, store.Place, startOf(ch, tenure, now), store.Name, cmp.Or(cluster.Sites[site].Ingest, store.Address), ch.Name)
				}
			}
		}
	}
	return table.Flush()
}

func (c *whereCmd) printOwners(cluster *config.Cluster, channels []*config.Channel) error {
	routes, err := routing.Of(cluster, c.Region, channels)
	if err != nil {
		return err
	}
	if c.Nginx {
		_, err = fmt.Print(routes.Nginx())
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(routes)
}

func startOf(ch *config.Channel, tenure config.Tenure, now int64) string {
	if tenure.From <= now {
		return "now"
	}
	return ch.Start(tenure.From).UTC().Format(time.RFC3339Nano)
}
