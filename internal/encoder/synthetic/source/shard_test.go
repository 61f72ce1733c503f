package source_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Two shards must send and record what one source would, also for a channel that moves from one shard's encoders to the other's.
func TestShardsTogetherAreOneSource(t *testing.T) {
	type sent struct {
		encoder string
		frame   feed.Frame
	}
	lossy := config.Input{Delay: 40 * ms, Jitter: 20 * ms, Loss: 0.01}
	before := clusterOf(6, [outcome.Sites]config.Input{lossy, lossy, lossy})
	after := clusterOf(6, before.Source.Inputs)
	for site := range outcome.Site(outcome.Sites) {
		before.Channels[0].Assigned.Encoders[site] = before.Sites[site].Encoders[0].Name
		after.Channels[0].Assigned.Encoders[site] = after.Sites[site].Encoders[1].Name
	}
	play := func(shard source.Shard, frames map[sent]int) source.Record {
		s := source.New(before, shard, func(_ outcome.Site, encoder string, some []feed.Frame) {
			for _, f := range some {
				frames[sent{encoder, f}]++
			}
		}, start)
		for now := step; now <= 6*time.Second; now += step {
			if s.Advance(start.Add(now)); now == 3*time.Second {
				s.Reconfigure(after, start.Add(now))
			}
		}
		return s.Record(time.Time{})
	}
	unsent := func(r source.Record) (frames int64) {
		for _, lost := range r.Ranges {
			frames += lost.To - lost.From
		}
		return frames
	}

	alone, together := map[sent]int{}, map[sent]int{}
	want := play(source.Shard{}, alone)
	got := play(source.Shard{Index: 0, Of: 2}, together)
	if len(together) == 0 || len(together) == len(alone) {
		t.Fatalf("the first shard sent %d of %d frames", len(together), len(alone))
	}
	got.Join(play(source.Shard{Index: 1, Of: 2}, together))
	if !maps.Equal(together, alone) {
		t.Errorf("the shards sent %d frames, which are not the %d of one source", len(together), len(alone))
	}
	if unsent(got) != unsent(want) || unsent(want) == 0 {
		t.Errorf("the shards record %d frames as withheld, and one source %d", unsent(got), unsent(want))
	}
}

func TestAShardsHoldupIsOfItsOwnChannels(t *testing.T) {
	cluster, fed := clusterOf(6, [outcome.Sites]config.Input{}), map[string]bool{}
	for _, ch := range cluster.Channels {
		fed[ch.Name] = cluster.EncoderOf(0, ch) == cluster.Sites[0].Encoders[1].Name
	}
	play := func(index int, stall time.Duration) source.Record {
		s := source.New(cluster, source.Shard{Index: index, Of: 2}, func(outcome.Site, string, []feed.Frame) {}, start)
		for now := stall + step; now <= 2*time.Second; now += step {
			s.Advance(start.Add(now))
		}
		return s.Record(time.Time{})
	}
	record := play(0, 0)
	record.Join(play(1, 300*ms))
	i := slices.IndexFunc(record.Holdups, func(h source.Holdup) bool { return h.Site == cluster.Sites[0].Name })
	if i < 0 {
		t.Fatalf("the holdups are %+v", record.Holdups)
	}
	heldUp := record.Shares[record.Holdups[i].Share]
	for name, isFed := range fed {
		if slices.Contains(heldUp, name) != isFed || len(heldUp) == 0 {
			t.Fatalf("the late shard feeds %v, and has held up %v", fed, heldUp)
		}
	}
}
