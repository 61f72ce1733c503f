package api

import (
	"context"
	"errors"
	"slices"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/load"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// HandOver commits handovers in the cluster's own name. One whose channel has just been changed is left out, and holds up no other.
func (s *Server) HandOver(ctx context.Context, all []draft.Handover) error {
	d := draft.New(s.state, Cluster, s.now())
	var refusals []error
	for _, h := range all {
		refusals = append(refusals, d.HandOver(h))
	}
	err := s.commitOwn(ctx, d)
	switch {
	case !errors.Is(err, errStale):
		return errors.Join(append(refusals, err)...)
	case len(all) > 1:
		return errors.Join(s.HandOver(ctx, all[:len(all)/2]), s.HandOver(ctx, all[len(all)/2:]))
	}
	return nil
}

// Vet asks the stores of channels that are on air whether some moves are safe, and sorts the moves by their word.
func (s *Server) Vet(ctx context.Context, moves []draft.Reassignment, isSafe func(draft.Reassignment, [outcome.Sites]draft.StoreSays) bool) (safe, unsafe []draft.Reassignment) {
	voters := map[string]config.VoterSet{}
	var stores []string
	s.Loads.Look(s.now(), func(r *load.Room) {
		for _, move := range moves {
			ch := r.Active[move.Channel]
			if ch == nil || ch.SlotAt(r.Now()) < ch.First {
				continue
			}
			var names config.VoterSet
			for site := range outcome.Site(outcome.Sites) {
				names[site] = r.Nodes.Tenures(site, ch).At(ch.VotingSlot(site, r.Now())).Store
			}
			voters[ch.Name], stores = names, append(stores, names[:]...)
		}
		stores = slices.DeleteFunc(stores, func(store string) bool { return r.Health(store).Silent >= load.SilentAfter })
	})
	answers := s.askStores(ctx, stores)
	for _, move := range moves {
		names, onAir := voters[move.Channel]
		var says [outcome.Sites]draft.StoreSays
		for site, name := range names {
			says[site] = answers[name][move.Channel]
		}
		if onAir && !isSafe(move, says) {
			unsafe = append(unsafe, move)
		} else {
			safe = append(safe, move)
		}
	}
	return safe, unsafe
}
