package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
)

// A channel that has left the cluster file may be put back. A store that is refilled asks only about the channels of
// its file, so its peers tell it where the others ended. Otherwise the last disk to be replaced would take that with it.

// tellRemoved tells each store that has ever forgotten, whenever it may have missed or ignored the last telling.
func (s *Store) tellRemoved() {
	for _, p := range s.peers.All() {
		now := health.Meeting{LiveSince: p.LiveSince, Incarnation: p.Stamp.Incarnation, Mine: s.cluster.Edition, Theirs: p.Edition}
		if !p.IsStore || now.Incarnation == 0 || now == p.ToldRemoved || !p.Live() {
			continue
		}
		p.ToldRemoved = now
		for _, ch := range s.channelList {
			if end := ch.ending.decided; ch.isRemoved() && end != 0 && ch.wasArchivedBelow() >= end {
				ch.Tell(p, &wire.End{Slot: end, Stage: wire.EndArchived})
			}
		}
	}
}

// wasArchivedBelow is archivedBelow, whether or not the archives can be reached now. The telling frees nothing, and
// cannot wait for a doubt to end: by then every store that knew the end may have lost its disk.
func (ch *channel) wasArchivedBelow() timeline.Slot {
	return max(ch.retention.ArchivedBelow(), ch.retention.Archives.ReportedBelow())
}

func (ch *channel) isRemoved() bool { return ch.Cfg == nil && !ch.misfit && ch.Halted == "" }

// hearRemoved notes where a channel ended of which this store knows nothing, and leaves its slots to the archives.
func (s *Store) hearRemoved(topic wire.Topic, end timeline.Slot) {
	if ch := s.channel(topic.ID); ch.isRemoved() && !ch.isBound() && (ch.Fingerprint == 0 || ch.Fingerprint == topic.Fingerprint) {
		ch.Fingerprint, ch.ending.decided = topic.Fingerprint, end
		ch.raiseLowWatermark(outcome.Bookmark{Below: end, PeriodStart: end})
	}
}
