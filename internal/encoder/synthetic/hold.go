package synthetic

import (
	"math"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/media/timeline"
)

// held is a stream's newest frames, which neither its tracks nor its channel's clock have been given yet. Most frames come in
// order and end nothing. With many channels, a visit to all that cold memory for each of them would be most of the encoder's cost.
type held struct {
	tokens      []feed.Token
	next, until int64   // the frames in this range may be held, one after the other
	stamp, step float64 // the timestamp of next, and the ticks from one frame to another
	unobserved  bool    // by the clock
}

// hold takes a frame if it is the next, on its grid and in good time.
func (s *stream) hold(f feed.Frame, arrived time.Duration) bool {
	if s.next >= s.until || math.Abs(float64(f.Timestamp)-s.stamp) > 1 || (arrived-s.heardAt).Abs() > minPatience {
		return false
	}
	s.tokens, s.next, s.stamp = append(s.tokens, f.Token), s.next+1, s.stamp+s.step
	s.heardAt, s.unobserved = arrived, true
	return true
}

// observeHeld gives the clock each stream's newest frame, which says all that the others would.
func (ch *channel) observeHeld() {
	for i := range ch.streams {
		s, heard := &ch.streams[i], ch.encoder.heard
		if !s.unobserved {
			continue
		}
		s.newest, s.unobserved = s.Grid.FrameTime(s.next-1), false
		at := timeline.Instant{Mono: s.heardAt, Wall: heard.Wall.Add(s.heardAt - heard.Mono)}
		if ch.clock.Observe(at, s.newest) != timeline.Credible {
			s.until = s.next
		}
	}
}

// isSteady reports whether a tick would find nothing to do: since the last, frames have gone on coming, and all were held.
func (ch *channel) isSteady(now time.Duration) bool {
	for i := range ch.streams {
		if s := &ch.streams[i]; s.next >= s.until || now-s.heardAt > minPatience {
			return false
		}
	}
	return !ch.stirred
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
	s.stamp = float64(timeline.PTSOf(s.Grid.FrameTime(k) - ch.offset))
	s.step = timeline.PTSRate * float64(s.Grid.Rate.Den) / float64(s.Grid.Rate.Num)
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
