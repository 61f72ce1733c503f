package audit

import (
	"context"
	"sync"

	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/control/takedown"
	"lockstep/internal/plan/config"
)

// TakedownsElsewhere returns those that the stores have decided, or other regions have marked. An archive that was away, or
// comes from a backup, has the bytes and no mark. Whoever is silent is passed over: an archive can be verified while the cluster is down.
func TakedownsElsewhere(ctx context.Context, cluster *config.Cluster, others reader.Set, creds reader.Credentials) (all config.Takedowns) {
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
	)
	add := func(some config.Takedowns) {
		mu.Lock()
		defer mu.Unlock()
		all = all.With(some...)
	}
	for _, node := range cluster.Groups()[0].AllStores() { // every store hears of every takedown
		asking.Go(func() {
			decided, err := takedown.Ask(ctx, creds.Client(node.Name), node.Address)
			if err == nil {
				add(decided)
			}
		})
	}
	marked, _ := reader.Each(ctx, others, func(ctx context.Context, s *reader.Reader) (config.Takedowns, error) {
		return ownership.Takedowns(ctx, s)
	})
	for _, some := range marked {
		add(some)
	}
	asking.Wait()
	return all
}
