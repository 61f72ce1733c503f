package status

import (
	"slices"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/store"
)

const certificateNotice = 30 * 24 * time.Hour

// Place is a site with its stores, or a region with its packagers.
type Place struct {
	Name string `json:"name"`
	Health
	Nodes []Node `json:"nodes"`
}

// Node is a store or packager.
type Node struct {
	Name string `json:"name"`
	Health
	Channels int    `json:"channels"`          // that it votes on, or lists
	Viewers  string `json:"viewers,omitempty"` // a packager's base URL
}

func sitePlace(site config.Site, got answers, at time.Time) Place {
	var nodes []Node
	for _, s := range site.Stores {
		a, node := got.stores[s.Name], Node{Name: s.Name, Health: Health{State: OK}}
		switch {
		case a.err != nil && !s.Until.IsZero() && at.After(s.Until):
			node.Reason = "retired"
		case a.err != nil:
			node.worsen(Down, "%v", a.err)
		case a.said.Disk.VotesFailure != "":
			node.worsen(Degraded, "cannot write its votes: %s", a.said.Disk.VotesFailure)
		case a.said.Forgot:
			node.worsen(Degraded, "lost its disk: %s", a.said.Reason)
		case slices.ContainsFunc(a.said.Channels, func(ch store.ChannelStatus) bool { return ch.Halted != "" }):
			node.worsen(Degraded, "%s", a.said.Reason)
		case !a.said.Voting:
			node.worsen(Starting, "%s", a.said.Reason)
		}
		if a.said.Disk.Refusal != "" {
			node.worsen(Degraded, "refuses new copies: %s", a.said.Disk.Refusal)
		}
		node.checkUpkeep(a.said.ConfigRefusal, a.said.CertificateExpires, at)
		// A peer that is down for everyone is reported once, as itself.
		for _, peer := range a.said.Peers {
			if other := got.stores[peer.Name]; !peer.Live && other != nil && other.err == nil {
				node.worsen(Degraded, "does not hear %s", peer.Name)
			}
		}
		unfed := 0
		for _, ch := range a.said.Channels {
			if ch.Voting {
				node.Channels++
			}
			if ch.Unfed {
				unfed++
			}
		}
		if unfed > 0 {
			node.worsen(Degraded, "gets no complete copies of %s", count(unfed, "channel"))
		}
		nodes = append(nodes, node)
	}
	return newPlace(site.Name, nodes)
}

func regionPlace(region config.Region, got answers, at time.Time) Place {
	var nodes []Node
	for _, p := range region.Packagers {
		a, node := got.packagers[p.Name], Node{Name: p.Name, Health: Health{State: OK}, Viewers: p.ViewerURL()}
		if a.err != nil {
			node.worsen(Down, "%v", a.err)
		}
		node.checkUpkeep(a.said.ConfigRefused, a.said.CertificateExpires, at)
		for _, s := range a.said.Stores {
			if other := got.stores[s.Name]; !s.Live && other != nil && other.err == nil {
				node.worsen(Degraded, "does not hear %s", s.Name)
			}
		}
		for _, ch := range a.said.Archive.Channels {
			if ch.Error != "" {
				node.worsen(Degraded, "cannot archive %s: %s", count(a.said.Archive.Failing, "channel"), ch.Error)
			}
		}
		for _, ch := range a.said.Channels {
			if ch.Listed {
				node.Channels++
			}
		}
		nodes = append(nodes, node)
	}
	return newPlace(region.Name, nodes)
}

func (n *Node) checkUpkeep(configRefusal string, certificateEnds, at time.Time) {
	if configRefusal != "" {
		n.worsen(Degraded, "refused the cluster file: %s", configRefusal)
	}
	if !certificateEnds.IsZero() && certificateEnds.Sub(at) < certificateNotice {
		n.worsen(Degraded, "its certificate ends on %s", certificateEnds.UTC().Format(time.DateOnly))
	}
}

// newPlace is in the state of its nodes if they agree, and degraded if they do not.
func newPlace(name string, nodes []Node) Place {
	p := Place{Name: name, Health: Health{State: OK}, Nodes: nodes}
	for _, node := range nodes {
		p.worsen(node.State, "%s: %s", node.Name, node.Reason)
	}
	for _, node := range nodes {
		if node.State != p.State {
			p.State = Degraded
		}
	}
	return p
}
