package main

import (
	"fmt"
	"os"
	"path/filepath"
	"text/tabwriter"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/operator/balance"
	"lockstep/internal/plan/config"
)

type placeCmd struct {
	clusterFlags

	File   string    `arg:"" type:"path" help:"Where to write the cluster file with the moves."`
	From   time.Time `placeholder:"TIME" help:"When the moves begin, in RFC 3339 (default: in five minutes)."`
	Vacate []string  `placeholder:"GROUP" help:"Groups to move every channel out of."`
}

func (placeCmd) Help() string {
	return "It reads the file that --config or --dir names, which may have new groups, and changes nothing in the cluster. " +
		"Hand the result to `lockstep apply`."
}

func (c *placeCmd) Run() error {
	text, err := config.ReadFile(c.path())
	if err != nil {
		return err
	}
	cluster, err := config.Parse(text, filepath.Dir(c.path()))
	if err != nil {
		return fmt.Errorf("%s: %w", c.path(), err)
	}
	cluster.Place()
	for i, label := range c.Vacate {
		if c.Vacate[i] = config.GroupNamed(label); len(cluster.Group(c.Vacate[i]).Packagers) == 0 {
			return fmt.Errorf("the cluster file has no group %q", label)
		}
	}
	if c.From.IsZero() {
		c.From = time.Now().Add(5 * time.Minute).Truncate(time.Second)
	}
	proposal, err := balance.Propose(cluster, c.From, c.Vacate)
	if err != nil {
		return err
	}
	if text, err = proposal.Write(cluster, text, time.Now()); err != nil {
		return err
	}
	next, err := config.Parse(text, filepath.Dir(c.path()))
	if err == nil {
		err = config.CheckChange(cluster, next, time.Now())
	}
	if err != nil {
		return fmt.Errorf("the moves would be refused, so give another --from: %w", err)
	}
	if err := disk.WriteFile(c.File, text, 0o644); err != nil {
		return err
	}
	fmt.Printf("Wrote %s. It moves %d channels, from %s to %s, and leaves:\n", c.File, len(proposal.To),
		c.From.UTC().Format(time.RFC3339), c.From.Add(config.MoveTakes).UTC().Format(time.RFC3339))
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "GROUP\tCHANNELS\tMBIT/S")
	for _, l := range proposal.Loads {
		fmt.Fprintf(table, "%s\t%d\t%.1f\n", config.GroupLabel(l.Group), l.Channels, float64(l.Bitrate)/1e6)
	}
	return table.Flush()
}
