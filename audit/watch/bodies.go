package watch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

const (
	rereadsAtEnd = 4000
	triesAtEnd   = 4
)

// sample is a segment to read, and the region that first listed it.
type sample struct {
	record.Sighting
	region int
}

// consider reads a share of the segments that have just been listed, and more of the gaps.
func (w *watcher) consider(ctx context.Context, s record.Sighting, m record.Manifest) {
	share := w.Bodies
	if s.Gap {
		share *= 5
	}
	if rand.Float64() >= share {
		return
	}
	chosen := sample{s, slices.Index(w.cluster.Regions, w.cluster.Nodes[m.Node].Place)}
	w.reads.TryGo(func() error {
		w.read(ctx, chosen, m.Form <= record.Blocking, 1, 0, 1)
		if rand.N(10) == 0 {
			first := chosen
			first.Slot = record.Init
			w.read(ctx, first, false, 1, rand.N(len(w.packagers)))
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		w.sampled = append(w.sampled, chosen)
		return nil
	})
}

// pick draws one of the newest samples.
func (w *watcher) pick(newest int) (sample, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.sampled) == 0 {
		return sample{}, false
	}
	return w.sampled[len(w.sampled)-1-rand.N(min(newest, len(w.sampled)))], true
}

// rereadAsItAges rewinds during the faults, in a region that has not served the segment yet.
func (w *watcher) rereadAsItAges(ctx context.Context) {
	var readers sync.WaitGroup
	for reader := range 8 {
		readers.Go(func() {
			for sleep(ctx, rand.N(500*time.Millisecond)) {
				if s, ok := w.pick(500 << reader); ok {
					w.read(ctx, s, false, 1, 2)
				}
			}
		})
	}
	readers.Wait()
}

// rereads ask the remaining region at the end, by when the stores have freed the older segments.
func (w *watcher) rereads(ctx context.Context) (jobs []func()) {
	order := rand.Perm(len(w.sampled))
	for _, i := range order[:min(len(order), rereadsAtEnd)] {
		s := w.sampled[i]
		jobs = append(jobs, func() { w.read(ctx, s, false, triesAtEnd, 3) })
	}
	return jobs
}

// read asks every site for its copy, and then regions for the segment. Regions count from the one that listed it.
// Sites come first so that a packager's read cannot have made the second copy.
func (w *watcher) read(ctx context.Context, s sample, fresh bool, tries int, regions ...int) {
	ch := w.cluster.Channels[s.Channel]
	name := fmt.Sprintf("/%s/%s/%d.m4s", ch.Name, ch.Tracks[s.Track].Name, s.Name)
	blank := record.Body{Exchange: record.Exchange{Channel: s.Channel, Track: s.Track}, Slot: s.Slot, Fresh: fresh, Round: w.rounds.Add(1)}
	var sites sync.WaitGroup
	if s.Slot == record.Init {
		name = fmt.Sprintf("/%s/%s/init.mp4", ch.Name, ch.Tracks[s.Track].Name)
	} else {
		for site := range w.cluster.Sites {
			sites.Go(func() { w.readCopy(ctx, blank, site, "/copies"+name) })
		}
	}
	sites.Wait()
	for _, region := range regions {
		for try := 1; ; try++ {
			b := w.readBody(ctx, blank, w.packager(s.region+region, s.Channel), "/live"+name)
			b.Retried = b.Status == http.StatusServiceUnavailable && try < tries
			w.keepBody(ctx, b)
			if !b.Retried || !sleep(ctx, time.Second) {
				break
			}
		}
	}
}

// readCopy records a site's best answer: a copy, or else a failure, or else that no store of it has one.
func (w *watcher) readCopy(ctx context.Context, blank record.Body, site int, path string) {
	state := &w.channels[blank.Channel]
	state.Lock()
	stores := state.stores[site]
	state.Unlock()
	if stores == nil {
		stores = w.cluster.At(w.cluster.Sites[site], layout.Store)
	}
	brief, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var best record.Body
	for i, store := range stores {
		b := w.readBody(brief, blank, int32(store), path)
		if i == 0 || b.Status != http.StatusNotFound {
			best = b
		}
		if b.Status == http.StatusOK {
			state.Lock()
			state.stores[site] = []int{store}
			state.Unlock()
			break
		}
	}
	w.keepBody(ctx, best)
}

func (w *watcher) readBody(ctx context.Context, b record.Body, node int32, path string) record.Body {
	b.Node = node
	body := w.get(ctx, w.others, &b.Exchange, path)
	if b.Status == http.StatusOK && b.Slot != record.Init {
		var err error
		if b.Shape, err = parseSegment(body); err != nil {
			b.Problem = err.Error()
		}
	}
	return b
}

func (w *watcher) keepBody(ctx context.Context, b record.Body) {
	if b.Status != 0 || ctx.Err() == nil {
		w.out.Add(func(r *record.Record) { r.Bodies = append(r.Bodies, b) })
	}
}
