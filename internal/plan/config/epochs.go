package config

import (
	"slices"
	"time"
)

// Channels that share an epoch end their segments at one instant, and queue for the stores and links. So a cluster that has
// SpreadEpochs gives each new channel one of a few epochs, evenly spaced over the first segment of 1970.

// Epochs is how many there are. Each costs the nodes a burst of wakings, syncs and messages; see journal/spread-epochs.md.
// A lost epoch is found again by trying them all, so a later number must be a multiple of this one.
const Epochs = 8

// leavesEpoch reports whether a channel's entry leaves its epoch to the cluster. An outside encoder counts from 1970 unless it is
// told otherwise, and so does an offset that was measured on a live feed.
func leavesEpoch(c *Cluster, ch *Channel, field func(string) value) bool {
	if !c.SpreadEpochs || field("epoch").present() || field("external").flag() {
		return false
	}
	playsFile := ch.Feed != nil && ch.Feed.Relay != "" && !IsURL(ch.Feed.Relay)
	return ch.Feed == nil || ch.Feed.FindOffset || playsFile
}

// marshalEpoch leaves out only an epoch that would be read back as it is.
func marshalEpoch(c *Cluster, ch *Channel) time.Time {
	if c.SpreadEpochs && ch.IsCutByCluster() && !ch.LeavesEpoch {
		return ch.Epoch.UTC()
	}
	return unless(ch.Epoch.UTC(), defaultEpoch)
}

// NthEpoch returns one of the epochs that the channel may be given, counted from 0. They are whole milliseconds, as manifests' dates are.
func (ch *Channel) NthEpoch(n int) time.Time {
	return defaultEpoch.Add((ch.SegmentDuration() * time.Duration(n) / Epochs).Truncate(time.Millisecond))
}

// NearestEpoch returns the number of the epoch whose segments end most nearly with the channel's.
func (ch *Channel) NearestEpoch() int {
	segment := ch.SegmentDuration()
	return int((ch.phase()*Epochs+segment/2)/segment) % Epochs
}

// FindEpoch takes a channel that was read with no epoch, and returns the one under which it has any of some fingerprints.
func (ch *Channel) FindEpoch(fingerprints ...uint64) (time.Time, bool) {
	for n := range Epochs {
		dealt := *ch
		dealt.Epoch = ch.NthEpoch(n)
		matches := slices.Contains(fingerprints, dealt.Fingerprint())
		dealt.First -= ch.Slots(1) // under a later epoch, its `start` may fall in the segment before
		if matches || n > 0 && slices.Contains(fingerprints, dealt.Fingerprint()) {
			return dealt.Epoch, true
		}
	}
	return time.Time{}, false
}
