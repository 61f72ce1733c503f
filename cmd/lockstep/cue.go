package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"lockstep/internal/control/api"
	"lockstep/internal/control/client"
	"lockstep/internal/control/state"
	"lockstep/internal/encoder/synthetic/source"
)

type cueCmd struct {
	apiFlags
	Channel  string        `required:"" placeholder:"NAME" help:"The channel that has the break."`
	In       time.Duration `default:"4s" help:"How long from now the break starts."`
	Duration time.Duration `default:"30s" help:"How long the break is announced to last."`
	Return   time.Duration `placeholder:"DURATION" help:"End the break this long after its start, with a second cue."`
	Cancel   time.Duration `placeholder:"DURATION" help:"Call the break off this long from now, before it starts."`
}

func (cueCmd) Help() string {
	return "On a channel of the simulated source, that source signals the break, as a real one would. On any other the stores do. " + exitCodesHelp
}

func (c *cueCmd) Run(ctx context.Context) error {
	cluster, creds, err := c.operator()
	if err != nil {
		return err
	}
	ch := cluster.Channel(c.Channel)
	if ch == nil || !ch.FromSource() || ch.Feed != nil || cluster.Source == nil {
		return c.fire(ctx)
	}
	simulator := source.Client{HTTP: creds.Client(cluster.Source.Name), Address: cluster.Source.Address}
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	cued, err := simulator.Cue(ctx, source.Cue{Channel: c.Channel, In: c.In, Duration: c.Duration, Return: c.Return, Cancel: c.Cancel})
	if err != nil {
		return err
	}
	return c.printCue(state.Cue{Event: cued.Event, Start: cued.Start.UTC(), End: cued.Start.Add(c.Duration).UTC()})
}

// fire has the stores signal the break.
func (c *cueCmd) fire(ctx context.Context) error {
	switch {
	case c.Return < 0 || c.Return > c.Duration:
		return client.Mistake(errors.New("a return must come within the break's duration"))
	case c.Cancel < 0 || c.Cancel > 0 && (c.Cancel >= c.In || c.Return > 0):
		return client.Mistake(errors.New("a break can be cancelled only before it starts, and then has no return"))
	}
	control, err := c.client()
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
	return c.printCue(fired)
}

func (c *cueCmd) printCue(fired state.Cue) error {
	return c.print(fired, func() error {
		_, err := fmt.Printf("%s: signalling a break of %s at %s, as splice event %d\n", c.Channel, c.Duration, fired.Start.Format(clipTime), fired.Event)
		return err
	})
}
