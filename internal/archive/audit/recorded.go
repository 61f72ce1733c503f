package audit

import (
	"context"
	"errors"
	"fmt"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Recording is how far the archives hold a channel. Stores that have lost everything must decide
// nothing below that again.
type Recording struct {
	Below timeline.Slot // the furthest that any region has come; the channel's first slot if none has anything
	End   timeline.Slot // where it was decided to end; config.Forever if no archive says so
}

// Recorded asks every region's archive, through its packagers. With an error, and the regions
// that did not answer, it still returns what the others said.
func Recorded(ctx context.Context, cluster *config.Cluster, creds reader.Credentials, ch *config.Channel) (all Recording, silent []string, err error) {
	none := Recording{Below: ch.First, End: config.Forever}
	regions, err := reader.Each(ctx, reader.Others(cluster, "", "", creds), func(ctx context.Context, s *reader.Reader) (Recording, error) {
		x, err := s.Newest(ctx, ch)
		if x == nil {
			return none, err
		}
		r := Recording{Below: x.To, End: config.Forever}
		text, err := blob.Read(ctx, s, object.EndKey(ch), 0, 32)
		if err == nil {
			_, err = fmt.Sscanln(string(text), &r.End)
		} else if errors.Is(err, blob.ErrNotFound) {
			err = nil
		}
		return r, err
	})
	all = none
	for _, region := range cluster.Regions {
		if r, answered := regions[region.Name]; answered {
			all = Recording{max(all.Below, r.Below), min(all.End, r.End)}
		} else if len(region.Packagers) > 0 {
			silent = append(silent, region.Name)
		}
	}
	return all, silent, err
}
