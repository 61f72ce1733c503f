package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/encoder/uploader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/test/sample"
)

// load is every track's segments, each sent to all receivers at once, as matching encoders would.
type load struct {
	channels  []*config.Channel
	tracks    []track
	receivers []receiver
	streamers map[string]*streamer // by receiver, with -streams
	live      bool                 // each slot is sent at its time

	bytes atomic.Int64 // to one receiver
	mu    sync.Mutex
	acks  []time.Duration
}

type track struct {
	*config.Track
	channel *config.Channel
	seed    uint64
}

// makeChannels returns channels that start late enough for their init segments to be sent first.
func makeChannels() []*config.Channel {
	start := time.Now().Add(local.StartLead + time.Duration(*channels)*5*time.Millisecond)
	at25 := 0
	for local.ReferenceChannel(at25, 1, start).Tracks[0].Grid.Rate != timeline.NewRatio(25, 1) {
		at25++
	}
	var all []*config.Channel
	for i := range *channels {
		ch := local.ReferenceChannel(i, *scale, start)
		if *size > 0 {
			ch = local.ReferenceChannel(at25, 1, start)
			for t := range ch.Tracks {
				ch.Tracks[t].Bitrate = max(int64(*size)*8/2, 8000)
			}
		}
		ch.Name, ch.External = local.ChannelName(i), !*streams
		all = append(all, ch)
	}
	return all
}

func newLoad(channels []*config.Channel, receivers []receiver) *load {
	l := &load{channels: channels, receivers: receivers, streamers: map[string]*streamer{}}
	for _, ch := range channels {
		for t := range ch.Tracks {
			l.tracks = append(l.tracks, track{&ch.Tracks[t], ch, *seed + uint64(len(l.tracks))})
		}
	}
	return l
}

func (l *load) first() timeline.Slot { return l.channels[0].First }

func (t track) segment(slot timeline.Slot) sample.Segment {
	s := sample.Segment{Track: t.Track, Slot: slot, Size: *size, Seed: t.seed}
	if s.Size == 0 {
		spread := 0.85 + 0.3*rand.New(rand.NewPCG(uint64(slot), t.seed)).Float64()
		s.Size = int(float64(t.Bitrate) / 8 * t.channel.Duration().Seconds() * spread)
	}
	return s
}

func (t track) path(name any) string {
	return fmt.Sprintf("/%s/%s/%v.cmf%c", t.channel.Name, t.Name, name, t.Kind[0])
}

// sendInits returns when the first slot starts. A peer gets one track at a time, since not every
// receiver can take new tracks at once.
func (l *load) sendInits(ctx context.Context) error {
	defer func() { time.Sleep(time.Until(l.channels[0].Start(l.first()))) }()
	workers := *clients
	if *peer != "" {
		workers = 1
	}
	return l.eachTrack(ctx, workers, func(ctx context.Context, t track) error {
		return l.toAll(func(r receiver) error {
			pieces := [][]byte{sample.Init(t.Track)}
			if *streams {
				return l.streamers[r.name].put(ctx, t, &uploader.Upload{Init: true}, pieces)
			}
			return r.put(ctx, t.path("init"), pieces, nil)
		})
	})
}

// send sends the slots [from, to), counted from the channels' first.
func (l *load) send(ctx context.Context, from, to int64) error {
	from, to = from+l.first(), to+l.first()
	if *chunks > 1 {
		return l.eachTrack(ctx, len(l.tracks), func(ctx context.Context, t track) (err error) {
			for slot := from; slot < to && err == nil; slot++ {
				err = l.sendSegment(ctx, t, slot)
			}
			return err
		})
	}
	for slot := from; slot < to; slot++ {
		if err := l.eachTrack(ctx, *clients, func(ctx context.Context, t track) error { return l.sendSegment(ctx, t, slot) }); err != nil {
			return err
		}
	}
	return nil
}

func (l *load) sendSegment(ctx context.Context, t track, slot timeline.Slot) error {
	pieces := t.segment(slot).Chunks(*chunks)
	for _, p := range pieces {
		l.bytes.Add(int64(len(p)))
	}
	var await func(int)
	ready := time.Now()
	if l.live {
		ready = t.channel.Start(slot + 1)
		await = func(i int) {
			time.Sleep(time.Until(t.channel.Start(slot).Add(t.channel.Duration() * time.Duration(i+1) / time.Duration(len(pieces)))))
		}
	}
	err := l.toAll(func(r receiver) error {
		if !*streams {
			return r.put(ctx, t.path(slot), pieces, await)
		}
		time.Sleep(time.Until(ready))
		return l.streamers[r.name].put(ctx, t, &uploader.Upload{Slot: slot}, pieces)
	})
	l.mu.Lock()
	defer l.mu.Unlock()
	l.acks = append(l.acks, time.Since(ready))
	return err
}

func (l *load) ackTimes() string {
	slices.Sort(l.acks)
	return fmt.Sprintf("acknowledged after %d ms in the median, %d ms at worst", l.acks[len(l.acks)/2].Milliseconds(), l.acks[len(l.acks)-1].Milliseconds())
}

func (l *load) eachTrack(ctx context.Context, workers int, do func(context.Context, track) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for _, t := range l.tracks {
		group.Go(func() error { return do(ctx, t) })
	}
	return group.Wait()
}

func (l *load) toAll(do func(receiver) error) error {
	var group errgroup.Group
	for _, r := range l.receivers {
		group.Go(func() error { return do(r) })
	}
	return group.Wait()
}
