package config

import (
	"fmt"
	"net"

	"lockstep/internal/outcome"
)

// Node is what every process of a cluster has in common.
type Node struct {
	Name    string
	Role    string // "source", "encoder", "store" or "packager", which is also the command that runs it
	Place   string // site or region; empty for the source
	Address string
	Data    string // empty for a node that keeps nothing
}

// Host returns the host part of the node's address.
func (n Node) Host() string {
	host, _, _ := net.SplitHostPort(n.Address) // Parse has checked it
	return host
}

// Nodes returns every node in an order that suits starting them: stores, packagers, encoders, source.
func (c *Cluster) Nodes() (all []Node) {
	c.eachNode(func(n Node) { all = append(all, n) })
	return all
}

// NodeNamed returns the zero Node if there is none of that name.
func (c *Cluster) NodeNamed(name string) (found Node) {
	c.eachNode(func(n Node) {
		if n.Name == name {
			found = n
		}
	})
	return found
}

func (c *Cluster) eachNode(visit func(Node)) {
	for _, site := range c.Sites {
		for _, s := range site.Stores {
			visit(Node{s.Name, "store", site.Name, s.Address, s.Data})
		}
	}
	for _, region := range c.Regions {
		for _, p := range region.Packagers {
			visit(Node{p.Name, "packager", region.Name, p.Address, p.Data})
		}
	}
	for _, site := range c.Sites {
		for _, e := range site.Encoders {
			visit(Node{e.Name, "encoder", site.Name, e.Address, ""})
		}
	}
	if c.Source != nil {
		visit(Node{c.Source.Name, "source", "", c.Source.Address, ""})
	}
}

// Node returns the node with that role and name, or an error that lists those there are.
func (c *Cluster) Node(role, name string) (Node, error) {
	var others []string
	for _, n := range c.Nodes() {
		if n.Role != role {
			continue
		}
		if n.Name == name {
			return n, nil
		}
		others = append(others, n.Name)
	}
	return Node{}, fmt.Errorf("the cluster file has no %s named %q; it has %v", role, name, others)
}

// IngestName returns the name of the credential for a site's external encoders.
func IngestName(site string) string { return site + "-ingest" }

// ViewerAddress returns where viewers reach the packager: Viewers, with the packager's own host in
// place of a wildcard.
func (p Packager) ViewerAddress() string {
	host, port, _ := net.SplitHostPort(p.Viewers) // Parse has checked it
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = Node{Address: p.Address}.Host()
	}
	return net.JoinHostPort(host, port)
}

// ViewerURL returns the base URL of the packager's viewer paths.
func (p Packager) ViewerURL() string {
	if p.ViewerCert != "" {
		return "https://" + p.ViewerAddress()
	}
	return "http://" + p.ViewerAddress()
}

// SiteNamed returns the site with that name.
func (c *Cluster) SiteNamed(name string) (outcome.Site, bool) {
	for i, site := range c.Sites {
		if site.Name == name {
			return outcome.Site(i), true
		}
	}
	return 0, false
}
