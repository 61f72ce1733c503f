package synthetic

import (
	"math"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
)

// held is a stream's newest frames, which its tracks have not been given yet. Most frames come in
// order and end nothing. With many channels, a visit to every track for each of them is the largest
// cost of receiving, since all that memory is cold.
type held struct {
	tokens      []feed.Token
	next, until int64 // the frames in this range may be held, one after the other
}

func (h *held) hold(k int64, token feed.Token) bool {
	if k != h.next || k >= h.until {
		return false
	}
	h.tokens, h.next = append(h.tokens, token), k+1
	return true
}

// handOver gives the tracks the held frames, and lets no more be held.
func (ch *channel) handOver(s *stream, now time.Duration) {
	first := s.next - int64(len(s.tokens))
	for _, tap := range s.Taps {
		for i, token := range s.tokens {
			if j, exact := tap.TrackFrame(first + int64(i)); exact {
				ch.tracks[tap.Track].add(j, token, now)
			}
		}
	}
	s.held = held{tokens: s.tokens[:0]}
}

// holdFrom lets frames be held from k on, up to the first that could make a track send or close something.
func (ch *channel) holdFrom(s *stream, k int64) {
	s.next, s.until = k, math.MaxInt64
	for _, tap := range s.Taps {
		t := ch.tracks[tap.Track]
		j, _ := tap.TrackFrame(k)
		c := t.filling
		if c == nil || !c.holds(j) || c.closed || t.closesAt < c.lastTime || c.first+int64(c.have) != j {
			s.until = k
			return
		}
		s.until = min(s.until, tap.StreamFrame(c.first+int64(min(len(c.tokens), c.ready+c.stride))-1))
	}
}
