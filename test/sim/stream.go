package sim

import (
	"time"

	"lockstep/internal/store"
)

// streamChunks is how many pieces a stream crosses in.
const streamChunks = 4

// Stream implements store.Env. All but the last piece take their share of the link while the slot is
// being made, whether or not a Fetch ever follows.
func (s *storeNode) Stream(st store.Stream) {
	cancel := st.Cancel
	if st = (store.Stream{Ref: st.Ref, From: st.From}); cancel {
		delete(s.streams, st)
		return
	}
	peer, segment := s.processes[st.From].node.(*storeNode), st.Channel.Duration()
	piece := int(float64(st.Channel.Tracks[st.Track].Bitrate) / 8 * segment.Seconds() / streamChunks)
	s.tracef("%s streams %s %d/%d from %s", s.name, st.Channel.Name, st.Track, st.Slot, st.From)
	s.streams[st] = 0
	s.later(3*segment, func() { delete(s.streams, st) })
	left := max(st.Channel.Segment.Times(st.Slot+1)-s.live(s.channel(st.Channel.ID())), 0)
	for i := range time.Duration(streamChunks - 1) {
		s.later(max(left-segment*(i+1)/streamChunks, 0), func() {
			if arrives, open := s.streams[st]; open && peer.running() && s.net.open(peer.place, s.place) {
				s.streams[st] = max(arrives, s.now+s.carry(peer.place, s.place, piece*s.bulk))
			} else {
				delete(s.streams, st)
			}
		})
	}
}

// unstreamed returns how many of a Fetch's bytes have still to cross, and ends its stream.
func (s *storeNode) unstreamed(f store.Fetch) uint32 {
	st := store.Stream{Ref: f.Ref, From: f.From}
	arrives := s.streams[st]
	if delete(s.streams, st); arrives == 0 {
		return f.Value.Size
	}
	s.mark("prefetch")
	return f.Value.Size / streamChunks
}
