package audit

import (
	"context"
	"time"

	"lockstep/internal/archive/claim"
	"lockstep/internal/archive/shelf"
	"lockstep/internal/cluster/config"
)

// Removed returns the channels that have left the cluster file, by the word of every archive that answers.
func Removed(ctx context.Context, cluster *config.Cluster, creds shelf.Credentials) ([]config.Removal, error) {
	answers, err := shelf.Each(ctx, shelf.Others(cluster, "", "", creds), func(ctx context.Context, s *shelf.Shelf) ([]config.Removal, error) {
		return claim.ReadRemoved(ctx, s)
	})
	var lists [][]config.Removal
	for _, region := range cluster.Regions {
		lists = append(lists, answers[region.Name])
	}
	return config.JoinRemovals(cluster, time.Now(), lists...), err
}
