package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/status"
	"lockstep/internal/timeline"
)

const recentSlots = 15

type statusCmd struct {
	clusterFlags

	Channel string `help:"Show this channel's recent slots: what each site delivered and what was published."`
	Slot    string `placeholder:"N|TIME" help:"With --channel: explain one slot, given by its number or an RFC 3339 time in it."`
	All     bool   `help:"List every channel, not only the worst."`
	JSON    bool   `name:"json" help:"Print JSON."`
}

func (c *statusCmd) Run(ctx context.Context) error {
	if c.Slot != "" && c.Channel == "" {
		return errors.New("--slot needs --channel")
	}
	cluster, creds, err := c.operator()
	if err != nil {
		return err
	}
	client := status.Client{Cluster: cluster, HTTP: creds.Client}
	if c.Channel != "" {
		return c.history(ctx, client)
	}
	report := client.Report(ctx)
	if err := c.print(report, report.Text(c.All)); err != nil || report.Serving() {
		return err
	}
	return errors.New("not every channel is being published on time")
}

func (c *statusCmd) history(ctx context.Context, client status.Client) error {
	ch := client.Cluster.Channel(c.Channel)
	if ch == nil {
		return fmt.Errorf("the cluster file has no channel %q", c.Channel)
	}
	var from, to timeline.Slot
	if c.Slot == "" {
		from, to = client.Report(ctx).Recent(ch, recentSlots)
	} else {
		n, err := slotOf(ch, c.Slot)
		if err != nil {
			return err
		}
		from, to = n, n+1
	}
	history := client.History(ctx, ch, from, to)
	return c.print(history, history.Text())
}

func slotOf(ch *config.Channel, text string) (timeline.Slot, error) {
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		at, err := time.Parse(time.RFC3339Nano, text)
		if err != nil {
			return 0, fmt.Errorf("--slot %q is neither a number nor an RFC 3339 time such as 2027-01-04T22:00:00Z", text)
		}
		n = ch.SlotAt(at)
	}
	if last := min(ch.End-1, ch.SlotAt(time.Now().Add(time.Hour))); n < ch.First || n > last {
		return 0, fmt.Errorf("%s has no slot %d: its first is %d, and the clock is in %d", ch.Name, n, ch.First, ch.SlotAt(time.Now()))
	}
	return n, nil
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
