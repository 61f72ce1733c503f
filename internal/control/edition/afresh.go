package edition

import (
	"context"
	"slices"
	"time"

	"lockstep/internal/plan/config"
)

// stillInForce asks the stores whether they confirm a file now. What they said before the call does not count: a later
// file may have come into force since, while this node was cut off or paused. Callers that wait together share the questions,
// which belong to the node's life and not to ctx.
func (k *keeper) stillInForce(ctx, life context.Context, c *config.Cluster) bool {
	since := time.Now()
	ctx, cancel := context.WithTimeout(ctx, reportWithin)
	defer cancel()
	stores, voterSets := informants(c, k.name), c.VoterSets(c.ShareOf(k.name).Channels, since)
	for {
		k.mu.Lock()
		s, fresh, answered := k.state, Reports{}, k.answered
		for name, l := range k.heard {
			if l.at.After(since) {
				fresh[name] = l.word
			}
		}
		unasked := slices.DeleteFunc(slices.Clone(stores), func(store config.Store) bool { return store.Name == k.name || k.askedAt[store.Name].After(since) })
		awaited := slices.ContainsFunc(stores, func(store config.Store) bool { return k.asking[store.Name] })
		k.mu.Unlock()
		switch {
		case s.InUse.cluster != c || !k.live.Confirmed():
			return false
		case s.Standing(k.withOwn(s, fresh), voterSets...).Confirmed:
			return true
		case len(unasked) == 0 && !awaited:
			return false
		}
		for _, store := range unasked {
			k.askOnce(store.Name, func() { k.ask(life, store) })
		}
		select {
		case <-ctx.Done():
			return false
		case <-answered:
		}
	}
}
