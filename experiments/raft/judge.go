package main

import (
	"context"
	"fmt"
	"log/slog"
	"math/bits"
	"slices"
	"sync"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/transport/link"
	"lockstep/internal/transport/pki"
)

// allowedLag is the fifth promise.
const allowedLag = 3 * slotLength

// judge stands for the regions' packagers. It notes when each first hears of a slot, and checks
// every announcement against the input.
type judge struct {
	cluster  *config.Cluster
	input    input
	channels map[uint64]*config.Channel

	mu    sync.Mutex
	slots map[channelSlot]*listing
}

type channelSlot struct {
	ch   *config.Channel
	slot timeline.Slot
}

type listing struct {
	lags  []time.Duration // by region; 0 until it is listed
	gaps  uint32          // a bit for each track
	wrong bool
}

func watch(ctx context.Context, cluster *config.Cluster, in input) (*judge, error) {
	j := &judge{cluster: cluster, input: in, channels: map[uint64]*config.Channel{}, slots: map[channelSlot]*listing{}}
	for _, ch := range cluster.Channels {
		j.channels[ch.ID()] = ch
	}
	for region, p := range cluster.Packagers() {
		creds, err := pki.Load(cluster.Credentials, p.Name)
		if err != nil {
			return nil, err
		}
		stores := map[string]string{}
		for _, s := range cluster.Stores() {
			if stores[s.Name], _, err = delayed(ctx, s, regionTrips[region][s.Site]); err != nil {
				return nil, err
			}
		}
		mesh := link.New(creds, p.Name, func(_ string, envelope []byte) { j.hear(region, envelope) }, slog.New(slog.DiscardHandler))
		mesh.Dial(stores)
		go func() {
			defer mesh.Close()
			for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
				for name := range stores {
					mesh.Send(name, wire.Seal(wire.Header{Sent: timeline.Mono()}, nil))
				}
			}
		}()
	}
	return j, nil
}

func (j *judge) hear(region int, envelope []byte) {
	at := time.Now()
	_, items, err := wire.Open(envelope)
	must(err)
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, item := range items {
		if row, ok := item.Message.(*wire.Row); ok {
			for n := row.From; n < row.To; n++ {
				j.list(region, channelSlot{j.channels[item.ID], n}, row.Tracks, at)
			}
		}
	}
}

func (j *judge) list(region int, k channelSlot, choices []outcome.Choice, at time.Time) {
	var gaps uint32
	wrong := len(choices) != len(k.ch.Tracks)
	for track, choice := range choices {
		if choice.IsGap() {
			gaps |= 1 << track
		} else if want := j.input.segment(k.ch, track, k.slot); choice.Digest != want.Digest || choice.Size != want.Size || bits.OnesCount8(uint8(choice.Holders)) < 2 {
			wrong = true
		}
	}
	l := j.slots[k]
	if l == nil {
		l = &listing{lags: make([]time.Duration, len(regionTrips)), gaps: gaps}
		j.slots[k] = l
	}
	if l.wrong = l.wrong || wrong || gaps != l.gaps; l.lags[region] == 0 {
		l.lags[region] = at.Sub(k.ch.Start(k.slot + 1))
	}
}

// verdict is the lags of the slots with media, one for each channel and region.
type verdict struct {
	lags      []time.Duration
	gaps, bad int
}

// verdict judges the slots [from, to). A slot is bad if it is missing, late, wrong or different in
// two places, or if it is a gap although a site that was not killed had it whole.
func (j *judge) verdict(from, to timeline.Slot, victim *outcome.Site) (v verdict) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, ch := range j.cluster.Channels {
		for n := from; n < to; n++ {
			switch l := j.slots[channelSlot{ch, n}]; {
			case l == nil || l.wrong || slices.Contains(l.lags, 0) || slices.Max(l.lags) > allowedLag || l.gaps != 0 && j.avoidable(ch, n, victim):
				v.bad++
			case l.gaps != 0:
				v.gaps++
			default:
				v.lags = append(v.lags, l.lags...)
			}
		}
	}
	slices.Sort(v.lags)
	return v
}

func (j *judge) avoidable(ch *config.Channel, n timeline.Slot, victim *outcome.Site) bool {
	for site := range outcome.Site(outcome.Sites) {
		if _, short := j.input.arrival(site, ch, n); !short && (victim == nil || site != *victim) {
			return true
		}
	}
	return false
}

func (v verdict) String() string {
	if len(v.lags) == 0 {
		return "none"
	}
	at := func(perMille int) int64 { return v.lags[(len(v.lags)-1)*perMille/1000].Milliseconds() }
	return fmt.Sprintf("%3d %4d %4d", at(500), at(999), at(1000))
}
