package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"time"

	"lockstep/internal/control/api"
	"lockstep/internal/control/client"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// controlCmd has apply, place, takedown and cue as clients of the control API. They take the places of the commands of those
// names once nodes follow the control log.
type controlCmd struct {
	Apply    controlApplyCmd    `cmd:"" help:"Change what differs between a cluster file and the one that was last applied."`
	Place    controlPlaceCmd    `cmd:"" help:"Even out the channels over the groups."`
	Takedown controlTakedownCmd `cmd:"" help:"Withdraw a range of a channel for good, and erase it everywhere."`
	Cue      controlCueCmd      `cmd:"" help:"Signal an ad break on any channel."`
	Status   controlStatusCmd   `cmd:"" help:"Show the control log's members and alarms."`
	Recover  controlRecoverCmd  `cmd:"" help:"Rebuild the control log after two members have lost their disks."`
	Import   controlImportCmd   `cmd:"" help:"Begin the control log of a running cluster, with what is in force there."`
}

type controlApplyCmd struct {
	applyCmd
	Force bool `help:"Let the file win where the API or another file has changed the same key."`
	JSON  bool `help:"Print the answer as JSON."`
}

func (controlApplyCmd) Help() string {
	return "It leaves alone what the API has made. It also replaces the file that --config or --dir names, from which FILE is taken to be made. " + exitCodesHelp
}

func (c *controlApplyCmd) Run(ctx context.Context) error {
	c.findCluster()
	flags := apiFlags{c.clusterFlags, c.JSON}
	content, file, _, err := c.splitFile(c.File)
	if err != nil {
		return err
	}
	known, creds, err := c.ownCluster()
	if err != nil {
		return err
	}
	application := draft.Application{File: file, Force: c.Force}
	if c.path() != c.File {
		text, base, _, err := c.splitFile(c.path())
		if err != nil {
			return err
		}
		application.Base, application.BaseIsExport = base, api.IsExport(text, base)
	}
	applied, err := client.Of(known, creds).Apply(ctx, application, c.DryRun)
	if err != nil {
		return err
	}
	err = flags.print(applied, func() error { return printSteps(applied, c.DryRun) })
	if err != nil || c.DryRun {
		return err
	}
	return c.replaceOwnFile(content)
}

func printSteps(applied api.Applied, dryRun bool) error {
	for _, step := range applied.Steps {
		fmt.Println(step.Action, step.Kind, step.Name)
	}
	if more := applied.Count - len(applied.Steps); more > 0 {
		fmt.Printf("and %d more\n", more)
	}
	switch {
	case applied.Count == 0:
		fmt.Println("There is nothing to change.")
	case dryRun:
		fmt.Println("Nothing was changed. The cluster would accept this.")
	default:
		fmt.Println("The change is committed.")
	}
	return nil
}

type controlPlaceCmd struct {
	apiFlags
	placeFlags
	Yes bool `help:"Make the moves. Without this it only says what they would be."`
}

func (c *controlPlaceCmd) Run(ctx context.Context) error {
	control, err := c.client()
	if err != nil {
		return err
	}
	exported, err := control.Export(ctx, false)
	if err != nil {
		return err
	}
	dir := filepath.Dir(c.path())
	proposal, text, err := c.propose(config.ParseForLog, exported.File.Join(nil), dir)
	if err != nil {
		return client.Mistake(err)
	}
	moved, _, err := document.Split(text, dir)
	if err != nil {
		return err
	}
	patches := map[string]document.Document{}
	for name, keys := range moved.Channels {
		was, is := exported.File.Channels[name].Keys(), keys.Keys()
		patch := document.Keys{}
		for _, key := range []string{"group", "encoders", "moves"} {
			if document.Of(was[key]) != document.Of(is[key]) {
				patch[key] = is[key]
			}
		}
		if len(patch) > 0 {
			patches[name] = document.Of(patch)
		}
	}
	var applied api.Applied
	_, err = control.Do(ctx, client.Request{Method: http.MethodPatch, Path: "channels", Body: patches, DryRun: !c.Yes, Whole: true}, &applied)
	if err != nil {
		return err
	}
	return c.print(patches, func() error {
		if !c.Yes {
			fmt.Print("Nothing was changed; run this again with --yes. ")
		}
		return printProposal(proposal)
	})
}

type controlTakedownCmd struct {
	takedownCmd
	JSON bool `help:"Print the answer as JSON."`
}

func (c *controlTakedownCmd) Run(ctx context.Context) error {
	flags := apiFlags{c.clusterFlags, c.JSON}
	control, err := flags.client()
	if err != nil {
		return err
	}
	var gone draft.Withdrawn
	request := client.Request{Method: http.MethodPost, Path: client.ChannelPath(c.Channel) + "/takedowns", Body: api.Range{Start: c.Start.at, End: c.End.at}, DryRun: !c.Yes}
	_, err = control.Do(ctx, request, &gone)
	if err != nil {
		return err
	}
	return flags.print(gone, func() error {
		what := fmt.Sprintf("%s from %s to %s (%d segments of each track)", gone.Channel, gone.Start.Format(clipTime), gone.End.Format(clipTime), gone.Segments)
		if !c.Yes {
			fmt.Printf("This would erase %s, in every region. It cannot be undone.\nNothing was changed. To take it down, run this again with --yes.\n", what)
			return nil
		}
		fmt.Printf("Taken down: %s.\nNow purge it from your caches. `lockstep archive list` shows when each archive has erased it.\n", what)
		return nil
	})
}

type controlCueCmd struct {
	cueCmd
	JSON bool `help:"Print the answer as JSON."`
}

func (c *controlCueCmd) Run(ctx context.Context) error {
	switch {
	case c.Return < 0 || c.Return > c.Duration:
		return client.Mistake(errors.New("a return must come within the break's duration"))
	case c.Cancel < 0 || c.Cancel > 0 && (c.Cancel >= c.In || c.Return > 0):
		return client.Mistake(errors.New("a break can be cancelled only before it starts, and then has no return"))
	}
	flags := apiFlags{c.clusterFlags, c.JSON}
	control, err := flags.client()
	if err != nil {
		return err
	}
	var fired state.Cue
	path := client.ChannelPath(c.Channel) + "/cues"
	_, err = control.Do(ctx, client.Request{Method: http.MethodPost, Path: path, Body: api.Break{In: new(api.Duration(c.In)), Duration: api.Duration(c.Duration)}}, &fired)
	if err != nil {
		return err
	}
	if c.Return > 0 || c.Cancel > 0 {
		recall := client.Request{Method: http.MethodDelete, Path: fmt.Sprint(path, "/", fired.Event)}
		if c.Return > 0 {
			recall.Query = url.Values{"at": {fired.Start.Add(c.Return).Format(time.RFC3339Nano)}}
		}
		select {
		case <-ctx.Done():
		case <-time.After(c.Cancel):
		}
		_, err = control.Do(ctx, recall, &fired)
		if err != nil {
			return fmt.Errorf("the break was fired as splice event %d, and not recalled: %w", fired.Event, err)
		}
	}
	return flags.print(fired, func() error {
		_, err := fmt.Printf("%s: signalling a break of %s at %s, as splice event %d\n", c.Channel, c.Duration, fired.Start.Format(clipTime), fired.Event)
		return err
	})
}
