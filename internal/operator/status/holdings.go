package status

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/holdings"
	"lockstep/internal/store"
)

// holdingsOf returns, by channel, what the stores that answer have yet to free.
// It leaves out the channels of a store whose release does not say, or the others would seem to have the only copies.
func holdingsOf(c *config.Cluster, got answers) map[string]holdings.Channel {
	all := map[string]holdings.Channel{}
	for _, s := range c.Stores() {
		for name, statement := range got.stores[s.Name].said.Holdings {
			all[name] = append(all[name], holdings.Store{Name: s.Name, Site: s.Site, Statement: &statement})
		}
	}
	for _, a := range got.stores {
		for _, ch := range a.said.Channels {
			if a.said.Holdings == nil {
				delete(all, ch.Name)
			}
		}
	}
	return all
}

// countHeirs lets a store that has taken an ended channel over stand for its site, once it has caught up.
func (c *Channel) countHeirs(cluster *config.Cluster, ch *config.Channel, got answers, held holdings.Channel) {
	for site := range outcome.Site(outcome.Sites) {
		if !c.ended || len(cluster.Heirs(site, ch)) == 0 {
			continue
		}
		heir := vote{cluster.Sites[site].Name, cluster.Keeper(site, ch), store.ChannelStatus{Voting: true}}
		if !held.CaughtUp(heir.node) {
			continue
		}
		c.addVote(heir)
		if c.sites[site].hindrance != "" {
			c.sites[site] = standingOf(heir, ch, got)
		}
	}
}

// checkHoldings finds the published segments that depend on one site, whichever of its stores has them.
func (c *Channel) checkHoldings(cluster *config.Cluster, ch *config.Channel, held holdings.Channel) {
	for site := range outcome.Site(outcome.Sites) {
		alone := held.OnlyAt(site)
		if len(alone) > 0 {
			c.lastHolders = c.lastHolders.With(site)
			c.worsen(Degraded, "some segments from %s on are only at %s, and in no archive", ch.Start(alone[0]).UTC().Format(time.RFC3339Nano), cluster.Sites[site].Name)
		}
	}
}

// neededToHold says which segments only a site has, or "" if there are none.
func neededToHold(site outcome.Site, channels []Channel) string {
	for _, ch := range channels {
		if ch.lastHolders.Has(site) {
			return fmt.Sprintf("segments of %s would be out of reach: no other site or archive has them", ch.Name)
		}
	}
	return ""
}

// neededAsFormer names a node of a site that runs, has lost a channel, and has yet to say that it holds nothing more of it.
// One that does not run is out of reach already.
func neededAsFormer(c *config.Cluster, site Place, got answers, channels []Channel) string {
	runs := func(node string) bool {
		if a := got.stores[node]; a != nil {
			return a.err == nil && slices.ContainsFunc(site.Nodes, func(n Node) bool { return n.Name == node })
		}
		return slices.ContainsFunc(site.Encoders, func(n Node) bool { return n.Name == node && n.State != Down && n.State != Unheard })
	}
	for i, ch := range c.Channels {
		for _, f := range ch.Assigned.Former {
			votes := channels[i].sites[f.Site].store == f.Node
			if !votes && f.From <= channels[i].Live && runs(f.Node) {
				return fmt.Sprintf("segments of %s could become gaps: %s has yet to hand over all that it had; see `lockstep control release`", ch.Name, f.Node)
			}
		}
	}
	return ""
}

// noteAbsentFormer says what to do about a site's former holders that are out of reach, since they cannot end the wait for them.
func (p *Place) noteAbsentFormer(c *config.Cluster, channels []Channel) {
	awaiting := map[string]int{}
	for i, ch := range c.Channels {
		for _, f := range ch.Assigned.Former {
			if f.From <= channels[i].Live {
				awaiting[f.Node]++
			}
		}
	}
	for _, nodes := range [...][]Node{p.Nodes, p.Encoders} {
		for i, n := range nodes {
			if awaiting[n.Name] > 0 && (n.State == Down || n.State == Unheard) {
				nodes[i].Reason += fmt.Sprintf("; it may have undecided slots of %s, so start it or run `lockstep control release %s`", count(awaiting[n.Name], "channel"), n.Name)
			}
		}
	}
}
