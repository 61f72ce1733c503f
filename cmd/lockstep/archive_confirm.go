package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lockstep/internal/archive/audit"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

type archiveConfirmCmd struct {
	Retention bool `help:"Put the cluster file's shorter retentions in force now, and end the holds that it has dropped. Older recordings are deleted."`
	History   bool `help:"Count the archive as a copy although older recordings are missing and no region has them."`
	Owner     bool `help:"Claim an archive that has no claim, or another cluster's, which must have stopped for good."`
}

func (c *archiveConfirmCmd) Run(ctx context.Context, of *archiveCmd) error {
	if err := of.need(pki.Admin); err != nil {
		return err
	}
	if len(of.Region) == 0 || !c.Retention && !c.History && !c.Owner {
		return errors.New("name the archive with --region, and what to confirm with --retention, --history or --owner")
	}
	on, err := of.pick()
	if err != nil {
		return err
	}
	for _, region := range on.regions {
		if err := c.confirm(ctx, on, region, len(of.Channels) > 0); err != nil {
			return fmt.Errorf("%s: %w", region.Name, err)
		}
	}
	return nil
}

func (c *archiveConfirmCmd) confirm(ctx context.Context, on archiveScope, region config.Region, channelsNamed bool) error {
	if c.Owner {
		claim, err := audit.ConfirmOwner(ctx, on.cluster, region, on.creds)
		if err != nil {
			return err
		}
		fmt.Printf("%s: archive %s belongs to it\n", region.Name, claim.ID)
	}
	if c.Retention && channelsNamed {
		if _, err := audit.ConfirmRetention(ctx, on.cluster, region, on.creds, on.channels...); err != nil {
			return err
		}
		for _, ch := range on.channels {
			fmt.Printf("%s %s: recordings are now kept %s, with the holds that the file has\n", region.Name, ch.Name, keptFor(ch.RetentionIn(region)))
		}
	} else if c.Retention {
		before, err := audit.ConfirmRetention(ctx, on.cluster, region, on.creds)
		if err != nil {
			return err
		}
		fmt.Printf("%s: recordings were kept %s, and are now kept %s; channels' own retentions and holds are as the file says\n", region.Name, keptFor(before), keptFor(region.Archive.Retention))
	}
	for i := 0; c.History && i < len(on.channels); i++ {
		if held, err := audit.ConfirmHistory(ctx, on.cluster, region, on.creds, on.channels[i]); err != nil {
			return fmt.Errorf("%s: %w", on.channels[i].Name, err)
		} else if held {
			fmt.Printf("%s %s: counts as archived once it has all that the stores still have\n", region.Name, on.channels[i].Name)
		} else {
			fmt.Printf("%s %s: no missing past holds it back; nothing was changed\n", region.Name, on.channels[i].Name)
		}
	}
	return nil
}

func keptFor(retention time.Duration) string {
	if retention == 0 {
		return "for ever"
	}
	return "for " + retention.String()
}
