package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive/audit"
	"lockstep/internal/archive/spread"
	"lockstep/internal/control/api"
	"lockstep/internal/control/client"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

// verifyAtOnce is how many channels are read at a time.
const verifyAtOnce = 4

type archiveCmd struct {
	clusterFlags
	Region   []string `help:"Which regions' archives (default: all). Except for list and subtitles, a folder must be reachable from this machine."`
	Channels []string `name:"channel" help:"Which channels (default: all)."`

	List    archiveListCmd    `cmd:"" help:"Show what is recorded, with its gaps, holds and takedowns. It asks the packagers, and reads no media."`
	Verify  archiveVerifyCmd  `cmd:"" help:"Read every byte and report what is missing or damaged. It writes nothing."`
	Repair  archiveRepairCmd  `cmd:"" help:"Verify, and rewrite what is missing or damaged from other regions or the stores."`
	Confirm archiveConfirmCmd `cmd:"" help:"Vouch for what an archive cannot prove: a shorter retention, a lost history, or its owner."`
	Salvage archiveSalvageCmd `cmd:"" help:"Give up listed segments whose every copy is lost, so that stores can free what follows."`
	Abandon archiveAbandonCmd `cmd:"" help:"Give up a region's history before a time, when the stores have freed slots that no region has."`

	Subtitles archiveSubtitlesCmd `cmd:"" help:"Export the subtitles that came too late to be published."`
}

// archiveScope is what a subcommand works on.
type archiveScope struct {
	cluster  *config.Cluster
	creds    *pki.Credentials
	api      *client.Client
	regions  []config.Region
	channels []*config.Channel
}

// channelsIn returns all those to verify in a region, and checks the archive's copy of the plan. With no quorum, only that
// names the archived channels.
func (on archiveScope) channelsIn(ctx context.Context, region config.Region) ([]*config.Channel, error) {
	archive, err := spread.Open(region.Archive)
	if err != nil {
		return on.channels, err
	}
	known, err := controlnode.ChannelsInImage(ctx, on.creds.ClusterID(), archive)
	if err != nil {
		return on.channels, fmt.Errorf("%s: its copy of the plan, in %s, is of no use to `recover` until a packager has written it again: %w", region.Name, controlnode.ImagesDir, err)
	}
	on.channels = slices.Clone(on.channels)
	for _, recorded := range known { // with no node in reach, the channels are the file's, which may lack their epochs
		if i := slices.Index(on.channels, on.cluster.Channel(recorded.Name)); i >= 0 && on.channels[i].LeavesEpoch {
			on.channels[i] = recorded
		}
	}
	known = slices.DeleteFunc(known, func(ch *config.Channel) bool { return on.cluster.Channel(ch.Name) != nil })
	if len(known) == 0 || controlnode.NewObserver(on.cluster, on.creds).HasQuorum(ctx) {
		return on.channels, nil
	}
	return slices.Concat(on.channels, known), nil
}

// pick returns the running cluster, and those of its regions and channels that the flags name.
func (c *archiveCmd) pick() (archiveScope, error) {
	archived := c.Channels
	if len(archived) == 0 {
		archived = []string{controlnode.AllArchived}
	}
	cluster, creds, err := c.operator(archived...)
	if err == nil {
		err = creds.Identity().Needs(pki.Operator)
	}
	if err != nil {
		return archiveScope{}, err
	}
	for _, name := range c.Channels {
		if cluster.Channel(name) == nil {
			return archiveScope{}, c.errNoChannel(name)
		}
	}
	regions, badRegion := named("region", c.Region, cluster.Regions, func(r config.Region) string { return r.Name })
	channels, badChannel := named("channel", c.Channels, cluster.Channels, func(ch *config.Channel) string { return ch.Name })
	return archiveScope{cluster, creds, client.Of(cluster, creds), regions, channels}, errors.Join(badRegion, badChannel)
}

func named[T any](kind string, names []string, all []T, nameOf func(T) string) ([]T, error) {
	if len(names) == 0 {
		return all, nil
	}
	var picked []T
	for _, name := range names {
		i := slices.IndexFunc(all, func(t T) bool { return nameOf(t) == name })
		if i < 0 {
			return nil, fmt.Errorf("the plan has no %s named %q", kind, name)
		}
		picked = append(picked, all[i])
	}
	return picked, nil
}

type auditFlags struct {
	JSON bool `help:"Print one JSON object for each region and channel."`
}

type archiveVerifyCmd struct{ auditFlags }

func (c *archiveVerifyCmd) Run(ctx context.Context, of *archiveCmd) error {
	return c.audit(ctx, of, false)
}

type archiveRepairCmd struct{ auditFlags }

func (c *archiveRepairCmd) Run(ctx context.Context, of *archiveCmd) error {
	return c.audit(ctx, of, true)
}

func (f *auditFlags) audit(ctx context.Context, of *archiveCmd, repair bool) error {
	on, err := of.pick()
	if err != nil {
		return err
	}
	var (
		audits errgroup.Group
		mu     sync.Mutex
		broken int
		failed error // one archive or channel that cannot be read does not stop the others
	)
	note := func(ch *config.Channel, report audit.Report, err error) {
		mu.Lock()
		defer mu.Unlock()
		broken += report.Broken()
		switch {
		case err != nil && len(report.Findings) == 0:
		case f.JSON:
			err = errors.Join(err, json.NewEncoder(os.Stdout).Encode(report))
		default:
			printAudit(ch, report)
		}
		failed = errors.Join(failed, err)
	}
	audits.SetLimit(verifyAtOnce)
	for _, region := range on.regions {
		verifier, err := audit.NewVerifier(ctx, on.cluster, region, on.creds, repair)
		if err != nil {
			note(nil, audit.Report{}, fmt.Errorf("%s: %w", region.Name, err))
			continue
		}
		channels := on.channels
		if len(of.Channels) == 0 {
			if channels, err = on.channelsIn(ctx, region); err != nil {
				note(nil, audit.Report{}, err)
			}
		}
		for _, ch := range channels {
			audits.Go(func() error {
				report, err := verifier.Verify(ctx, ch)
				if err != nil {
					err = fmt.Errorf("%s %s: %w", region.Name, ch.Name, err)
				}
				note(ch, report, err)
				return ctx.Err()
			})
		}
	}
	switch err := audits.Wait(); {
	case err != nil:
		return err
	case broken == 0:
		return failed
	case repair:
		return errors.Join(failed, fmt.Errorf("objects that could not be repaired: %d", broken))
	}
	return errors.Join(failed, fmt.Errorf("objects missing, damaged or unlike another region's: %d; run lockstep archive repair", broken))
}

func printAudit(ch *config.Channel, r audit.Report) {
	fmt.Printf("%s %s: %s\n", r.Region, r.Channel, r.Summary(ch))
	if r.Uncompared != "" {
		fmt.Printf("  not compared with every region: %s\n", r.Uncompared)
	}
	if r.NoCatalog != "" {
		fmt.Println("  no packager gave the catalog, so the plan and this host's clock say what has expired")
	}
	if r.HeldSlots > 0 {
		fmt.Printf("  slots that holds keep before that: %d\n", r.HeldSlots)
	}
	if r.Earlier > 0 {
		fmt.Printf("  other slots that it has before that: %d\n", r.Earlier)
	}
	if r.TakenDown > 0 {
		fmt.Printf("  segments taken down: %d\n", r.TakenDown)
	}
	if r.Lost > 0 {
		fmt.Printf("  segments given up as lost: %d\n", r.Lost)
	}
	for _, f := range r.Findings {
		switch {
		case f.Repaired:
			fmt.Printf("  repaired %s (%s)\n", f.Key, f.Problem)
		case f.Obstacle != "":
			fmt.Printf("  BROKEN %s (%s); cannot repair it: %s\n", f.Key, f.Problem, f.Obstacle)
		default:
			fmt.Printf("  BROKEN %s (%s)\n", f.Key, f.Problem)
		}
	}
}

type archiveSalvageCmd struct {
	Yes bool `help:"Give the lost segments up. Without it they are only listed."`
}

func (c *archiveSalvageCmd) Run(ctx context.Context, of *archiveCmd) error {
	if err := of.need(pki.Admin); err != nil {
		return err
	}
	on, err := of.pick()
	if err != nil {
		return err
	}
	lost, rescued, advice := 0, 0, "If they can come back, run this again then."
	if c.Yes {
		advice = "As soon as they are back, run lockstep archive repair."
	}
	for _, region := range on.regions {
		verifier, err := audit.NewVerifier(ctx, on.cluster, region, on.creds, c.Yes)
		if err != nil {
			return fmt.Errorf("%s: %w", region.Name, err)
		}
		for _, ch := range on.channels {
			losses, err := verifier.Salvage(ctx, ch)
			for _, l := range losses {
				lost++
				fmt.Printf("%s %s: lost %s of slot %d, at %s\n", region.Name, ch.Name, ch.Tracks[l.Track].Name, l.Slot, ch.Start(l.Slot).UTC().Format(time.RFC3339Nano))
			}
			if unheard := verifier.Unheard(); len(losses) > 0 && len(unheard) > 0 {
				fmt.Printf("%s %s: WARNING: these packagers did not answer, and may still have those segments: %s. %s\n", region.Name, ch.Name, strings.Join(unheard, ", "), advice)
			}
			if err != nil {
				return fmt.Errorf("%s %s: %w", region.Name, ch.Name, err)
			}
		}
		rescued += verifier.Rescued
	}
	switch {
	case rescued > 0 && c.Yes:
		fmt.Printf("Segments that only a packager had, and that are now recorded: %d.\n", rescued)
	case rescued > 0:
		fmt.Printf("Segments that only a packager has: %d. Run this with --yes to record them, before any packager restarts.\n", rescued)
	}
	switch {
	case lost == 0:
		fmt.Println("No lost segment stops recording.")
	case c.Yes:
		fmt.Println("They are given up, and recording goes on.")
	default:
		fmt.Println("Nothing was changed. If no disk with them can come back, run this again with --yes.")
	}
	return nil
}

type archiveAbandonCmd struct {
	Before time.Time `required:"" placeholder:"TIME" help:"Give up the unrecorded slots before this time (RFC 3339)."`
}

func (c *archiveAbandonCmd) Run(ctx context.Context, of *archiveCmd) error {
	if err := of.need(pki.Admin); err != nil {
		return err
	}
	if len(of.Region) == 0 || len(of.Channels) == 0 {
		return errors.New("name what to give up with --region and --channel")
	}
	on, err := of.pick()
	if err != nil {
		return err
	}
	for _, region := range on.regions {
		for _, ch := range on.channels {
			abandon, err := audit.Abandon(ctx, on.cluster, region, on.creds, ch, c.Before)
			if err == nil {
				err = on.api.ChangeCatalog(ctx, api.CatalogCommand{Abandon: abandon})
			}
			if err != nil {
				return fmt.Errorf("%s %s: %w", region.Name, ch.Name, err)
			}
			fmt.Printf("%s %s: what is missing before %s is given up\n", region.Name, ch.Name, slices.Max(abandon.Missing).UTC().Format(time.RFC3339Nano))
		}
	}
	return nil
}
