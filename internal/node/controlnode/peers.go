package controlnode

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"lockstep/internal/base/socket"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

// witnessesPerRegion keeps the witnesses few, since each hears of every revision from every member.
const witnessesPerRegion = 2

// peers is the way to the other nodes, for a node or for an operator's command.
type peers struct {
	host   atomic.Pointer[config.Cluster] // the host's own file
	plan   atomic.Pointer[plan]
	creds  *pki.Credentials
	client *http.Client
	// dialled has the last address of each node, since a member takes part in the log for a while after it has left the plan.
	dialled sync.Map
}

func newPeers(host *config.Cluster, creds *pki.Credentials) *peers {
	n := &peers{creds: creds}
	n.host.Store(host)
	n.client = raftlog.NewClient(n.dial)
	return n
}

// known returns the nodes as the plan has them, or as the host's file does until there is a plan.
func (n *peers) known() *config.Cluster {
	p := n.plan.Load()
	if p == nil {
		return n.host.Load()
	}
	return p.cluster
}

func (n *peers) address(name string) string {
	address := cmp.Or(n.known().NodeNamed(name).Address, n.host.Load().NodeNamed(name).Address)
	if address != "" {
		n.dialled.Store(name, address)
	} else if last, known := n.dialled.Load(name); known {
		address, _ = last.(string)
	}
	return address
}

func (n *peers) dial(ctx context.Context, name string) (net.Conn, error) {
	address := n.address(name)
	if address == "" {
		return nil, fmt.Errorf("neither the plan nor this host's file has a node named %q", name)
	}
	return n.dialAt(ctx, name, address)
}

func (n *peers) dialAt(ctx context.Context, name, address string) (net.Conn, error) {
	tcp, err := socket.DialTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	c := tls.Client(tcp, n.creds.ClientTLS(name))
	if err = c.HandshakeContext(ctx); err != nil {
		_ = tcp.Close()
		return nil, err
	}
	return c, nil
}

// Reach implements api.Members. This host's own way to a store counts unless the store is to move.
func (m *member) Reach(ctx context.Context, store state.Member) error {
	address := cmp.Or(m.node.known().NodeNamed(store.Name).Address, m.node.host.Load().NodeNamed(store.Name).Address, store.Address)
	topology := m.state.Topology()
	nodes, err := topology.Parsed()
	if err != nil {
		return err
	}
	// The node's own copy of the plan trails the log, and may have an address that the last change replaced.
	replaced := !m.node.OwnAddresses && slices.Contains(topology.Former[store.Name], address)
	if planned := nodes.Nodes().Store(store.Name); replaced || planned != nil && planned.Address != store.Address {
		address = store.Address
	}
	c, err := m.node.dialAt(ctx, store.Name, address)
	if err == nil {
		_ = c.Close() // the handshake has shown who is there
	}
	return err
}

// MembersOf returns the store that is each site's member.
func MembersOf(c *config.Cluster) []string {
	var members []string
	for _, site := range c.Sites {
		members = append(members, site.Member().Name)
	}
	return members
}

// membersToAsk begins with the node's own site's member, or with any for a packager, so that they share the work. The
// members may all have changed while the node was away, so the file's come next, and then some other store.
func (n *Node) membersToAsk() []string {
	known := n.known()
	members := MembersOf(known)
	site, atSite := known.SiteNamed(n.self.Place)
	first := rand.IntN(len(members))
	if atSite && n.Role != "packager" {
		first = int(site)
	}
	members = slices.Concat(members[first:], members[:first])
	stores := known.Stores()
	for _, other := range append(MembersOf(n.host.Load()), stores[rand.IntN(len(stores))].Name) {
		if !slices.Contains(members, other) {
			members = append(members, other)
		}
	}
	return members
}

// witnesses returns the first packagers of each region.
func (n *Node) witnesses() []string {
	var names []string
	for _, region := range n.known().Regions {
		for _, p := range region.Packagers[:min(witnessesPerRegion, len(region.Packagers))] {
			names = append(names, p.Name)
		}
	}
	return names
}

// witnessed returns the members, while this node is a witness.
func (n *Node) witnessed() []string {
	if !slices.Contains(n.witnesses(), n.Name) {
		return nil
	}
	return MembersOf(n.known())
}
