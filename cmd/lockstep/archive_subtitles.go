package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"lockstep/internal/archive/audit"
	"lockstep/internal/archive/clip"
	"lockstep/internal/archive/reader"
	"lockstep/internal/plan/config"
)

type archiveSubtitlesCmd struct {
	Start  instant `required:"" placeholder:"TIME" help:"RFC 3339 or POSIX seconds."`
	End    instant `required:"" placeholder:"TIME" help:"RFC 3339 or POSIX seconds."`
	Output string  `short:"o" required:"" type:"path" placeholder:"FOLDER" help:"The folder to make. It gets a file for each track and segment or part."`
}

func (c *archiveSubtitlesCmd) Run(ctx context.Context, of *archiveCmd) error {
	if len(of.Channels) != 1 {
		return errors.New("give one --channel")
	}
	if !c.End.at.After(c.Start.at) {
		return errors.New("the end must be after the start")
	}
	on, err := of.pick()
	if err != nil {
		return err
	}
	if err := os.Mkdir(c.Output, 0o750); err != nil {
		return err
	}
	regions := reader.Others(on.cluster, "", "", on.creds).Only(func(name string) bool {
		return slices.ContainsFunc(on.regions, func(r config.Region) bool { return r.Name == name })
	})
	ch, written := on.channels[0], 0
	archives := clip.Archives{Cluster: on.cluster, Channel: ch, Regions: regions}
	takedowns := audit.TakedownsElsewhere(ctx, on.cluster, regions, on.creds)
	err = archives.LateSubtitles(ctx, ch.SlotAt(c.Start.at), ch.SlotFrom(c.End.at), takedowns, func(name string, file []byte) error {
		written++
		return os.WriteFile(filepath.Join(c.Output, name), file, 0o600)
	})
	if err != nil {
		return fmt.Errorf("%s may lack some late subtitles: %w", c.Output, err)
	}
	fmt.Printf("%s: %d files of late subtitles\n", c.Output, written)
	return nil
}
