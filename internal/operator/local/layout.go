package local

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"lockstep/internal/outcome"
)

// Layout gives the host of every node. A host that is listed twice gets two nodes.
type Layout struct {
	Source  string // empty if real encoders feed every channel
	Sites   [outcome.Sites]SiteLayout
	Regions []RegionLayout
	Groups  int // each place's nodes are dealt out to so many in turn; 0 is 1
	Cores   int // of each store's host, which gets as many stores as suit them
}

// SiteLayout is the hosts of one site.
type SiteLayout struct {
	Name             string
	Encoders, Stores []string
	Tiebreaker       bool
}

// SetTiebreaker takes the named site's encoders away, and makes it the tiebreaker. With no name it does nothing.
func (l *Layout) SetTiebreaker(name string) error {
	i := slices.IndexFunc(l.Sites[:], func(site SiteLayout) bool { return site.Name == name })
	if i >= 0 {
		l.Sites[i].Tiebreaker, l.Sites[i].Encoders = true, nil
	} else if name != "" {
		return fmt.Errorf("the tiebreaker must be one of the sites, %s, %s or %s, and not %q", l.Sites[0].Name, l.Sites[1].Name, l.Sites[2].Name, name)
	}
	return nil
}

// RegionLayout is the hosts of one region.
type RegionLayout struct {
	Name      string
	Packagers []string
}

// Size is how many nodes of each role a place has, and how many groups share them.
type Size struct{ Encoders, Stores, Packagers, Groups int }

// For fills in the counts that are 0 with ones that suit so many channels on one machine.
func (s Size) For(channels int) Size {
	oneFor := func(share, most int) int { return min(1+max(channels-1, 0)/share, most) }
	most := oneFor(1000, 8)
	groups := cmp.Or(s.Groups, min(most, cmp.Or(s.Stores, most), cmp.Or(s.Packagers, most)))
	evenly := func(nodes int) int { return max(nodes/max(groups, 1), 1) * groups }
	return Size{cmp.Or(s.Encoders, evenly(oneFor(200, 20))), cmp.Or(s.Stores, evenly(oneFor(250, 20))), cmp.Or(s.Packagers, groups), groups}
}

// MostGroups returns how many groups could each have a store at every site and so many packagers in every region.
func (l Layout) MostGroups(packagers int) int {
	most := len(l.Sites[0].Stores)
	for _, site := range l.Sites {
		most = min(most, len(site.Stores))
	}
	for _, region := range l.Regions {
		most = min(most, len(region.Packagers)/packagers)
	}
	return most
}

// groupOf returns the name of the group that a place's node i, counted from 0, is dealt to.
func (l Layout) groupOf(i int) string {
	if l.Groups <= 1 {
		return ""
	}
	return fmt.Sprint("g", i%l.Groups+1)
}

// Loopback returns the reference load's three sites and four regions, all on this machine.
func Loopback(size Size) Layout {
	hosts := func(n int) []string { return slices.Repeat([]string{loopback}, max(n, 1)) }
	layout := Layout{Source: loopback, Groups: size.Groups}
	for i, name := range SiteNames {
		layout.Sites[i] = SiteLayout{Name: name, Encoders: hosts(size.Encoders), Stores: hosts(size.Stores)}
	}
	for _, name := range RegionNames {
		layout.Regions = append(layout.Regions, RegionLayout{name, hosts(size.Packagers)})
	}
	return layout
}

// ParseLayout reads lists of the form "place=host,host". The order of stores is that of the sites.
// With a source, a site that has no list of encoders gets one beside each of its stores.
func ParseLayout(source string, stores, encoders, packagers []string) (Layout, error) {
	switch {
	case len(stores) != outcome.Sites:
		return Layout{}, fmt.Errorf("a cluster needs the stores of exactly %d sites, and has those of %d; if only two encode, give the third a store and name it with --tiebreaker", outcome.Sites, len(stores))
	case len(packagers) == 0:
		return Layout{}, errors.New("a cluster needs the packagers of at least one region")
	}
	layout := Layout{Source: source}
	for i, list := range stores {
		name, hosts, err := parseHosts(list)
		if err != nil {
			return Layout{}, err
		}
		layout.Sites[i] = SiteLayout{Name: name, Stores: hosts}
	}
	for _, list := range encoders {
		name, hosts, err := parseHosts(list)
		if err != nil {
			return Layout{}, err
		}
		i := slices.IndexFunc(layout.Sites[:], func(site SiteLayout) bool { return site.Name == name })
		if i < 0 {
			return Layout{}, fmt.Errorf("%s has encoders and no stores", name)
		}
		layout.Sites[i].Encoders = append(layout.Sites[i].Encoders, hosts...)
	}
	for i, site := range layout.Sites {
		if source != "" && site.Encoders == nil {
			layout.Sites[i].Encoders = site.Stores
		}
	}
	for _, list := range packagers {
		name, hosts, err := parseHosts(list)
		if err != nil {
			return Layout{}, err
		}
		layout.Regions = append(layout.Regions, RegionLayout{name, hosts})
	}
	return layout, nil
}

// parseHosts takes spaces as well as commas, which is what a shell makes of host{1..9}.
func parseHosts(list string) (place string, hosts []string, err error) {
	place, names, _ := strings.Cut(list, "=")
	hosts = strings.FieldsFunc(names, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
	if len(hosts) == 0 {
		return "", nil, fmt.Errorf("expected a place and its hosts, such as ashford=host1,host2, and found %q", list)
	}
	return place, hosts, nil
}
