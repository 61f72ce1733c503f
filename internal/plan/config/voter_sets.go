package config

import (
	"reflect"
	"slices"
	"time"

	"lockstep/internal/outcome"
)

// VoterSet is the names of a channel's voters at one time, by site.
type VoterSet [outcome.Sites]string

// VoterSets returns the distinct voter sets of some channels at a time, in the channels' order.
func (c *Cluster) VoterSets(channels []*Channel, at time.Time) []VoterSet {
	return voterSetsBy(c.Tenures, channels, at)
}

func voterSetsBy(voters func(outcome.Site, *Channel) Tenures, channels []*Channel, at time.Time) (voterSets []VoterSet) {
	seen := map[VoterSet]bool{}
	for _, ch := range channels {
		var b VoterSet
		for site := range outcome.Site(outcome.Sites) {
			b[site] = voters(site, ch).At(ch.SlotAt(at)).Store
		}
		if !seen[b] {
			seen[b], voterSets = true, append(voterSets, b)
		}
	}
	return voterSets
}

// Concerned returns the voter sets, at a time, of the channels whose plan differs between two files. A
// new channel counts only if the old file has its stores, since no others can be asked. It also
// concerns the stores that would have it already, whose word later shows their successors that it had not been added.
func Concerned(old, next *Cluster, at time.Time) []VoterSet {
	old, next = old.placedCopy(), next.placedCopy()
	sameRetention := old.Retention == next.Retention && sameArchiveRetentions(old, next)
	var changed, added []*Channel
	for _, was := range old.Channels {
		if is := next.Channel(was.Name); !sameRetention || is == nil || !reflect.DeepEqual(was, is) || !sameVoters(old, next, was, is) {
			changed = append(changed, was)
		}
	}
	for _, is := range next.Channels {
		if old.Channel(is.Name) == nil && !slices.ContainsFunc(next.Voters(is), func(name string) bool { return old.Store(name) == nil }) {
			added = append(added, is)
		}
	}
	serving := slices.DeleteFunc(voterSetsBy(next.Lineage, added, at), func(b VoterSet) bool { return slices.Contains(b[:], "") })
	return slices.Compact(slices.Concat(old.VoterSets(changed, at), next.VoterSets(added, at), serving))
}

func sameArchiveRetentions(old, next *Cluster) bool {
	return slices.EqualFunc(old.Regions, next.Regions, func(a, b Region) bool { return a.Archive.Retention == b.Archive.Retention })
}

// KeepsAlike reports whether archives would delete the same recordings by two files.
func KeepsAlike(old, next *Cluster) bool {
	next = next.placedCopy()
	return sameArchiveRetentions(old, next) && !slices.ContainsFunc(old.Channels, func(was *Channel) bool {
		is := next.Channel(was.Name)
		return is != nil && !sameRights(was, is)
	})
}

// KeepsChannelAlike is KeepsAlike for one channel, which is not so unless both files have it.
func KeepsChannelAlike(old, next *Cluster, name string) bool {
	was, is := old.Channel(name), next.Channel(name)
	return was != nil && is != nil && sameArchiveRetentions(old, next) && sameRights(was, is)
}

func sameRights(was, is *Channel) bool {
	return is.ArchiveRetention == was.ArchiveRetention && reflect.DeepEqual(is.Holds, was.Holds)
}

func sameVoters(old, next *Cluster, was, is *Channel) bool {
	for site := range outcome.Site(outcome.Sites) {
		if !slices.Equal(old.tenures(site, was), next.tenures(site, is)) {
			return false
		}
	}
	return true
}
