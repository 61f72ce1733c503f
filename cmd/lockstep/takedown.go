package main

import (
	"context"
	"fmt"
	"net/http"

	"lockstep/internal/control/api"
	"lockstep/internal/control/client"
	"lockstep/internal/control/draft"
)

type takedownCmd struct {
	apiFlags
	Channel string  `required:"" help:"The channel."`
	Start   instant `required:"" placeholder:"TIME" help:"RFC 3339 or POSIX seconds. It takes the whole segments that overlap the range."`
	End     instant `required:"" placeholder:"TIME" help:"RFC 3339 or POSIX seconds. It must be older than the live window."`
	Yes     bool    `help:"Take it down, for good. Without this it only says what would go."`
}

func (c *takedownCmd) Run(ctx context.Context) error {
	control, err := c.client()
	if err != nil {
		return err
	}
	var gone draft.Withdrawn
	request := client.Request{Method: http.MethodPost, Path: client.ChannelPath(c.Channel) + "/takedowns", Body: api.Range{Start: c.Start.at, End: c.End.at}, DryRun: !c.Yes}
	_, err = control.Do(ctx, request, &gone)
	if err != nil {
		return err
	}
	return c.print(gone, func() error {
		what := fmt.Sprintf("%s from %s to %s (%d segments of each track)", gone.Channel, gone.Start.Format(clipTime), gone.End.Format(clipTime), gone.Segments)
		if !c.Yes {
			fmt.Printf("This would erase %s, in every region. It cannot be undone.\nNothing was changed. To take it down, run this again with --yes.\n", what)
			return nil
		}
		fmt.Printf("Taken down: %s.\nNow purge it from your caches. `lockstep archive list` shows when each archive has erased it.\n", what)
		return nil
	})
}
