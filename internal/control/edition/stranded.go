package edition

import (
	"context"
	"math/rand/v2"
	"slices"

	"lockstep/internal/plan/config"
)

// A node that keeps nothing starts on its own file, whose stores may all have been replaced since. Any other
// store or packager of that file can then say where the cluster has gone.

// askBystanders asks one packager of each region, and one store, each drawn at random.
func (k *keeper) askBystanders(ctx context.Context, s State) {
	ask := func(name, address string) {
		k.askOnce(name+" as a bystander", func() { k.askBystander(ctx, NewClient(k.creds, name, address)) })
	}
	for _, region := range s.InUse.cluster.Regions {
		p := region.Packagers[rand.IntN(len(region.Packagers))]
		ask(p.Name, p.Address)
	}
	stores := s.InUse.cluster.Stores()
	store := stores[rand.IntN(len(stores))]
	ask(store.Name, store.Address)
}

func (k *keeper) askBystander(ctx context.Context, node Client) {
	report, err := node.Report(ctx)
	isNews := func(s State) bool { return s.Source(Reports{node.Name: report}) != "" }
	if s, _ := k.current(); err != nil || !isNews(s) {
		return
	}
	f, err := node.File(ctx, k.dir())
	if err != nil || f.Text != report.InUse.Text || !k.named(f) {
		return
	}
	_ = k.change(func(s *State, _ Reports) error {
		// Stores that are rebuilt together start on an operator's word, which a packager may yet have to hear.
		hasPeers := s.IsStore && slices.ContainsFunc(informants(s.InUse.cluster, k.name), func(peer config.Store) bool {
			return peer.Site != f.cluster.Store(k.name).Site && f.cluster.Store(peer.Name) != nil
		})
		if isNews(*s) && !hasPeers {
			s.Use(f, true)
			s.Era = max(s.Era, report.Era)
		}
		return nil
	})
}
