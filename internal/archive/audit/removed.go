package audit

import (
	"context"
	"time"

	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/plan/config"
)

// Removed returns the channels that have left the cluster file, by the word of every archive that answers.
func Removed(ctx context.Context, cluster *config.Cluster, creds reader.Credentials) ([]config.Removal, error) {
	answers, err := reader.Each(ctx, reader.Others(cluster, "", "", creds), func(ctx context.Context, s *reader.Reader) ([]config.Removal, error) {
		return ownership.ReadRemoved(ctx, s)
	})
	var lists [][]config.Removal
	for _, region := range cluster.Regions {
		lists = append(lists, answers[region.Name])
	}
	return config.JoinRemovals(cluster, time.Now(), lists...), err
}
