package draft

import (
	"cmp"
	"slices"

	"lockstep/internal/control/load"
	"lockstep/internal/control/state"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Only two of a channel's voters can replace the third. So a channel that is created on two dead stores can never be moved off
// them, and its first voters must be chosen with the stores' health in mind.

// choosesVoters reports whether the edit chooses stores afresh: stores take a channel with another fingerprint for a new one.
func (d *Draft) choosesVoters(e *edit) bool {
	if e.is == nil || e.next.Stage != state.Active || e.restores() || e.is.Start(e.is.First).Before(d.now) {
		return false
	}
	return e.was == nil || e.was.Fingerprint() != e.is.Fingerprint()
}

// avoidUnfitNodes assigns a new channel other nodes where its group would give it a store or an encoder that is drained,
// unwell or slow. It refuses the channel if two dead stores remain.
func (d *Draft) avoidUnfitNodes(e *edit, nodes *config.Topology) (err error) {
	if !d.choosesVoters(e) {
		return nil
	}
	err = d.rebookOffUnfitStores(e, nodes)
	if err != nil {
		return err
	}
	c, ch := nodes.Nodes(), *e.is
	var dead []string
	d.Loads.Look(d.now, func(r *load.Room) {
		for site := range outcome.Site(outcome.Sites) {
			store := c.Tenures(site, &ch).At(ch.First).Store
			if other := cmp.Or(storeInstead(r, c, e, c.Store(store)), lastVoters(c, e)[site]); other != "" && other != store {
				store, ch.Assigned = other, c.WithStore(&ch, config.Assignment{Site: site, From: d.now.UTC(), Store: other})
			}
			if other := encoderInstead(r, c, &ch, site); other != "" {
				ch.Assigned = c.WithEncoder(&ch, site, other)
			}
			if r.Health(store).Silent >= load.FailedAfter {
				dead = append(dead, store)
			}
		}
	})
	if len(dead) >= outcome.Sites-1 {
		return refuse(Conflict, "channel %s could not go on air: its stores %v are down, and no others can take it; start one of them", ch.Name, dead)
	}
	if !ch.Assigned.Equal(e.is.Assigned) {
		e.next.Assigned = ch.Assigned
		e.is, err = e.next.Read(nodes)
	}
	return err
}

// lastVoters returns the stores that had the same booking when it was cancelled, if its group still gives it any of them.
func lastVoters(c *config.Cluster, e *edit) (voters config.VoterSet) {
	planned := c.FirstVoters(e.is)
	isPlanned := func(store string) bool { return slices.Contains(planned[:], store) }
	isGone := func(store string) bool {
		return c.Store(store) == nil || c.Store(store).Drain || !c.Store(store).Until.IsZero()
	}
	for _, r := range e.before().Removals {
		if r.Fingerprint == e.is.Fingerprint() && slices.ContainsFunc(r.Stores[:], isPlanned) && !slices.ContainsFunc(r.Stores[:], isGone) {
			voters = r.Stores
		}
	}
	return voters
}

// storeInstead returns the store that should take a new channel in place of the planned one, or "".
func storeInstead(r *load.Room, c *config.Cluster, e *edit, planned *config.Store) string {
	if planned == nil || !planned.Drain && !isAvoided(r, c, planned.Name) && !isShunned(r, c, planned.Name) {
		return ""
	}
	takers := load.Takers(c, planned.Site, r.Now())
	for _, removal := range e.before().Removals {
		if removal.Fingerprint == e.is.Fingerprint() { // it may come back only to the voters that it had
			takers = slices.DeleteFunc(takers, func(name string) bool { return name != removal.Stores[planned.Site] })
		}
	}
	during := load.Rest(e.is, r.Now())
	store := pickInstead(r, planned.Name, takers, during, load.StoreDemand(c, e.is, e.is.First))
	if canKeep := !planned.Drain && !isAvoided(r, c, planned.Name); canKeep && r.Admits(store, during, load.Demand{}) != nil {
		return "" // a slow store is better than a refusal
	}
	return store
}

// isAvoided reports whether new channels keep off a node for its health.
func isAvoided(r *load.Room, c *config.Cluster, node string) bool {
	return !c.ManualPlacement && r.Health(node).Unfit()
}

// isShunned reports whether they keep off it for being slower than others.
func isShunned(r *load.Room, c *config.Cluster, node string) bool {
	return !c.ManualPlacement && r.Health(node).Shunned
}

// encoderInstead is storeInstead for a site's encoder.
func encoderInstead(r *load.Room, c *config.Cluster, ch *config.Channel, site outcome.Site) string {
	if !ch.IsCutByCluster() {
		return ""
	}
	planned := c.Encoder(site, c.EncoderOf(site, ch))
	if planned == nil || !planned.Drain && !isAvoided(r, c, planned.Name) && !isShunned(r, c, planned.Name) {
		return ""
	}
	var takers []string
	for _, e := range c.Sites[site].Encoders {
		if !e.Drain && c.CanCut(site, ch, e.Name) {
			takers = append(takers, e.Name)
		}
	}
	return pickInstead(r, planned.Name, takers, load.Rest(ch, r.Now()), load.EncoderDemand(ch, ch.First))
}

// pickInstead returns a taker that is well, or else one that was still heard after the planned node had failed, or else "".
// While a whole site is away, those are the ones that will come back with it.
func pickInstead(r *load.Room, planned string, takers []string, during load.Period, need load.Demand) string {
	if node, err := r.Pick(takers, during, need); err == nil {
		return node
	}
	for _, node := range takers {
		h := r.Health(node)
		outlivedIt := h.Heard && h.Silent+load.FailedAfter <= r.Health(planned).Silent
		if outlivedIt && h.Trouble == "" && r.Fits(node, during, need) == nil {
			r.Give(node, need)
			return node
		}
	}
	return ""
}
