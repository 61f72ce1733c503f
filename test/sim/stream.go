package sim

import (
	"cmp"
	"time"

	"lockstep/internal/store"
)

// streamChunks is how many pieces a stream crosses in. Few keep a run cheap.
func (w *world) streamChunks() int { return cmp.Or(w.chunks, 4) }

// Stream implements store.Env. All but the last piece take their share of the link while the slot is
// being made, whether or not a Fetch ever follows.
func (s *storeNode) Stream(st store.Stream) {
	cancel := st.Cancel
	if st = (store.Stream{Ref: st.Ref, From: st.From}); cancel {
		delete(s.streams, st)
		return
	}
	peer, segment := s.processes[st.From].node.(*storeNode), st.Channel.Duration()
	chunks := time.Duration(s.streamChunks())
	piece := int(float64(st.Channel.Tracks[st.Track].Bitrate) / 8 * (segment / chunks).Seconds())
	s.tracef("%s streams %s %d/%d from %s", s.name, st.Channel.Name, st.Track, st.Slot, st.From)
	s.streams[st] = 0
	s.asked++
	s.later(3*segment, func() { delete(s.streams, st) })
	left := max(st.Channel.Segment.Times(st.Slot+1)-s.live(s.channel(st.Channel.ID())), 0)
	for i := range chunks - 1 {
		s.later(max(left-segment*(i+1)/chunks, 0), func() {
			if arrives, open := s.streams[st]; open && peer.running() && s.net.open(peer.place, s.place) {
				took := s.carry(peer.place, s.place, piece*s.bulk)
				s.streams[st] = max(arrives, s.now+took)
				s.later(took, func() { s.core.Arrived(st.From, int64(piece*s.bulk), s.instant()) })
			} else {
				delete(s.streams, st)
			}
		})
	}
}

// crossing returns how long a Fetch's bytes take, and ends its stream. A stream's last piece follows the others unasked.
func (s *storeNode) crossing(f store.Fetch, from *storeNode) time.Duration {
	st := store.Stream{Ref: f.Ref, From: f.From}
	arrives := s.streams[st]
	if delete(s.streams, st); arrives == 0 {
		return s.exchange(s.place, from.place, f.Value.Size)
	}
	s.mark("prefetch")
	took := s.exchange(s.place, from.place, f.Value.Size/uint32(s.streamChunks()))
	return max(arrives-s.now, took-s.net[s.place][from.place].delay-s.net[from.place][s.place].delay)
}
