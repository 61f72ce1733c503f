package main

import (
	"context"
	"fmt"
	"time"

	"lockstep/internal/encoder/synthetic/source"
)

type cueCmd struct {
	clusterFlags
	Channel  string        `required:"" placeholder:"NAME" help:"The channel that has the break."`
	In       time.Duration `default:"4s" help:"How long from now the break starts."`
	Duration time.Duration `default:"30s" help:"How long the break is announced to last."`
	Return   time.Duration `placeholder:"DURATION" help:"End the break this long after its start, with a second cue."`
	Cancel   time.Duration `placeholder:"DURATION" help:"Call the break off this long from now, before it starts."`
}

func (c *cueCmd) Run(ctx context.Context) error {
	_, client, err := c.source()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	cued, err := client.Cue(ctx, source.Cue{Channel: c.Channel, In: c.In, Duration: c.Duration, Return: c.Return, Cancel: c.Cancel})
	if err != nil {
		return err
	}
	fmt.Printf("%s: signalling a break of %s at %s, as splice event %d\n", c.Channel, c.Duration, cued.Start.UTC().Format("2006-01-02T15:04:05.000Z"), cued.Event)
	return nil
}
