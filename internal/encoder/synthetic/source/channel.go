package source

import (
	"math"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

const (
	million = 1_000_000
	never   = time.Duration(math.MaxInt64)
)

// channel is one programme's clock and streams.
type channel struct {
	cfg     *config.Channel
	id      uint64
	seed    uint64
	offset  time.Duration
	clock   clock
	streams []*stream
	outlets [outcome.Sites]*outlet // nil for a site with no encoder, or whose encoder another shard feeds
}

func (ch *channel) isFed() bool { return ch.outlets != [outcome.Sites]*outlet{} }

// clock reads a time since the channel's epoch. It read reading at host time at.
type clock struct {
	at, reading time.Duration
	ppm         int64
	changed     bool // by a fault
}

func (c clock) read(host time.Duration) time.Duration {
	return c.reading + host - c.at + scale(host-c.at, c.ppm, million)
}

// when is the inverse of read.
func (c clock) when(reading time.Duration) time.Duration {
	return c.at + reading - c.reading - scale(reading-c.reading, c.ppm, million+c.ppm)
}

// scale returns d×num/den, for small num and den, without overflow.
func scale(d time.Duration, num, den int64) time.Duration {
	if num == 0 {
		return 0
	}
	return time.Duration(int64(d)/den*num + int64(d)%den*num/den)
}

type stream struct {
	feed.Stream
	channel          *channel
	index            uint8
	seed             uint64
	first, next, end int64 // frames
	latest           [outcome.Sites]*entry
}

func newChannel(cfg *config.Channel, started time.Time) *channel {
	return &channel{id: cfg.ID(), offset: feed.Offset(cfg), clock: clock{reading: started.Sub(cfg.Epoch)}}
}

// leadIn returns how many slots before its start a channel's feed begins. A site goes by its host's clock until it has had frames,
// so a late input must be there in time, as a real feed is.
func leadIn(cfg *config.Channel, inputs [outcome.Sites]config.Input) (slots int64) {
	for _, in := range inputs {
		if in.Delay > cfg.SegmentDuration() {
			slots = max(slots, cfg.Segment.Into(in.Delay)+cfg.Slots(3))
		}
	}
	return min(slots, cfg.First)
}

func (ch *channel) configure(cfg *config.Channel, source *config.Source, now time.Duration) {
	streams, seed := feed.Streams(cfg), source.Seed
	for i, s := range streams {
		if i == len(ch.streams) {
			st := &stream{Stream: s, channel: ch, index: uint8(i), first: s.Grid.FirstFrame(cfg.First - leadIn(cfg, source.Inputs))}
			st.next = st.firstDue(now)
			ch.streams = append(ch.streams, st)
		}
		ch.streams[i].Stream = s // a track may have been added to it
	}
	ch.streams = ch.streams[:len(streams)]
	ch.cfg, ch.seed = cfg, feed.Mix(^seed, ch.id)
	for i, st := range ch.streams {
		st.seed, st.end = feed.StreamSeed(seed, cfg, i), math.MaxInt64
		if cfg.End != config.Forever {
			st.end = st.Grid.FirstFrame(cfg.End)
		}
	}
}

// due returns the host time of the next frame.
func (st *stream) due() time.Duration {
	if st.next >= st.end {
		return never
	}
	return st.channel.clock.when(st.Grid.FrameTime(st.next))
}

// firstDue returns the first frame that is due at or after a host time.
func (st *stream) firstDue(host time.Duration) int64 {
	reading := st.channel.clock.read(host)
	k := st.Grid.NearestFrame(reading)
	if st.Grid.FrameTime(k) < reading {
		k++
	}
	return max(k, st.first)
}
