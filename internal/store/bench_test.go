package store

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// BenchmarkSlot is what three stores' cores spend on one slot of 200 channels, with every tick and message.
func BenchmarkSlot(b *testing.B) {
	for _, encoders := range []string{"alike", "differing"} {
		b.Run(encoders, func(b *testing.B) {
			r := newTrio(b)
			r.addChannels(199)
			for _, h := range r.hosts {
				h.Reconfigure(r.cluster, r.now)
				h.putInits()
			}
			b.ReportAllocs()
			n := r.ch.First
			for ; b.Loop(); n++ {
				r.uploadEverywhere(n, encoders == "differing")
			}
			for _, ch := range r.hosts[0].Status(r.now).Channels {
				if ch.Top < n-1 {
					b.Fatalf("%s is decided up to slot %d of %d", ch.Name, ch.Top, n)
				}
			}
		})
	}
}

// uploadEverywhere runs through slot n, which every site's encoder uploads on every channel.
func (r *trio) uploadEverywhere(n timeline.Slot, differing bool) {
	for _, h := range r.hosts {
		h.fetched, h.streamed, h.released, r.sent = nil, nil, nil, nil
		for _, ch := range r.cluster.Channels {
			_, err := h.Begin(Ref{Channel: ch, Slot: n}, r.now)
			r.check(err)
		}
	}
	pending := [][]Slots{{{From: n, To: n + 2}}}
	for r.now.Wall.Before(r.ch.Start(n + 1)) {
		for _, h := range r.hosts {
			for _, ch := range r.cluster.Channels {
				h.State(ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(ch.Epoch), Pending: pending}, r.now)
			}
		}
		r.run(min(StateEvery, r.ch.Start(n+1).Sub(r.now.Wall)))
	}
	for i, h := range r.hosts {
		bytes := []byte{byte(n)}
		if differing {
			bytes = append(bytes, byte(i))
		}
		own := Copy{Value: outcome.Of(bytes), At: Location{First: 1, File: 1, Offset: uint32(n)}}
		for _, ch := range r.cluster.Channels {
			r.check(h.Complete(Ref{Channel: ch, Slot: n}, own, initSegment, r.now))
		}
	}
}

// BenchmarkMemory reports what a store's core keeps for each track, with a retention of so many slots.
func BenchmarkMemory(b *testing.B) {
	const tracks = 200
	heap := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}
	for _, kept := range []timeline.Slot{30, 300} {
		b.Run(fmt.Sprint(kept), func(b *testing.B) {
			for b.Loop() {
				r := newTrio(b)
				r.addChannels(tracks - 1)
				h, before := r.hosts[0], heap()
				h.Reconfigure(r.cluster, r.now)
				c := Copy{Value: outcome.Of(initSegment), At: Location{First: 1, File: 1}}
				h.eachTrack(func(t *track) {
					for n := range 3 * kept {
						t.RangeOf(n + 1)
						t.Enter(n, n+1, outcome.Choice{Value: c.Value}, false)
						t.Expire(0, n+1-kept)
					}
					t.Close(0, config.Forever)
				})
				h.commits.Discard(h.commits.Durable())
				b.ReportMetric(float64(heap()-before)/tracks, "B/track")
				runtime.KeepAlive(r)
			}
		})
	}
}

// BenchmarkOpen is a store's start, up to its first write, with ten minutes of 2,400 tracks on its disk.
func BenchmarkOpen(b *testing.B) {
	r := newTrio(b)
	r.addChannels(2399)
	h := r.hosts[0]
	r.hosts = r.hosts[:1]
	h.Reconfigure(r.cluster, r.now)
	h.putInits()
	for n := r.ch.First; n < r.ch.First+300; n++ {
		c := Copy{Value: outcome.Of([]byte{byte(n)}), At: Location{First: uint32(n), File: uint32(n)}}
		c.Init = outcome.DigestOf(initSegment)
		h.eachTrack(func(t *track) {
			t.KeepOpen(t.RangeOf(n), c, true)
			t.Enter(n, n+1, outcome.Choice{Value: c.Value, Holders: 0b011}, false)
		})
		h.commits.CheckpointDue = n%30 == 0
		r.run(TickEvery)
	}
	r.now.Wall = r.ch.Start(r.ch.First + 300)
	saved := h.saved
	b.ReportAllocs()
	for b.Loop() {
		h.saved = Saved{Batches: saved.Batches, Ledgers: slices.Clone(saved.Ledgers)}
		h.mustOpen()
		h.Tick(r.now)
	}
	h.expectMedia(r.ch.First, r.ch.First+300)
}
