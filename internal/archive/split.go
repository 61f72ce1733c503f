package archive

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// A region's packagers must all find the same archive. One that lacks its mount finds another, and what it records there
// is hidden once the mount is back. Nothing tells which of two is the right one, so neither counts while they differ.

// neighbours is how many of the region's other packagers each compares itself with.
const neighbours = 2

// neighboursIn returns those that follow this packager in its region, round and round.
func (a *Archive) neighboursIn(cluster *config.Cluster) []config.Packager {
	region, _ := regionOf(cluster, a.packager)
	at := slices.IndexFunc(region.Packagers, func(p config.Packager) bool { return p.Name == a.packager })
	others := slices.Concat(region.Packagers[at+1:], region.Packagers[:max(at, 0)])
	return others[:min(len(others), neighbours)]
}

// checkNeighbours returns an error if one of them finds an archive other than ours, which is 0 for a place with no ownership record.
// A neighbour that does not answer has no say.
func (a *Archive) checkNeighbours(ctx context.Context, ours ownership.ID) error {
	var asking errgroup.Group
	for _, p := range a.neighboursIn(a.config.Current()) {
		asking.Go(func() error {
			said, _ := a.askStuck(ctx, p, minAskEvery)
			if said.Archive == 0 || said.Archive == ours {
				return nil
			}
			// It may have yet to notice that the place was wiped.
			reading, cancel := context.WithTimeout(ctx, reader.ReadTimeout)
			defer cancel()
			theirs, _ := ownership.Read(reading, blob.Remote{Client: a.creds.Client(p.Name), URL: "https://" + p.Address})
			if theirs.ID == 0 || theirs.ID == ours {
				return nil
			}
			return fmt.Errorf("%s finds another archive, %s, in this region's place; mount the same one on both hosts", p.Name, theirs.ID)
		})
	}
	return asking.Wait()
}

// watchNeighbours keeps t.split up to date.
func (t *session) watchNeighbours(ctx context.Context) {
	for again := true; again; again = timeline.Sleep(ctx, max(t.shortestSpan(t.config.Current())/4, minAskEvery)) {
		t.split.Store(new(t.checkNeighbours(ctx, t.writer.Claim.ID)))
	}
}
