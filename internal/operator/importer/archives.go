package importer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/upgrade"
	"lockstep/internal/control/draft"
	"lockstep/internal/plan/config"
)

// addArchives adds what the archives know: the notices that are running, and the takedowns and removed channels, which outlast
// the loss of every store's disk there.
func (s Survey) addArchives(ctx context.Context, c *config.Cluster, now time.Time, in *draft.Inheritance) error {
	regions := map[string]upgrade.Region{}
	for _, region := range c.Regions {
		archive, takedowns, err := s.reach(ctx, region)
		var removed []config.Removal
		if err == nil {
			removed, err = ownership.ReadRemoved(ctx, archive)
		}
		if err != nil {
			return fmt.Errorf("the archive of %s may keep more than the plan says, and cannot be read: %w", region.Name, err)
		}
		regions[region.Name] = upgrade.Region{Archive: archive}
		in.Takedowns, in.Removals = in.Takedowns.With(takedowns...), config.JoinRemovals(c, now, removed, in.Removals)
	}
	var err error
	in.Catalog, err = upgrade.Import(ctx, c, regions, now)
	return err
}

// reach returns a region's archive, through the first packager that can tell its takedowns.
func (s Survey) reach(ctx context.Context, region config.Region) (blob.Reader, config.Takedowns, error) {
	var failures []error
	for _, p := range region.Packagers {
		client := *s.Client(p.Name)
		client.Timeout = askWithin
		for _, address := range s.addresses(p.Name, p.Address) {
			archive := blob.Remote{Client: &client, URL: "https://" + address}
			takedowns, err := ownership.Takedowns(ctx, archive)
			if err == nil {
				return archive, takedowns, nil
			}
			failures = append(failures, fmt.Errorf("%s: %w", p.Name, err))
		}
	}
	return nil, nil, errors.Join(failures...)
}
