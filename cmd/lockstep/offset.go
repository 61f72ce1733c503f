package main

import (
	"context"
	"fmt"
	"time"

	"lockstep/internal/encoder/survey"
	"lockstep/internal/media/timeline"
)

type offsetCmd struct {
	Feed    string        `arg:"" placeholder:"URL" help:"Where the feed arrives: udp://HOST:PORT or srt://HOST:PORT."`
	Program uint16        `placeholder:"N" help:"The programme, in a feed that has several."`
	Wait    time.Duration `default:"10s" help:"How long to wait for a picture."`
}

func (c *offsetCmd) Run(ctx context.Context) error {
	seen, err := survey.Listen(ctx, c.Feed, c.Program, c.Wait)
	if err != nil {
		return err
	}
	grid, err := timeline.NewGrid(timeline.NewRatio(2, 1), seen.Rate, timeline.Ratio{}, 0)
	if err == nil {
		fmt.Printf("rate: %s\noffset: %d\n", seen.Rate, seen.Offset(grid))
	}
	return err
}
