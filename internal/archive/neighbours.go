package archive

import (
	"context"
	"time"

	"lockstep/internal/archive/claim"
	"lockstep/internal/archive/record"
	"lockstep/internal/archive/shelf"
	"lockstep/internal/cluster/config"
	"lockstep/internal/media/timeline"
)

// meetEvery is how often other regions' claims are read while all answer and the cluster file stays the same.
const meetEvery = 5 * time.Minute

// meet keeps this archive's notes of which archives the other regions have had.
func (t *stint) meet(ctx context.Context) {
	var (
		met   *config.Cluster
		metAt time.Duration
	)
	for sleep(ctx, maxBackoff) {
		cluster := t.config.Current()
		if cluster == met && timeline.Mono()-metAt < meetEvery || !t.confirmed() {
			continue
		}
		if t.noteNeighbours(ctx, cluster) {
			met, metAt = cluster, timeline.Mono()
		}
	}
}

// noteNeighbours reports whether every other region's archive is noted.
func (t *stint) noteNeighbours(ctx context.Context, cluster *config.Cluster) bool {
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	claims, silent := shelf.Each(ctx, t.otherRegions(), func(ctx context.Context, s *shelf.Shelf) (claim.Claim, error) {
		return claim.Read(ctx, s)
	})
	for _, region := range cluster.Regions {
		c, ok := claims[region.Name]
		if ok && (claim.NoteSighting(ctx, t.writer.Store, region.Name, c) != nil ||
			claim.NoteKnown(ctx, t.writer.Store, region.Name, c.ID, region.Archive.Retention) != nil) {
			return false
		}
	}
	return silent == nil
}
