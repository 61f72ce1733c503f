package main

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"text/tabwriter"
	"time"

	"lockstep/internal/plan/document"
)

type historyCmd struct {
	apiFlags
	Channel string `xor:"of" placeholder:"NAME" help:"Only the changes of this channel."`
	Ladder  string `xor:"of" placeholder:"NAME" help:"Only those of this ladder."`
	Node    string `xor:"of" placeholder:"NAME" help:"Only those of this node."`
	After   uint64 `placeholder:"REVISION" help:"Only those after this revision."`
}

func (historyCmd) Help() string { return exitCodesHelp }

func (c *historyCmd) Run(ctx context.Context) error {
	api, err := c.client()
	if err != nil {
		return err
	}
	changes, err := api.History(ctx, url.Values{"channel": {c.Channel}, "ladder": {c.Ladder}, "node": {c.Node}}, c.After)
	if err != nil {
		return err
	}
	return c.print(document.Keys{"changes": changes}, func() error {
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "REVISION\tTIME\tWHO\tWHAT\tCHANGE")
		for _, e := range changes {
			fmt.Fprintf(table, "%d\t%s\t%s\t%s %s %s\t%.200s\n", e.Revision, e.Time.Format(time.RFC3339), e.Who, e.Action, e.Kind, e.Name, e.Change)
		}
		return table.Flush()
	})
}
