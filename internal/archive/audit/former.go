package audit

import (
	"context"
	"fmt"
	"slices"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/late"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
)

// formerPlaces returns a reader through each of the region's packagers that still finds a place which the archive has moved from.
func (v *Verifier) formerPlaces(ctx context.Context) (places []*reader.Reader, err error) {
	marked, err := ownership.FindFormer(ctx, v.store)
	for _, region := range v.cluster.Regions {
		for _, p := range region.Packagers {
			if region.Name == v.own.Region && slices.Contains(marked, p.Name) {
				remote := blob.Remote{Client: v.creds.Client(p.Name), URL: "https://" + p.Address + ownership.FormerPath}
				places = append(places, &reader.Reader{Reader: remote, Region: "the old place that " + p.Name + " finds"})
			}
		}
	}
	return places, err
}

// verifyMoved looks for the late copies that are still only in an old place. An operator deletes that once verifying passes,
// so unlike another region it must answer.
func (a *audit) verifyMoved(ctx context.Context) error {
	places, err := a.formerPlaces(ctx)
	for _, place := range places {
		from := reader.Alone(place)
		silent, err := late.Survey(ctx, a.store, from, a.ch, func(e late.Entry) error { return a.lackedLate(ctx, e, a.others.After(place)) })
		if silent != nil {
			return fmt.Errorf("the archive has moved, and may still lack some of what was left behind: %w", silent)
		} else if err != nil {
			return err
		}
	}
	return err
}
