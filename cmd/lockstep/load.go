package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"lockstep/internal/control/api"
	"lockstep/internal/control/client"
)

type loadCmd struct{ apiFlags }

func (loadCmd) Help() string { return exitCodesHelp }

func (c *loadCmd) Run(ctx context.Context) error {
	control, err := c.client()
	if err != nil {
		return err
	}
	var load api.Load
	_, err = control.Do(ctx, client.Request{Method: http.MethodGet, Path: "load"}, &load)
	if err != nil {
		return err
	}
	return c.print(load, func() error {
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NODE\tON AIR\tCHANNELS\tCORES\tIN USE\tSTALLED\tLOCKED\tBOOKED\tDISK BOOKED\tTROUBLE")
		for _, n := range load.Nodes {
			var disk string
			if n.Disk > 0 {
				disk = humanize.Bytes(uint64(n.BookedDisk)) + " of " + humanize.Bytes(uint64(n.Disk))
			}
			fmt.Fprintf(table, "%s\t%d\t%d\t%.3g\t%.2f\t%.0f%%\t%.0f%%\t%.2f\t%s\t%s\n", n.Name, n.OnAir, n.Channels, n.Cores, n.BusyCores, 100*n.Stalled, 100*n.Locked, n.BookedCores, disk, n.Trouble)
		}
		if len(load.Forecast) > 0 {
			fmt.Fprintln(table, "\nSHORT FROM\tPLACE\tROLE\tHAS\tNEEDS\tBOOKED\tPEAK AT")
		}
		for _, s := range load.Forecast {
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%.2f\t%s\n", s.From.Format(time.RFC3339), s.Place, s.Role, s.Has, s.Needs, s.Cores, s.Peak.Format(time.TimeOnly))
		}
		return table.Flush()
	})
}
