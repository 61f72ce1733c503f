// The race detector of Go 1.26 fails its own internal check on this many fake timers.
//go:build !race

package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/segments"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// distant is stores, and an object store, that take a round trip to answer. It keeps no media.
type distant struct {
	blob.Store
	trip time.Duration

	mu             sync.Mutex
	indexes        map[string][]byte
	keys           map[string][]string // by folder
	perSecond      map[int64]int       // segments fetched
	fetching, most int
	down           bool
}

var tiny = []byte("segment")

func (d *distant) Rows(ch *config.Channel, from, to timeline.Slot) (rows []outcome.Row, ok bool) {
	if to > ch.SlotAt(time.Now()) {
		return nil, false
	}
	for choices := slices.Repeat([]outcome.Choice{{Value: outcome.Of(tiny)}}, len(ch.Tracks)); from < to; from++ {
		rows = append(rows, outcome.Row{From: from, To: from + 1, Tracks: choices})
	}
	return rows, true
}

func (*distant) LowWatermark(ch *config.Channel) timeline.Slot { return ch.First }
func (*distant) End(ch *config.Channel) timeline.Slot          { return ch.End }
func (*distant) Init(*config.Channel, outcome.InitName) []byte { return tiny }
func (*distant) Unreadable(*config.Channel)                    {}
func (*distant) Claimed(uint64)                                {}

func (*distant) Stored(ch *config.Channel) reconcile.Slots {
	return reconcile.Range(ch.First, config.Forever)
}

func (*distant) Archived(*config.Channel, wire.Archived) {}
func (*distant) ClusterID() string                       { return "ours" }
func (*distant) Client(string) *http.Client              { return nil }
func (*distant) Settle(context.Context, string) error    { return nil }
func (*distant) Sweep(context.Context) error             { return nil }

// Segments gives one at a time, as when each is too large to share a request.
func (d *distant) Segments(context.Context, []segments.Decided, *segments.Scratch) ([][]byte, error) {
	d.mu.Lock()
	d.perSecond[time.Now().Unix()]++
	d.fetching++
	d.most = max(d.most, d.fetching)
	d.mu.Unlock()
	time.Sleep(d.trip)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fetching--
	return [][]byte{tiny}, nil
}

func (d *distant) answer(f func() error) error {
	time.Sleep(20 * time.Millisecond)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.down {
		return errInjected
	}
	return f()
}

func (d *distant) Get(_ context.Context, key string, _, _ int64) (body io.ReadCloser, err error) {
	err = d.answer(func() error {
		if body = io.NopCloser(bytes.NewReader(d.indexes[key])); d.indexes[key] == nil {
			return blob.ErrNotFound
		}
		return nil
	})
	return body, err
}

func (d *distant) List(_ context.Context, dir, after string, limit int) (keys []string, err error) {
	err = d.answer(func() error {
		keys = slices.DeleteFunc(slices.Clone(d.keys[dir]), func(key string) bool { return key <= after })
		return nil
	})
	slices.Sort(keys)
	return keys[:min(limit, len(keys))], err
}

func (d *distant) Replace(ctx context.Context, key string, size int64, body io.Reader) error {
	return d.Put(ctx, key, size, body)
}

func (d *distant) Put(_ context.Context, key string, _ int64, body io.Reader) error {
	b, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	return d.answer(func() error {
		dir := path.Dir(key)
		if numbered := strings.HasSuffix(key, ".idx") || strings.HasSuffix(key, ".m4s"); numbered {
			dir = path.Dir(path.Dir(dir))
		}
		if d.keys[dir] = append(d.keys[dir], key); !strings.HasSuffix(key, ".m4s") {
			d.indexes[key] = b
		}
		return nil
	})
}

// newLoaded returns a region's only packager, with channels of six tracks that start now.
func newLoaded(t testing.TB, channels int, bitrate int64, trip time.Duration) (*Archive, *distant) {
	cluster := &config.Cluster{ArchiveSpan: config.DefaultArchiveSpan, Regions: []config.Region{{Name: "a", Packagers: []config.Packager{{Name: "a1"}}}}}
	for i := range channels {
		ch := testChannel(fmt.Sprint("ch", i), time.Now())
		ch.Tracks = slices.Repeat([]config.Track{{Bitrate: bitrate, Grid: ch.Tracks[0].Grid}}, 6)
		for track := range ch.Tracks {
			ch.Tracks[track].Name = fmt.Sprint("video", track)
		}
		cluster.Channels = append(cluster.Channels, ch)
	}
	d := &distant{trip: trip, indexes: map[string][]byte{}, keys: map[string][]string{}, perSecond: map[int64]int{}}
	a, err := newOn(func(config.Archive) (blob.Store, error) { return d, nil }, config.Fixed(cluster), nil, "a1", d, d, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return a, d
}

// BenchmarkRecorder measures all but the moving of bytes, over one span of real time after two others.
func BenchmarkRecorder(b *testing.B) {
	used := func() time.Duration {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			b.Fatal(err)
		}
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	for _, channels := range []int{400, 4000} {
		b.Run(fmt.Sprint(channels), func(b *testing.B) {
			a, _ := newLoaded(b, channels, 100_000, 10*time.Millisecond)
			go a.Run(b.Context())
			time.Sleep(2 * time.Minute)
			cpu, objects := used(), a.counts.written.Objects.Load()
			time.Sleep(time.Minute)
			b.ReportMetric((used()-cpu).Seconds()*1000/60, "millicores")
			b.ReportMetric(float64(a.counts.written.Objects.Load()-objects)/float64(7*channels), "of-real-time")
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(memory.HeapAlloc+memory.StackInuse)/(1<<20), "MiB")
		})
	}
}

// One packager records the reference load's 1,200 segments a second, on a fake clock.
func TestTheReferenceLoadIsRecordedEvenlyWithinBounds(t *testing.T) {
	t.Parallel()
	for _, load := range []struct {
		trip, outage time.Duration
		peak         int // segments in one second
	}{
		{80 * time.Millisecond, 0, 2 * 1200},
		{10 * time.Millisecond, 2 * time.Minute, 3*1200 + wire.MaxRun},
	} {
		inWorld(t, func(w *world) {
			a, d := newLoaded(w.t, 400, 7_500_000, load.trip)
			d.down = true
			ctx, cancel := context.WithCancel(w.t.Context())
			var running sync.WaitGroup
			running.Go(func() { a.Run(ctx) })
			w.run(load.outage)
			d.mu.Lock()
			d.down = false
			d.mu.Unlock()
			w.run(2*time.Minute + 50*time.Second)
			cancel()
			running.Wait()

			for _, ch := range a.Status().Channels {
				if behind := time.Since(ch.Until); behind > 2*time.Minute+5*time.Second {
					w.t.Fatalf("%+v: %s is %s behind", load, ch.Channel, behind)
				}
			}
			for _, fetched := range d.perSecond {
				if fetched > load.peak {
					w.t.Fatalf("%+v: %d segments were fetched in one second", load, fetched)
				}
			}
			if held := d.most * 7_500_000 / 4; held > turnBudget {
				w.t.Errorf("%+v: %d bytes were held at once", load, held)
			}
		})
	}
}

func (*distant) LastPeriod(*config.Channel) (outcome.Bookmark, bool) {
	return outcome.Bookmark{}, false
}
