package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/archive/audit"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/control/api"
	"lockstep/internal/control/catalog"
	"lockstep/internal/control/client"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

type archiveConfirmCmd struct {
	Retention bool `help:"Put the plan's shorter retentions in force now, and end the holds that it has dropped. Older recordings are deleted."`
	History   bool `help:"Give up all the recordings that the archive lacks and the stores have freed, so that they are no longer reported."`
	Owner     bool `help:"Claim an archive that has no claim, or another cluster's, which must have stopped for good."`
}

func (c *archiveConfirmCmd) Run(ctx context.Context, of *archiveCmd) error {
	if err := of.need(pki.Admin); err != nil {
		return err
	}
	if len(of.Region) == 0 || !c.Retention && !c.History && !c.Owner {
		return errors.New("name the archive with --region, and what to confirm with --retention, --history or --owner")
	}
	if c.Retention && len(of.Channels) == 0 {
		inPlan, err := confirmRemovals(ctx, of)
		if err != nil || len(inPlan) == 0 {
			return err
		}
		of.Region = inPlan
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
	if c.Retention {
		err := confirmRetention(ctx, on, region, channelsNamed)
		if err != nil {
			return err
		}
	}
	for i := 0; c.History && i < len(on.channels); i++ {
		err := confirmHistory(ctx, on, region, on.channels[i])
		if err != nil {
			return fmt.Errorf("%s: %w", on.channels[i].Name, err)
		}
	}
	return nil
}

// confirmRemovals ends the notice of each named region that has left the plan, and returns the other names.
func confirmRemovals(ctx context.Context, of *archiveCmd) (others []string, err error) {
	cluster, creds, err := of.operator()
	if err != nil {
		return nil, err
	}
	nameOf := func(r config.Region) string { return r.Name }
	_, unknown := named("region", of.Region, cluster.Regions, nameOf)
	if unknown == nil {
		return of.Region, nil
	}
	control := client.Of(cluster, creds)
	rules, err := control.Catalog(ctx, "")
	if err != nil {
		return nil, errors.Join(unknown, err)
	}
	others = slices.DeleteFunc(slices.Clone(of.Region), rules.IsLeaving)
	_, unknown = named("region", others, cluster.Regions, nameOf)
	if unknown != nil {
		return nil, unknown
	}
	for _, name := range of.Region {
		if !rules.IsLeaving(name) {
			continue
		}
		err = control.ChangeCatalog(ctx, api.CatalogCommand{Confirm: &catalog.Confirm{Region: name, Serial: rules.Serial}})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		fmt.Printf("%s: it has left the plan, and what only it kept has now expired\n", name)
	}
	return others, nil
}

// confirmRetention ends the notices that are running now. One that starts while it works goes on.
func confirmRetention(ctx context.Context, on archiveScope, region config.Region, channelsNamed bool) error {
	rules, err := on.api.Catalog(ctx, "")
	if err != nil {
		return err
	}
	confirm := func(channel string) error {
		return on.api.ChangeCatalog(ctx, api.CatalogCommand{Confirm: &catalog.Confirm{Region: region.Name, Channel: channel, Serial: rules.Serial}})
	}
	if !channelsNamed {
		err = confirm("")
		if err == nil {
			fmt.Printf("%s: recordings were kept %s, and are now kept %s; channels' own retentions and holds are as the plan says\n",
				region.Name, keptFor(rules.InForce(region.Name, "").Keeps), keptFor(region.Archive.Retention))
		}
	}
	for i := 0; channelsNamed && err == nil && i < len(on.channels); i++ {
		ch := on.channels[i]
		err = confirm(ch.Name)
		if err == nil {
			fmt.Printf("%s %s: recordings are now kept %s, with the holds that the plan has\n", region.Name, ch.Name, keptFor(ch.RetentionIn(region)))
		}
	}
	if err == nil && rules.Suspended {
		fmt.Println("Deleting is suspended, so nothing is deleted until you run `lockstep control confirm`.")
	}
	return err
}

func confirmHistory(ctx context.Context, on archiveScope, region config.Region, ch *config.Channel) error {
	missed, _, err := audit.Missed(ctx, on.cluster, region, on.creds, ch)
	if err != nil {
		return err
	}
	if len(missed) == 0 {
		fmt.Printf("%s %s: none of its past is missing; nothing was changed\n", region.Name, ch.Name)
		return nil
	}
	times := reconcile.Grid{Channel: ch, Span: on.cluster.ArchiveSpan}.Times(missed)
	err = on.api.ChangeCatalog(ctx, api.CatalogCommand{Abandon: &catalog.Abandon{Region: region.Name, Channel: ch.Name, Missing: times}})
	if err == nil {
		fmt.Printf("%s %s: what is missing before %s is given up\n", region.Name, ch.Name, slices.Max(times).UTC().Format(time.RFC3339Nano))
	}
	return err
}

func keptFor(retention time.Duration) string {
	if retention == 0 {
		return "for ever"
	}
	return "for " + retention.String()
}
