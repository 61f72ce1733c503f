package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/control/api"
	"lockstep/internal/control/client"
	"lockstep/internal/control/state"
	"lockstep/internal/operator/balance"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

type placeCmd struct {
	apiFlags
	placeFlags

	File string `arg:"" optional:"" type:"path" help:"Write the cluster file with the moves here, and change nothing."`
	Yes  bool   `help:"Make the moves. Without this it only says what they would be."`
}

type placeFlags struct {
	From   time.Time `placeholder:"TIME" help:"When the moves begin, in RFC 3339 (default: in five minutes)."`
	Vacate []string  `placeholder:"GROUP" help:"Groups to move every channel out of."`
}

func (placeCmd) Help() string {
	return "It goes by the running cluster's plan. With FILE it goes by the file that --config or --dir names, which may have new groups; " +
		"hand the result to `lockstep apply`. " + exitCodesHelp
}

func (c *placeCmd) Run(ctx context.Context) error {
	switch {
	case c.File == "":
		return c.move(ctx)
	case c.Yes || c.JSON:
		return client.Mistake(errors.New("--yes and --json do not go with FILE"))
	}
	text, err := config.ReadFile(c.path())
	if err != nil {
		return err
	}
	proposal, text, err := c.propose(config.Parse, text, filepath.Dir(c.path()))
	if err != nil {
		return fmt.Errorf("%s: %w", c.path(), err)
	}
	source, err := os.Stat(c.path())
	if err == nil { // the copy has the same secrets
		err = disk.WriteFile(c.File, text, source.Mode().Perm())
	}
	if err != nil {
		return err
	}
	fmt.Printf("Wrote %s. ", c.File)
	return cmp.Or(printProposal(proposal), checkVacated(proposal))
}

// move makes the moves through the API.
func (c *placeCmd) move(ctx context.Context) error {
	control, err := c.client()
	if err != nil {
		return err
	}
	exported, err := control.Export(ctx, false)
	if err != nil {
		return err
	}
	active, err := control.Channels(ctx, string(state.Active), "")
	if err != nil {
		return err
	}
	keepOnly(exported.File, active)
	dir := filepath.Dir(c.path())
	proposal, text, err := c.propose(config.Parse, exported.File.Join(nil), dir)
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
	err = c.print(patches, func() error {
		if !c.Yes {
			fmt.Print("Nothing was changed; run this again with --yes. ")
		}
		return printProposal(proposal)
	})
	return cmp.Or(err, checkVacated(proposal))
}

// checkVacated fails if a group that is to be emptied keeps a channel.
func checkVacated(proposal *balance.Proposal) error {
	if len(proposal.Left) == 0 {
		return nil
	}
	return client.Mistake(fmt.Errorf("these channels stay, since they have yet to start or are still moving at --from: %.1000s; run this again when that is over, or delete them",
		strings.Join(proposal.Left, ", ")))
}

// keepOnly takes the other channels out of a file. An export has some archived ones, which no node runs, and which cannot be moved.
func keepOnly(file *document.File, channels []api.Listed) {
	all := file.Channels
	file.Channels = map[string]document.Document{}
	for _, ch := range channels {
		if keys, has := all[ch.Name]; has {
			file.Channels[ch.Name] = keys
		}
	}
}

// propose returns the moves for a cluster file, and the file with them.
func (c *placeFlags) propose(parse func([]byte, string) (*config.Cluster, error), text []byte, dir string) (*balance.Proposal, []byte, error) {
	cluster, err := parse(text, dir)
	if err != nil {
		return nil, nil, err
	}
	cluster.Place()
	for i, label := range c.Vacate {
		if c.Vacate[i] = config.GroupNamed(label); len(cluster.Group(c.Vacate[i]).Packagers) == 0 {
			return nil, nil, fmt.Errorf("the cluster file has no group %q", label)
		}
	}
	if c.From.IsZero() {
		c.From = time.Now().Add(5 * time.Minute).Truncate(time.Second)
	}
	proposal, err := balance.Propose(cluster, c.From, c.Vacate)
	if err != nil {
		return nil, nil, err
	}
	if text, err = proposal.Write(cluster, text, time.Now()); err != nil {
		return nil, nil, err
	}
	next, err := parse(text, dir)
	if err == nil {
		err = config.CheckChange(cluster, next, time.Now())
	}
	if err != nil {
		return nil, nil, fmt.Errorf("the moves would be refused, so give another --from: %w", err)
	}
	return proposal, text, nil
}

func printProposal(proposal *balance.Proposal) error {
	fmt.Printf("It moves %d channels, from %s to %s, and leaves:\n", len(proposal.To),
		proposal.From.UTC().Format(time.RFC3339), proposal.From.Add(config.MoveTakes).UTC().Format(time.RFC3339))
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "GROUP\tCHANNELS\tMBIT/S")
	for _, l := range proposal.Loads {
		fmt.Fprintf(table, "%s\t%d\t%.1f\n", config.GroupLabel(l.Group), l.Channels, float64(l.Bitrate)/1e6)
	}
	return table.Flush()
}
