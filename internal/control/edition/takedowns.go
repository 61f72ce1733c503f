package edition

import (
	"context"
	"sync"

	"lockstep/internal/control/takedown"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Takedowns are no part of any file, but news of them rides on the reports that nodes ask for anyway.
// A report counts only once its store's takedowns are taken in, so a node whose file is confirmed has
// missed none that two of its voters had when they last answered.

// openTakedowns starts the book of a node that has a data folder. Other nodes have no use for one.
func (k *keeper) openTakedowns(ctx context.Context, data string) {
	if data == "" {
		return
	}
	k.takedowns = takedown.Open(data, k.creds.ClusterID(), k.live, k.log)
	if k.live.Seal = k.takedowns.Seal; k.role == "packager" {
		k.catchUp(ctx)
	}
}

// catchUp waits briefly for two sites, so that a packager that was away does not start by serving what
// has been taken down meanwhile.
func (k *keeper) catchUp(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, newestWithin)
	defer cancel()
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
		sites  = map[outcome.Site]bool{}
	)
	for _, store := range informants(k.live.Current(), k.name) {
		asking.Go(func() {
			report, err := NewClient(k.creds, store.Name, store.Address).Report(ctx)
			if err != nil || k.hearTakedowns(ctx, store, report) != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			if sites[store.Site] = true; len(sites) >= 2 {
				cancel()
			}
		})
	}
	asking.Wait()
}

func (k *keeper) hearTakedowns(ctx context.Context, store config.Store, report Report) error {
	if k.takedowns == nil || report.Takedowns == "" {
		return nil
	}
	self := k.live.Current().Store(k.name)
	client := takedown.Client{Name: store.Name, Address: store.Address, HTTP: k.creds.Client(store.Name)}
	return k.takedowns.Hear(ctx, client, report.Takedowns, self != nil && self.Site != store.Site)
}
