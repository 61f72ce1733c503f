package store

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// A channel that has left the cluster file may be put back. A store that is refilled asks only about the channels of
// its file, so its peers tell it where the others ended. Otherwise the last disk to be replaced would take that with it.

// meeting is the state in which a peer was last told of the removed channels.
type meeting struct {
	liveSince    time.Duration
	incarnation  uint32
	mine, theirs uint64 // editions
}

// tellRemoved tells each store that has ever forgotten, whenever it may have missed or ignored the last telling.
func (s *Store) tellRemoved() {
	for _, p := range s.peerList {
		now := meeting{p.liveSince, p.stamp.Incarnation, s.cluster.Edition, p.edition}
		if !p.isStore || now.incarnation == 0 || now == p.toldRemoved || !s.live(p) {
			continue
		}
		p.toldRemoved = now
		for _, ch := range s.channelList {
			if end := ch.ending.decided; ch.isRemoved() && end != 0 && ch.wasArchivedBelow() >= end {
				ch.tell(p, &wire.End{Slot: end, Stage: wire.EndArchived})
			}
		}
	}
}

// wasArchivedBelow is archivedBelow, whether or not the archives can be reached now. The telling frees nothing, and
// cannot wait for a doubt to end: by then every store that knew the end may have lost its disk.
func (ch *channel) wasArchivedBelow() timeline.Slot {
	return max(ch.archivedBelow(), ch.enough(ch.reached(asReported)))
}

func (ch *channel) isRemoved() bool { return ch.cfg == nil && !ch.misfit && ch.halted == "" }

// hearRemoved notes where a channel ended of which this store knows nothing, and leaves its slots to the archives.
func (s *Store) hearRemoved(topic wire.Topic, end timeline.Slot) {
	if ch := s.channel(topic.ID); ch.isRemoved() && !ch.isBound() && (ch.fingerprint == 0 || ch.fingerprint == topic.Fingerprint) {
		ch.fingerprint, ch.ending.decided = topic.Fingerprint, end
		ch.raiseLowWatermark(outcome.Bookmark{Below: end, PeriodStart: end})
	}
}
