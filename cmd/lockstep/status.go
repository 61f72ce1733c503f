package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/operator/status"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

const recentSlots = 15

type statusCmd struct {
	clusterFlags

	Channel   string `help:"Show this channel's recent slots: what each site delivered and what was published."`
	Slot      string `placeholder:"N|TIME" help:"With --channel: explain one slot and where it spent its time, given by its number or an RFC 3339 time in it."`
	Incidents bool   `help:"List recent gaps, late slots and lost stores: the cluster's, or with --channel one channel's."`
	All       bool   `help:"List every channel, not only the worst."`
	JSON      bool   `name:"json" help:"Print JSON."`

	CanStop string        `placeholder:"SITE|HOST" help:"Succeed only if this site, or this host's site, can be stopped now: the other two vote, their encoders deliver, and their link carries the media."`
	Wait    time.Duration `help:"With --can-stop: wait up to this long for that."`
}

func (c *statusCmd) Run(ctx context.Context) error {
	if c.Slot != "" && c.Channel == "" {
		return errors.New("--slot needs --channel")
	}
	if c.Incidents && (c.Slot != "" || c.CanStop != "") {
		return errors.New("--incidents goes with neither --slot nor --can-stop")
	}
	if c.Wait != 0 && c.CanStop == "" {
		return errors.New("--wait needs --can-stop")
	}
	cluster, creds, err := c.operator(c.Channel)
	if err != nil {
		return err
	}
	client := status.Client{Cluster: cluster, HTTP: creds.Client}
	ch := cluster.Channel(c.Channel)
	switch {
	case ch == nil && c.Channel != "":
		return c.errNoChannel(c.Channel)
	case ch != nil && ch.Archived:
		return errArchived(ch.Name)
	case c.Incidents:
		incidents := client.Incidents(ctx, ch)
		return c.print(incidents, incidents.Text())
	case ch != nil:
		return c.history(ctx, client, ch)
	case c.CanStop != "":
		return c.awaitStoppable(ctx, client, creds)
	}
	report := client.Report(ctx)
	if err := c.print(report, report.Text(c.All)); err != nil || report.Serving() {
		return err
	}
	return errors.New("not every channel is being published on time")
}

func (c *statusCmd) awaitStoppable(ctx context.Context, client status.Client, creds *pki.Credentials) error {
	observer := controlnode.NewObserver(client.Cluster, creds)
	err := client.AwaitStoppable(ctx, c.CanStop, c.Wait, func() *config.Cluster { return observer.Plan(ctx) })
	if err == nil {
		_, err = fmt.Println(c.CanStop, "can be stopped")
	}
	return err
}

func (c *statusCmd) history(ctx context.Context, client status.Client, ch *config.Channel) error {
	var from, to timeline.Slot
	if c.Slot == "" {
		from, to = client.Report(ctx).Recent(ch, recentSlots)
	} else {
		n, err := status.ParseSlot(ch, c.Slot)
		if err != nil {
			return err
		}
		from, to = n, n+1
	}
	history := client.History(ctx, ch, from, to)
	return c.print(history, history.Text())
}

func (c *statusCmd) print(value any, text string) error {
	if !c.JSON {
		_, err := fmt.Print(text)
		return err
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
