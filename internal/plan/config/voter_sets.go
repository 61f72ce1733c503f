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
