package archive

import (
	"context"
	"time"

	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/record"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// meetEvery is how often other regions' claims are read while all answer and the cluster file stays the same.
const meetEvery = 5 * time.Minute

// meet keeps this archive's notes of which archives the other regions have had.
func (t *session) meet(ctx context.Context) {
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
func (t *session) noteNeighbours(ctx context.Context, cluster *config.Cluster) bool {
	ctx, cancel := context.WithTimeout(ctx, record.StallTimeout)
	defer cancel()
	claims, silent := reader.Each(ctx, t.otherRegions(), func(ctx context.Context, s *reader.Reader) (ownership.Claim, error) {
		return ownership.Read(ctx, s)
	})
	for _, region := range cluster.Regions {
		c, ok := claims[region.Name]
		if ok && (ownership.NoteSighting(ctx, t.writer.Store, region.Name, c) != nil ||
			ownership.NoteKnown(ctx, t.writer.Store, region.Name, c.ID, region.Archive.Retention) != nil) {
			return false
		}
	}
	return silent == nil
}
