package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"lockstep/internal/archive/audit"
	"lockstep/internal/plan/config"
)

type archiveListCmd struct {
	auditFlags
	Start instant `placeholder:"TIME" help:"List from this time: RFC 3339 or POSIX seconds (default: the channel's start)."`
	End   instant `placeholder:"TIME" help:"List up to this time (default: the newest recording)."`
}

func (c *archiveListCmd) Run(ctx context.Context, of *archiveCmd) (silent error) {
	if !c.End.at.IsZero() && !c.End.at.After(c.Start.at) {
		return errors.New("--end must be after --start")
	}
	on, err := of.pick()
	if err != nil {
		return err
	}
	for _, region := range on.regions {
		if err := c.list(ctx, on, region); err != nil {
			silent = errors.Join(silent, fmt.Errorf("%s: %w", region.Name, err))
		}
	}
	return silent
}

func (c *archiveListCmd) list(ctx context.Context, on archiveScope, region config.Region) error {
	for _, ch := range on.channels {
		from, to := ch.First, ch.End
		if !c.Start.at.IsZero() {
			from = ch.SlotAt(c.Start.at)
		}
		if !c.End.at.IsZero() {
			to = ch.SlotFrom(c.End.at)
		}
		catalogue, err := audit.List(ctx, on.cluster, region.Name, on.creds, ch, from, to)
		if err != nil {
			return fmt.Errorf("%s: %w", ch.Name, err)
		}
		if !c.JSON {
			printCatalogue(catalogue)
		} else if err := json.NewEncoder(os.Stdout).Encode(catalogue); err != nil {
			return err
		}
	}
	return nil
}

func printCatalogue(c audit.Catalogue) {
	fmt.Printf("%s %s: kept %s", c.Region, c.Channel, keptFor(c.Retention.Keeps))
	if c.Retention.Pending != 0 {
		fmt.Printf(", and %s from %s", keptFor(c.Retention.Pending), c.Retention.Due.Format(time.RFC3339))
	}
	if fmt.Println(); len(c.Stretches) == 0 {
		fmt.Println("  nothing is recorded")
	}
	for _, s := range c.Stretches {
		fmt.Printf("  %s  %s  %9s  %s", s.From.Format(clipTime), s.To.Format(clipTime), s.To.Sub(s.From).Round(time.Millisecond), s.State)
		if len(s.Tracks) > 0 {
			fmt.Printf(" in %s", strings.Join(s.Tracks, ", "))
		}
		fmt.Println()
	}
	if len(c.Departed) > 0 {
		fmt.Println("  " + audit.Departed(c.Departed))
	}
	for _, h := range c.Holds {
		fmt.Printf("  held from %s", h.From.Format(time.RFC3339))
		if !h.Until.IsZero() {
			fmt.Printf(" until %s", h.Until.Format(time.RFC3339))
		}
		if !h.Lapses.IsZero() {
			fmt.Printf("; no longer in the cluster file, so it lapses at %s", h.Lapses.Format(time.RFC3339))
		}
		fmt.Println()
	}
}
