package drill

import (
	"slices"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/verify/drill/scenario"
	"lockstep/internal/verify/judge"
	"lockstep/internal/verify/judge/watch"
)

const (
	// A link counts as healthy up to this much added delay, each way, and this much loss.
	healthyDelay = 250 * time.Millisecond
	healthyLoss  = 0.02
	// It also needs this many times the published bitrate: one for live, and one to catch up with.
	// The reference load's links have 2.5.
	healthyCapacity = 2
)

// harm says what each fault takes away from a cluster. The judge excuses nothing else.
// Its outages have no times, and one with no Part is none.
type harm struct {
	cluster *config.Cluster
	target  *watch.Target
	plan    *config.Live // as the cluster has changed it since
}

// toLinks returns the outages of a step that hits paths.
func (h harm) toLinks(step scenario.Step) (outages []judge.Outage) {
	rate := step.Rate(h.cluster)
	narrow := rate > 0 && rate < healthyCapacity*scenario.PublishedRate(h.cluster)
	if step.Do != scenario.Cut && step.By <= healthyDelay && step.Loss <= healthyLoss && !narrow {
		return nil
	}
	for _, path := range step.Paths {
		outages = append(outages, judge.Outage{Part: judge.Link, Place: path.From, Peer: path.To})
	}
	return outages
}

// toNode returns the outage of one node that a step hits.
func (h harm) toNode(step scenario.Step, n config.Node) judge.Outage {
	switch {
	case step.Enough, step.Do == scenario.Stall, step.Do == scenario.Spells, step.Do == scenario.StallArchive:
		return judge.Outage{}
	case step.Do == scenario.EmptyDisk, step.Do == scenario.OldDisk, step.Do == scenario.CorruptVotes:
		return h.outageOf(n, judge.Disk)
	case step.Do == scenario.CorruptMedia:
		return h.outageOf(n, judge.Damage)
	case step.Mended, step.Do == scenario.Lose:
		return h.outageOf(n, judge.Store) // what an encoder keeps of a store's own slots goes to no other
	}
	return h.stopOf(n)
}

// stopOf returns the outage of a node that does no work for a while, and loses nothing.
func (h harm) stopOf(n config.Node) judge.Outage {
	outage := h.outageOf(n, judge.Store)
	outage.Resent = outage.Part == judge.Store && h.resends(n.Place)
	return outage
}

// resends reports whether a site's encoders keep what its stores miss, for as long as the design asks.
func (h harm) resends(place string) bool {
	site, _ := h.cluster.SiteNamed(place)
	return !slices.ContainsFunc(h.cluster.Sites[site].Encoders, func(e config.Encoder) bool {
		return e.Habits.NoResends || e.Keep != 0 && e.Keep < judge.EncodersKeep
	})
}

// outageOf returns what the cluster lacks while a node is out of order: for a store, that part of it.
func (h harm) outageOf(n config.Node, part judge.Part) judge.Outage {
	switch n.Role {
	case "store":
		return h.target.StoreOutage(n.Name, part)
	case "encoder":
		site, _ := h.cluster.SiteNamed(n.Place)
		cuts := map[string]bool{}
		plan := h.plan.Current()
		for _, ch := range plan.Channels {
			cuts[ch.Name] = plan.EncoderOf(site, ch) == n.Name
		}
		return h.target.ShareOutage(n.Place, judge.Encoder, func(channel string) bool { return cuts[channel] })
	case "packager":
		return judge.Outage{Part: judge.Packager, Place: n.Name}
	}
	return judge.Outage{} // the source accounts for itself
}
