package status

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
)

// Place is a site with its stores, or a region with its packagers.
type Place struct {
	Name string `json:"name"`
	Health
	Nodes    []Node `json:"nodes"`
	Encoders []Node `json:"encoders,omitempty"`
	// Tiebreaker says that a site is meant to have no encoders.
	Tiebreaker bool `json:"tiebreaker,omitempty"`
	// Needed says why a site cannot be stopped now without a pause, a gap or a risk to saved media.
	Needed string `json:"needed,omitempty"`
}

// Node is a store, packager or encoder.
type Node struct {
	Name string `json:"name"`
	Health
	Channels int            `json:"channels"` // that it votes on, lists, or has the feeds of
	Version  string         `json:"version,omitempty"`
	Viewers  string         `json:"viewers,omitempty"`   // a packager's base URL
	Kept     wire.KeptInput `json:"kept_input,omitzero"` // on an encoder's disk
}

func sitePlace(site config.Site, got answers, channels []Channel, control Control, at time.Time) Place {
	offAir := map[string]bool{} // no one site is to blame for these
	for _, ch := range channels {
		if ch.State == OffAir {
			offAir[ch.Name] = true
		}
	}
	var nodes []Node
	for _, s := range site.Stores {
		a, node := got.stores[s.Name], Node{Name: s.Name, Health: Health{State: OK}}
		node.Version = a.said.Version
		switch {
		case a.err != nil && !s.Until.IsZero() && at.After(s.Until) && !got.miss(s.Name):
			node.Reason = "retired"
		case a.err != nil:
			node.worsen(Down, "%v", a.err)
		case a.said.Disk.VotesFailure != "":
			node.worsen(Degraded, "cannot write its votes: %s", a.said.Disk.VotesFailure)
		case a.said.AwaitsWitness:
			node.worsen(Degraded, "older slots are undecided, and recordings wait for them; `lockstep recover` says what they need")
		case len(a.said.AwaitsHandover) > 0:
			node.worsen(Degraded, "is taking over channels, and waits for %s", strings.Join(a.said.AwaitsHandover, " and "))
		case a.said.LostState:
			node.worsen(Degraded, "lost its disk: %s", a.said.Reason)
		case slices.ContainsFunc(a.said.Channels, func(ch store.ChannelStatus) bool { return ch.Halted != "" }):
			node.worsen(Degraded, "%s", a.said.Reason)
		case !a.said.Voting:
			node.worsen(Starting, "%s", a.said.Reason)
		}
		node.checkDisk(a.said.Disk)
		node.checkGate(a.said.Writes, a.said.Outdated)
		for _, r := range a.said.Refusals {
			node.worsen(Degraded, "refused uploads in the last minute: %s", refusal(r))
		}
		node.checkWrapping(a.said.WrappingID, got)
		node.checkUpkeep(a.said.ConfigRefusal, a.said.CertificateExpires, at)
		node.checkCallers(a.said.Control, at)
		// A peer that is down for everyone is reported once, as itself.
		for _, peer := range a.said.Peers {
			if other := got.stores[peer.Name]; !peer.Live && other != nil && other.err == nil {
				node.worsen(Degraded, "does not hear %s", peer.Name)
			}
		}
		node.checkControl(a.said.Control, control)
		unfed := 0
		for _, ch := range a.said.Channels {
			if ch.Voting && !ch.Left {
				node.Channels++
			}
			if ch.Unfed && !offAir[ch.Name] {
				unfed++
			}
		}
		if unfed > 0 {
			node.worsen(Degraded, "gets no complete copies of %s", count(unfed, "channel"))
		}
		if n := awaited(s, channels); n > 0 {
			node.worsen(Starting, "has had no complete copy of %s since it started", count(n, "channel"))
		}
		node.checkLinks(a.said.LossyLinks)
		nodes = append(nodes, node)
	}
	noteDeadHosts(site, nodes)
	return newPlace(site.Name, nodes)
}

// noteDeadHosts points at the host where all of several stores on it are down.
func noteDeadHosts(site config.Site, nodes []Node) {
	for i, s := range site.Stores {
		if nodes[i].State != Down {
			continue
		}
		var all, down int
		for j, other := range site.Stores {
			if other.SharesHost(s) {
				all++
			}
			if other.SharesHost(s) && nodes[j].State == Down {
				down++
			}
		}
		if all > 1 && down == all {
			nodes[i].Reason = fmt.Sprintf("none of the %d stores on %s answers: %s", all, s.Host(), nodes[i].Reason)
		}
	}
}

func regionPlace(region config.Region, got answers, channels []Channel, control Control, at time.Time) Place {
	states := map[string]State{}
	for _, ch := range channels {
		states[ch.Name] = ch.State
	}
	var nodes []Node
	for _, p := range region.Packagers {
		a, node := got.packagers[p.Name], Node{Name: p.Name, Health: Health{State: OK}, Viewers: p.ViewerURL()}
		node.Version = a.said.Version
		if a.err != nil {
			node.worsen(Down, "%v", a.err)
		}
		node.checkWrapping(a.said.WrappingID, got)
		node.checkUpkeep(a.said.ConfigRefused, a.said.CertificateExpires, at)
		for _, why := range a.said.SecretsUnread {
			node.worsen(Degraded, "cannot read an output's secrets_file: %s", why)
		}
		for _, s := range a.said.Stores {
			if other := got.stores[s.Name]; !s.Live && other != nil && other.err == nil {
				node.worsen(Degraded, "does not hear %s", s.Name)
			}
		}
		node.checkArchive(region.Name, a.said.Archive)
		node.checkControl(a.said.Control, control)
		var paused, late int
		for _, ch := range a.said.Channels {
			switch state := states[ch.Name]; {
			case state == Paused:
				paused++
			case state == Late && slices.Contains(a.said.Stalled, ch.Name):
				late++
			case ch.Listed:
				node.Channels++
			}
		}
		if paused > 0 {
			node.worsen(Paused, "is well, but has nothing new of %s until two sites are healthy", count(paused, "channel"))
		}
		if late > 0 {
			node.worsen(Late, "lists nothing new of %s", count(late, "channel"))
		}
		nodes = append(nodes, node)
	}
	return newPlace(region.Name, nodes)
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
