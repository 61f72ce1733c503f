package balance

import (
	"fmt"
	"math"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"lockstep/internal/plan/config"
)

// Grow returns a cluster file in which each host has the stores that its cores suit, and the stores that this adds. cores has each
// store's part of its host's. The file keeps its comments, and the stores that it has keep their folders and their channels so far.
func Grow(text []byte, dir string, cores map[string]float64, from time.Time) (grown []byte, added []config.Store, err error) {
	c, err := config.Parse(text, dir)
	if err != nil {
		return nil, nil, err
	}
	c.Place()
	var file yaml.Node
	if err := yaml.Unmarshal(text, &file); err != nil {
		return nil, nil, err
	}
	g := growth{Cluster: c, taken: takenIn(&file)}
	for i, site := range c.Sites {
		entries := valueOf(valueOf(file.Content[0], "sites").Content[i], "stores")
		if len(entries.Content) != len(site.Stores) {
			return nil, nil, fmt.Errorf("the stores of %s are not written out as a list", site.Name)
		}
		g.site, g.entries, g.from = site, entries, from.UTC().Add(time.Duration(i)*config.StoreChangeSpacing)
		for j, s := range site.Stores {
			for range g.lacking(s, cores) {
				added = append(added, g.addBeside(j))
			}
		}
	}
	grown, err = encode(&file)
	return grown, added, err
}

// growth adds stores to one site of a file at a time.
type growth struct {
	*config.Cluster
	taken map[string]bool

	site    config.Site // with the stores that were added so far
	entries *yaml.Node  // its list of stores
	from    time.Time
}

// takenIn returns every word of a file, among which are its names, addresses and folders.
func takenIn(node *yaml.Node) map[string]bool {
	taken := map[string]bool{}
	var visit func(*yaml.Node)
	visit = func(node *yaml.Node) {
		taken[strings.ToLower(node.Value)] = true
		for _, child := range node.Content {
			visit(child)
		}
	}
	visit(node)
	return taken
}

// lacking returns how many stores the host of a store could use beyond those that it has. It is 0 unless all of those are settled.
func (g *growth) lacking(s config.Store, cores map[string]float64) int {
	if !s.Until.IsZero() || g.Group(s.Group).OnlyForControl() || s.Host() == config.TrialHost {
		return 0
	}
	var total float64
	stores := append(g.Neighbours(s), s)
	for _, other := range stores {
		if cores[other.Name] == 0 || other.Drain || other.From.After(time.Now()) {
			return 0
		}
		total += cores[other.Name]
	}
	isNew := func(other config.Store) bool { return other.SharesHost(s) && g.Store(other.Name) == nil }
	if slices.ContainsFunc(g.site.Stores, isNew) {
		return 0
	}
	return max(config.StoresFor(int(math.Round(total)))-len(stores), 0)
}

// addBeside adds a store on the host and in the group of the site's store i.
func (g *growth) addBeside(i int) config.Store {
	first, entry := g.site.Stores[i], g.entries.Content[i]
	s := config.Store{Site: first.Site, Group: first.Group, From: g.from}
	s.Name = g.unused(len(g.site.Stores)+1, func(n int) string { return fmt.Sprintf("%s-store-%d", g.site.Name, n) })
	port := g.unusedPort(first)
	s.Address = net.JoinHostPort(first.Host(), port)

	next := &yaml.Node{Kind: yaml.MappingNode, Style: entry.Style}
	setText(next, "name", s.Name)
	setText(next, "address", s.Address)
	if host, _, _ := net.SplitHostPort(first.Listen); first.Listen != first.Address {
		setText(next, "listen", net.JoinHostPort(host, port))
	}
	if s.Group != "" {
		setText(next, "group", s.Group)
	}
	setText(next, "data", filepath.Join(filepath.Dir(filepath.Clean(textOf(entry, "data", first.Data))), s.Name))
	if limit := textOf(entry, "max_disk", ""); limit != "" {
		setText(next, "max_disk", limit)
	}
	setText(next, "from", s.From.Format(time.RFC3339))
	g.entries.Content, g.site.Stores = append(g.entries.Content, next), append(slices.Clip(g.site.Stores), s)
	return s
}

// unused takes the first word that the file lacks, counting from n.
func (g *growth) unused(n int, word func(n int) string) string {
	for g.taken[strings.ToLower(word(n))] {
		n++
	}
	g.taken[strings.ToLower(word(n))] = true
	return word(n)
}

// unusedPort takes the first port after a store's that the file gives to nothing on its host.
func (g *growth) unusedPort(s config.Store) string {
	_, own, _ := net.SplitHostPort(s.Address)
	n, _ := strconv.Atoi(own) // Parse has checked it
	viewers := func(port string) bool {
		return slices.ContainsFunc(g.Packagers(), func(p config.Packager) bool { return p.ViewerAddress() == net.JoinHostPort(s.Host(), port) })
	}
	for {
		_, port, _ := net.SplitHostPort(g.unused(n, func(n int) string { return net.JoinHostPort(s.Host(), strconv.Itoa(n)) }))
		if !viewers(port) {
			return port
		}
	}
}

func setText(mapping *yaml.Node, key, text string) {
	*valueOf(mapping, key) = yaml.Node{Kind: yaml.ScalarNode, Value: text}
}

// textOf returns a key's value as the file spells it.
func textOf(mapping *yaml.Node, key, otherwise string) string {
	var keys map[string]yaml.Node
	if mapping.Decode(&keys) != nil || keys[key].Kind != yaml.ScalarNode {
		return otherwise
	}
	return keys[key].Value
}
