package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lockstep/internal/encoder/survey"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

type offsetCmd struct {
	Feed    string        `arg:"" placeholder:"URL" help:"Where the feed arrives: udp://HOST:PORT or srt://HOST:PORT."`
	Config  string        `and:"channel" type:"existingfile" placeholder:"FILE" help:"A cluster file that has the channel already."`
	Channel string        `and:"channel" placeholder:"NAME" help:"Fit this channel's epoch and grid, and print an entry for its new_offsets."`
	Program uint16        `placeholder:"N" help:"The programme, in a feed that has several. By default it is the channel's."`
	In      time.Duration `default:"1m" help:"How soon that entry takes effect."`
	Wait    time.Duration `default:"10s" help:"How long to wait for a picture."`
}

func (c *offsetCmd) Run(ctx context.Context) error {
	ch, err := c.channel()
	if err != nil {
		return err
	}
	if ch != nil && c.Program == 0 {
		c.Program = ch.Feed.Program
	}
	seen, err := survey.Listen(ctx, c.Feed, c.Program, c.Wait)
	if err != nil {
		return fmt.Errorf("%w\nIf an encoder has the feed's port, its log gives offset_that_fits", err)
	}
	if ch == nil {
		grid, err := timeline.NewGrid(timeline.NewRatio(2, 1), seen.Rate, timeline.Ratio{}, 0)
		if err == nil {
			fmt.Printf("rate: %s\noffset: %d\n", seen.Rate, seen.Offset(time.Unix(0, 0), grid))
		}
		return err
	}
	now, _ := ch.Feed.OffsetAt(ch.SlotAt(time.Now()))
	from := ch.SlotFrom(time.Now().Add(c.In))
	fmt.Printf("# By its present offset, the feed is %+.3f s ahead of this host's clock.\n", seen.Ahead(ch.Epoch, now).Seconds())
	fmt.Printf("# To put it on time from slot %d, add this to its feed and run `lockstep apply`.\n", from)
	fmt.Printf("new_offsets:\n  - {from: %q, offset: %d}\n", ch.Start(from).UTC().Format(time.RFC3339Nano), seen.Offset(ch.Epoch, survey.GridOf(ch)))
	return nil
}

// channel returns nil if none was named. Its slots are segments, as the file's are.
func (c *offsetCmd) channel() (ch *config.Channel, err error) {
	if c.Config == "" {
		return ch, nil
	}
	cluster, err := config.Load(c.Config)
	if err != nil {
		return nil, err
	}
	if ch = cluster.Channel(c.Channel); ch == nil || ch.Feed == nil {
		return nil, errors.New("the cluster file has no channel of that name with a feed")
	}
	return ch.Joined(), nil
}
