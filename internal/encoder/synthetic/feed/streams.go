package feed

import (
	"cmp"
	"math/big"
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Stream is a sequence of frames that the source sends once, however many tracks are made from it.
// A usual ladder has two: video at its highest rate, and audio.
type Stream struct {
	Kind config.Kind
	Grid timeline.Grid
	Taps []Tap
}

// Tap says that a track's frame j is its stream's frame j×Step + Skip. A half-rate rendition has a
// Step of 2.
type Tap struct {
	Track      int
	Step, Skip int64 // 0 ≤ Skip < Step
}

// StreamFrame returns the stream's number for the track's frame j.
func (t Tap) StreamFrame(j int64) int64 { return j*t.Step + t.Skip }

// TrackFrame returns the track's first frame at or after the stream's frame k, which must not be
// negative, and whether it is that very frame.
func (t Tap) TrackFrame(k int64) (j int64, exact bool) {
	if t.Step == 1 {
		return k, true
	}
	j = (k - t.Skip + t.Step - 1) / t.Step
	return j, t.StreamFrame(j) == k
}

// Streams returns the fewest streams that hold every frame of a channel's tracks: video before
// audio, and faster before slower. Tracks that are added later come last, so no stream changes its number.
func Streams(ch *config.Channel) []Stream {
	order := make([]int, len(ch.Tracks))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order[:ch.OpeningTracks()], func(a, b int) int {
		x, y := ch.Tracks[a], ch.Tracks[b]
		return cmp.Or(cmp.Compare(y.Kind, x.Kind), cmp.Compare(y.Grid.Rate.Num*x.Grid.Rate.Den, x.Grid.Rate.Num*y.Grid.Rate.Den))
	})
	var streams []Stream
	for _, i := range order {
		streams = addTrack(streams, i, ch.Tracks[i])
	}
	return streams
}

func addTrack(streams []Stream, index int, t config.Track) []Stream {
	rat := func(r timeline.Ratio) *big.Rat { return big.NewRat(r.Num, r.Den) }
	for i, s := range streams {
		if s.Kind != t.Kind {
			continue
		}
		step := new(big.Rat).Quo(rat(s.Grid.Rate), rat(t.Grid.Rate))
		skip := new(big.Rat).Sub(rat(t.Grid.Phase), rat(s.Grid.Phase))
		if skip.Mul(skip, rat(s.Grid.Rate)); step.IsInt() && skip.IsInt() {
			streams[i].Taps = append(s.Taps, Tap{Track: index, Step: step.Num().Int64(), Skip: skip.Num().Int64()})
			return streams
		}
	}
	return append(streams, Stream{Kind: t.Kind, Grid: t.Grid, Taps: []Tap{{Track: index, Step: 1}}})
}
