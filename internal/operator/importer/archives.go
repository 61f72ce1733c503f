package importer

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/upgrade"
	"lockstep/internal/control/draft"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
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
		if err != nil && slices.Contains(s.Without, region.Name) {
			continue
		}
		if err != nil {
			return fmt.Errorf("the archive of %s may keep more than the plan says, and cannot be read: %w; if it is gone for good, run `lockstep control import --without %[1]s`", region.Name, err)
		}
		regions[region.Name] = upgrade.Region{Archive: archive, Remembered: s.remembered(ctx, region)}
		in.Takedowns, in.Removals = in.Takedowns.With(takedowns...), config.JoinRemovals(c, now, removed, in.Removals)
	}
	// The first entry gives the catalog the plan's rules for the other regions.
	read := *c
	read.Regions = slices.DeleteFunc(slices.Clone(c.Regions), func(r config.Region) bool { return regions[r.Name].Archive == nil })
	var err error
	in.Catalog, err = upgrade.Import(ctx, &read, regions, now)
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

// remembered returns what a region's packagers have kept of its retentions and holds, which outlasts a restore of the archive.
// One that does not answer is passed over, since the other regions have noted the same.
func (s Survey) remembered(ctx context.Context, region config.Region) (records []upgrade.Record) {
	for _, p := range region.Packagers {
		client := *s.Client(p.Name)
		client.Timeout = askWithin
		for _, address := range s.addresses(p.Name, p.Address) {
			var account upgrade.Account
			err := mtls.Call(ctx, &client, http.MethodGet, "https://"+address+upgrade.RememberedPath, nil, &account)
			isNew := !slices.ContainsFunc(records, func(r upgrade.Record) bool { return reflect.DeepEqual(r, account.Record) })
			if err == nil && account.ID != 0 && isNew {
				records = append(records, account.Record)
			}
		}
	}
	return records
}
