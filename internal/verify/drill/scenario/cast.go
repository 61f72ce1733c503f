package scenario

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"lockstep/internal/plan/config"
)

// cast finds what the words of a fault stand for in a cluster.
type cast struct {
	cluster *config.Cluster
	random  *rand.Rand      // nil where nothing may be left to chance
	ended   map[string]bool // the channels that steps have ended so far
}

func (c cast) sites() (names []string) {
	for _, site := range c.cluster.Sites {
		names = append(names, site.Name)
	}
	return names
}

func (c cast) regions() (names []string) {
	for _, region := range c.cluster.Regions {
		names = append(names, region.Name)
	}
	return names
}

// places returns sites and regions. Each "any-" word draws one that no earlier word gave, nor taken has.
func (c cast) places(words Names, taken []string) (places []string, err error) {
	sites, regions := c.sites(), c.regions()
	groups := map[string][]string{"sites": sites, "regions": regions, "everything": slices.Concat(sites, regions)}
	for _, word := range words {
		kind, chance := strings.CutPrefix(word, "any-")
		switch {
		case slices.Contains(groups["everything"], word):
			places = append(places, word)
		case groups[word] != nil:
			places = append(places, groups[word]...)
		case chance && groups[kind+"s"] != nil && c.random != nil:
			left := slices.DeleteFunc(slices.Clone(groups[kind+"s"]), func(p string) bool { return slices.Contains(places, p) || slices.Contains(taken, p) })
			if len(left) == 0 {
				return nil, fmt.Errorf("no %s is left for %s", kind, word)
			}
			places = append(places, left[c.random.IntN(len(left))])
		default:
			return nil, fmt.Errorf("%q is not one of %v, nor sites, regions, everything or, in a fault, any-site or any-region", word, groups["everything"])
		}
	}
	slices.Sort(places)
	return slices.Compact(places), nil
}

// paths returns those from each place of from, or from everywhere else, to each of to.
func (c cast) paths(to, from Names) (paths []Path, err error) {
	ends, err := c.places(to, nil)
	if err != nil {
		return nil, err
	}
	starts := slices.DeleteFunc(slices.Concat(c.sites(), c.regions()), func(p string) bool { return slices.Contains(ends, p) })
	if from != nil {
		if starts, err = c.places(from, ends); err != nil {
			return nil, err
		}
	}
	for _, end := range ends {
		for _, start := range starts {
			if start != end {
				paths = append(paths, Path{start, end})
			}
		}
	}
	if len(paths) == 0 {
		return nil, errors.New("it names no link between two places")
	}
	return paths, nil
}

// nodes returns those that the words name and that have one of the roles, or any if roles is nil.
func (c cast) nodes(words Names, roles []string) (nodes []config.Node, err error) {
	all := c.cluster.Nodes()
	able := slices.DeleteFunc(slices.Clone(all), func(n config.Node) bool { return roles != nil && !slices.Contains(roles, n.Role) })
	var placeWords Names
	for _, word := range words {
		named := func(n config.Node) bool { return n.Name == word || n.Role == "source" && word == "everything" }
		if word == "any-node" && len(able) > 0 {
			word = able[c.random.IntN(len(able))].Name
		}
		if i := slices.IndexFunc(able, named); i >= 0 {
			nodes = append(nodes, able[i])
		}
		if !slices.ContainsFunc(all, func(n config.Node) bool { return n.Name == word }) {
			placeWords = append(placeWords, word)
		}
	}
	places, err := c.places(placeWords, nil)
	if err != nil {
		return nil, fmt.Errorf("%w, any-node, or a node such as %s", err, all[0].Name)
	}
	nodes = slices.DeleteFunc(able, func(n config.Node) bool { return !slices.Contains(nodes, n) && !slices.Contains(places, n.Place) })
	if len(nodes) == 0 {
		return nil, fmt.Errorf("%v has no node with a role in %v", words, roles)
	}
	return nodes, nil
}

// channels returns those that the words name: each is a channel, or a share such as "10%" to be drawn.
func (c cast) channels(words Names) (names []string, err error) {
	for _, word := range words {
		number, isShare := strings.CutSuffix(word, "%")
		percent, err := strconv.ParseFloat(number, 64)
		switch all := c.cluster.Channels; {
		case c.cluster.Channel(word) != nil:
			names = append(names, word)
		case isShare && err == nil && percent > 0 && percent <= 100:
			for _, i := range c.random.Perm(len(all))[:int(math.Ceil(percent/100*float64(len(all))))] {
				names = append(names, all[i].Name)
			}
		default:
			return nil, fmt.Errorf("channels: %q is neither a channel nor a share such as 10%%", word)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}
