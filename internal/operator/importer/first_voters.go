package importer

import (
	"context"
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
)

// standings is part of a store's status. ByChannel is nil if the store is silent.
type standings struct {
	ByChannel map[string]voterset.Standing `json:"first_voters"`
}

// firstVoters returns config.Creation's Settled, by channel. An upgraded store hands no membership on, so the answers stay true.
func (s Survey) firstVoters(ctx context.Context, c *config.Cluster, now time.Time) map[string]config.VoterSet {
	answers := askAll[standings](ctx, s, c.Stores(), "/status")
	all := map[string]config.VoterSet{}
	for _, ch := range c.Channels {
		all[ch.Name] = settle(c, ch, answers, now)
	}
	return all
}

// settle names the store that is a site's member. Where none is, it names the plan's, unless another may have voted there.
func settle(c *config.Cluster, ch *config.Channel, answers map[string]standings, now time.Time) (voters config.VoterSet) {
	mayHaveBegun := ch.First < ch.SlotFrom(now.Add(c.MaxSourceSkew+config.MinNotice))
	var members [outcome.Sites][]string
	var doubted [outcome.Sites]bool
	for _, group := range slices.Compact(slices.Sorted(slices.Values(ch.Groups()))) {
		for _, store := range c.Group(group).AllStores() {
			answer := answers[store.Name].ByChannel
			switch standing := answer[ch.Name]; {
			case standing == voterset.Superseded:
				return config.VoterSet{}
			case standing == voterset.Sitting:
				members[store.Site] = append(members[store.Site], store.Name)
			case standing == voterset.Forgotten || answer == nil:
				doubted[store.Site] = mayHaveBegun
			}
		}
	}
	for site := range outcome.Site(outcome.Sites) {
		switch {
		case len(members[site]) == 1:
			voters[site] = members[site][0]
		case len(members[site]) == 0 && !doubted[site]:
			voters[site] = c.Tenures(site, ch).At(ch.First).Store
		}
	}
	return voters
}
