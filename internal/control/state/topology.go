package state

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/protocol/voterset"
)

// Topology is the record of the cluster's settings, sites, regions and nodes.
type Topology struct {
	Document document.Document `json:"document"`
	// Former has, by node, the addresses that the plan has replaced. See document.SetHostSettings.
	Former map[string][]string `json:"former,omitempty"`
	// Departed names the stores that have been taken out of the plan.
	Departed []string `json:"departed,omitempty"`
	// Unstarted has the stores that were added and have not run since, with the memory that each one's empty folder may claim. A store
	// obeys no plan that lists it here, so it cannot have voted. See IsUnstarted. It needs outcome.Recorded.
	Unstarted map[string]voterset.Memory `json:"unstarted,omitempty"`
	// RemovedOutputs has, by name, the config.Output.View of each output that the plan once had.
	RemovedOutputs map[string]string `json:"removed_outputs,omitempty"`
	// LastEdition is the number of the cluster file that the log took over, or 0. Stores rank plans by such numbers, and
	// have earlier ones on disk, so a share counts on from it.
	LastEdition uint64 `json:"last_edition,omitempty"`
	// Version is the one that the gate has been opened to, or 0 in a record of 1de96a6f. It never falls.
	Version outcome.Version `json:"version,omitempty"`
	// Recoveries counts the generations of the log before this one. Apply sets it.
	Recoveries uint64 `json:"recoveries,omitempty"`
	Revision   uint64 `json:"revision,omitempty"`

	parsing sync.Once
	parsed  *config.Topology
	err     error

	listing     sync.Once
	follows     map[string][]string // the tags of each node's share
	members     []Member
	storeGroups []string
}

// Member is a store that is to hold a copy of the log.
type Member struct {
	Name, Site, Address string
}

// Parsed returns the topology as package config reads it.
func (t *Topology) Parsed() (*config.Topology, error) {
	t.parsing.Do(func() { t.parsed, t.err = document.ParseTopology(t.NamingLive()) })
	return t.parsed, t.err
}

// IsUnstarted returns a store's entry in Unstarted. One from before a recovery does not count, since the log may have lost the start.
func (t *Topology) IsUnstarted(store string) (memory voterset.Memory, is bool) {
	if t == nil {
		return 0, false
	}
	memory, is = t.Unstarted[store]
	return memory, is && uint64(memory)/config.EditionsPerGeneration == t.Recoveries
}

// Gate returns the version gate.
func (t *Topology) Gate() config.Gate { return config.GateAt(t.Version) }

// Members returns each site's member, in the sites' order, or nothing until the plan is seeded.
func (s *State) Members() []Member {
	return s.Topology().Members()
}

// Members returns each site's member, in the sites' order. A nil Topology has none.
func (t *Topology) Members() []Member {
	if t == nil {
		return nil
	}
	t.listing.Do(t.list)
	return t.members
}

func (s *contents) putTopology(next *Topology) {
	since := map[string]uint64{}
	next.listing.Do(next.list)
	for node, tags := range next.follows {
		if s.topology != nil && slices.Equal(tags, s.topology.TagsOf(node)) {
			since[node] = s.tagsSince(node)
		}
	}
	next.Revision = s.revision
	s.topology, s.sameTagsSince = next, since
}

// tagsSince returns a revision from which a node has followed the tags that it does now.
func (s *contents) tagsSince(node string) uint64 {
	return cmp.Or(s.sameTagsSince[node], s.topology.Revision)
}

// TagsOf returns the tags that make up a node's share. They must not be changed.
func (t *Topology) TagsOf(node string) []string {
	t.listing.Do(t.list)
	return t.follows[node]
}

// list works from the document alone, so that a member serves its nodes even if its version would refuse the topology.
func (t *Topology) list() {
	type node struct {
		name, role, site, group, address string
		member                           bool
	}
	var nodes []node
	var groups []string
	hasEncoders := map[[2]string]bool{}
	for _, p := range document.Parts(t.Document) {
		if p.Kind != document.Node {
			continue
		}
		text := func(key string) string { return document.Text(p.Keys[key]) }
		n := node{p.Name, text("role"), text("site"), cmp.Or(text("group"), config.DefaultGroup), text("address"), strings.EqualFold(text("member"), "true")}
		nodes = append(nodes, n)
		if n.role == "encoder" {
			hasEncoders[[2]string{n.site, n.group}] = true
		}
		if !slices.Contains(groups, n.group) {
			groups = append(groups, n.group)
		}
	}
	t.follows = map[string][]string{}
	for _, n := range nodes {
		switch n.role {
		case "source":
			t.follows[n.name] = []string{SourceTag}
		case "encoder":
			// A group that has no encoder at a site is cut by any of that site's; see config.Cluster.EncoderOf.
			for _, group := range groups {
				if group == n.group || !hasEncoders[[2]string{n.site, group}] {
					t.follows[n.name] = append(t.follows[n.name], EncodersTag(group), inactiveTag(group))
				}
			}
		default:
			t.follows[n.name] = []string{GroupTag(n.group), inactiveTag(n.group), everyone}
		}
		if n.role == "store" && !slices.Contains(t.storeGroups, n.group) {
			t.storeGroups = append(t.storeGroups, n.group)
		}
		// This is config.Site.Member.
		switch i := slices.IndexFunc(t.members, func(m Member) bool { return m.Site == n.site }); {
		case n.role == "store" && i < 0:
			t.members = append(t.members, Member{n.name, n.site, n.address})
		case n.role == "store" && n.member:
			t.members[i] = Member{n.name, n.site, n.address}
		}
	}
}

// EditionAt returns the config.Cluster.Edition of a revision.
func (t *Topology) EditionAt(revision uint64) uint64 {
	return t.Recoveries*config.EditionsPerGeneration + t.LastEdition + revision
}

// countRecoveries puts the log's generation where every share has it.
func (s *contents) countRecoveries(generation uint64) {
	if s.topology != nil && s.topology.Recoveries+1 < generation {
		t := s.topology
		s.putTopology(&Topology{Document: t.Document, Former: t.Former, Departed: t.Departed, Unstarted: t.Unstarted, RemovedOutputs: t.RemovedOutputs, LastEdition: t.LastEdition, Version: t.Version, Recoveries: generation - 1})
	}
}
