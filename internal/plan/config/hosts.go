package config

import (
	"cmp"
	"fmt"
	"slices"
)

// A large host runs several stores, since each has one core's worth of lock. They are ordinary stores to the protocol, but they share
// the host's cores, memory and disk, and fail together. See journal/stores-on-a-host.md.

// TrialHost is the address of a cluster that runs on one machine. Each of its nodes stands for a host of its own.
const TrialHost = "127.0.0.1"

// CoresPerStore is how many of its host's cores one store can put to use.
const CoresPerStore = 2

// StoresFor returns how many stores suit a host with so many cores.
func StoresFor(cores int) int { return max(cores/CoresPerStore, 1) }

// Host returns the host part of the store's address.
func (s Store) Host() string { return Node{Address: s.Address}.Host() }

// SharesHost reports whether two stores are of one site and run on one machine.
func (s Store) SharesHost(other Store) bool {
	return s.Site == other.Site && s.Host() == other.Host() && s.Host() != TrialHost
}

// Neighbours returns the other stores with which one divides its host. Those that are to leave, or carry no channels, need no part.
func (c *Cluster) Neighbours(s Store) (others []Store) {
	for _, other := range c.Sites[s.Site].Stores {
		if other.Name != s.Name && other.Until.IsZero() && other.SharesHost(s) && !c.nodesOf(other.Group).OnlyForControl() {
			others = append(others, other)
		}
	}
	return others
}

// dealtAs returns the name under which a store is dealt its group's channels. Stores of one pair thus get the same channels at
// every site, and each sends its batches of votes to one store there and not to all.
func (s Store) dealtAs() string { return cmp.Or(s.Pair, s.Name) }

// dealtTo returns the name of the one of some stores that gets a channel, or "" if there is none.
func dealtTo(channel string, stores []Store) string {
	var names []string
	for _, s := range stores {
		names = append(names, s.dealtAs())
	}
	if i := slices.Index(names, Rendezvous(channel, names)); i >= 0 {
		return stores[i].Name
	}
	return ""
}

// PairName returns the name that commands give the pair of a group's nth store at a site, counted from 1.
func PairName(n int) string { return fmt.Sprint("p", n) }

// HasPairs reports whether any store has a pair.
func (c *Cluster) HasPairs() bool {
	return slices.ContainsFunc(c.Stores(), func(s Store) bool { return s.Pair != "" })
}

// checkPair refuses a store that would get no channels, because an earlier one is dealt them all for good.
func checkPair(s Store, earlier []Store, where value) {
	for _, other := range earlier {
		if other.Group == s.Group && other.dealtAs() == s.dealtAs() && other.Until.IsZero() && s.Until.IsZero() {
			where.failf("%s and %s are of one site and group, so they cannot have one pair unless one has an `until`", other.Name, s.Name)
		}
	}
}
