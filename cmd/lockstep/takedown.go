package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"

	"lockstep/internal/control/api"
	"lockstep/internal/control/client"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/takedown"
)

type takedownCmd struct {
	apiFlags
	Channel string  `required:"" help:"The channel."`
	Start   instant `required:"" placeholder:"TIME" help:"RFC 3339 or POSIX seconds. It takes the whole segments that overlap the range."`
	End     instant `required:"" placeholder:"TIME" help:"RFC 3339 or POSIX seconds. It must be three segments older than the live window."`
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
	if c.Yes {
		c.await(ctx)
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

// await holds back the advice to purge until the nodes obey. The takedown is final whatever they say, so it only warns.
func (c *takedownCmd) await(ctx context.Context) {
	unaware, err := c.unaware(ctx)
	if err != nil {
		fmt.Fprintf(os.Stderr, "It is not known which nodes have heard: %v\n", err)
	}
	if len(unaware) > 0 {
		fmt.Fprintf(os.Stderr, "These have not heard, and may serve it until they reach a control member: %s.\n", strings.Join(unaware, ", "))
	}
}

func (c *takedownCmd) unaware(ctx context.Context) ([]string, error) {
	cluster, creds, err := c.operator(c.Channel)
	if err != nil {
		return nil, err
	}
	ch := cluster.Channel(c.Channel)
	if ch == nil {
		return nil, c.errNoChannel(c.Channel)
	}
	made, err := takedown.Over(ch, c.Start.at, c.End.at)
	if err != nil {
		return nil, err
	}
	return takedown.Await(ctx, cluster.Nodes(), creds.Client, made), nil
}
