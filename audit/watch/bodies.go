package watch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/audit/record"
)

const (
	rereadsAtEnd = 4000
	triesAtEnd   = 4
	beforeFreed  = 6 * time.Second
)

// sample is a segment to read, and the region that first listed it.
type sample struct {
	record.Sighting
	region int
}

// consider reads a share of the segments that have just been listed, more of the gaps, and all that a drop-out touched.
func (w *watcher) consider(ctx context.Context, s record.Sighting, m record.Manifest) {
	share := w.Bodies
	if s.Gap {
		share *= 5
	}
	fragile := w.touched(s)
	if rand.Float64() >= share && !fragile && int(s.Channel) >= w.Whole && !w.cluster.Channels[s.Channel].Feed {
		return
	}
	chosen := sample{s, slices.Index(w.cluster.Regions, w.cluster.Nodes[m.Node].Place)}
	w.reads.TryGo(func() error {
		w.read(ctx, chosen, m.Form <= record.Blocking, 1, 0, 1)
		if !s.Gap && rand.N(4) == 0 {
			first := chosen
			first.Slot, first.Part = record.Init, false
			w.read(ctx, first, false, 1, rand.N(len(w.packagers)))
		}
		if !s.Part && !s.Gap {
			w.joinParts(ctx, chosen)
			w.lookAt(ctx, chosen)
		}
		if !s.Part && (s.Gap || rand.N(10) == 0) {
			w.readMarker(ctx, chosen)
		}
		if fragile && !s.Gap {
			select {
			case w.fragile <- chosen:
			default:
			}
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		w.sampled = append(w.sampled, chosen)
		return nil
	})
}

func (w *watcher) touched(s record.Sighting) bool {
	ch := w.cluster.Channels[s.Channel]
	start, end := ch.Tracks[s.Track].Grid(s.Part).Span(s.Slot)
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(w.drops[ch.Name], func(f record.Fault) bool { return f.From.Before(end) && f.To.After(start) })
}

// quiet is how much longer old segments are to be left alone.
func (w *watcher) quiet() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Until(w.quietUntil)
}

// rereadFragile looks again at the segments that a drop-out touched, shortly before the stores may free them.
func (w *watcher) rereadFragile(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case s := <-w.fragile:
			start, _ := w.cluster.Channels[s.Channel].Tracks[s.Track].Grid(s.Part).Span(s.Slot)
			due := start.Add(w.cluster.Retention - beforeFreed)
			if sleep(ctx, time.Until(due)) && sleep(ctx, w.quiet()) {
				w.read(ctx, s, false, 1, 2)
			}
		}
	}
}

// joinParts reads a segment's parts, if it has any, and records them joined as one more body of the segment.
func (w *watcher) joinParts(ctx context.Context, s sample) {
	ch := w.cluster.Channels[s.Channel]
	track := ch.Tracks[s.Track]
	b := record.Body{Exchange: record.Exchange{Node: w.anyPackager(), Channel: s.Channel, Track: s.Track}, Slot: s.Slot}
	var joined []byte
	for part := s.Slot * ch.Parts; part < (s.Slot+1)*ch.Parts; part++ {
		path := fmt.Sprintf("/live/%s/%s/part/%d.m4s", ch.Name, track.Name, track.Parted.Cut(part).Name)
		if joined = append(joined, w.get(ctx, w.others, &b.Exchange, path)...); b.Status != http.StatusOK {
			w.keepBody(ctx, b)
			return
		}
	}
	if joined != nil {
		b.Hash = xxh3.Hash(joined)
		describe(&b, joined)
		w.unseal(ctx, &b, s.Init, joined)
		w.keepBody(ctx, b)
	}
}

// readMarker asks for the URL that an MPD gives a slot if it is a gap.
func (w *watcher) readMarker(ctx context.Context, s sample) {
	ch := w.cluster.Channels[s.Channel]
	b := record.Body{Exchange: record.Exchange{Node: w.anyPackager(), Channel: s.Channel, Track: s.Track}, Slot: s.Slot, Marker: true}
	body := w.get(ctx, w.others, &b.Exchange, fmt.Sprintf("/live/%s/%s/gap/%d.m4s", ch.Name, ch.Tracks[s.Track].Name, s.Name))
	if b.Status == http.StatusOK && !isMarker(body) {
		b.Problem = "not one styp box with the brand miss"
	}
	w.keepBody(ctx, b)
}

func isMarker(body []byte) bool {
	return len(body) == 20 && string(body[:8]) == "\x00\x00\x00\x14styp" && (string(body[8:12]) == "miss" || string(body[16:]) == "miss")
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
		readers.Go(func() { w.rereadFragile(ctx) })
		readers.Go(func() {
			for sleep(ctx, rand.N(2*time.Second)) {
				if s, ok := w.pick(500 << reader); ok && w.quiet() <= 0 {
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
	blank := record.Body{Exchange: record.Exchange{Channel: s.Channel, Track: s.Track}, Slot: s.Slot, Part: s.Part, Fresh: fresh, Round: w.rounds.Add(1)}
	if s.Part {
		name = fmt.Sprintf("/%s/%s/part/%d.m4s", ch.Name, ch.Tracks[s.Track].Name, s.Name)
	}
	var sites sync.WaitGroup
	if s.Slot == record.Init {
		name, blank.Init = fmt.Sprintf("/%s/%s/%s", ch.Name, ch.Tracks[s.Track].Name, s.Init), s.Init
	} else if s.Part || ch.Parts == 0 { // each part is saved by itself, so no two sites need have a whole segment
		for site := range w.cluster.Sites {
			sites.Go(func() { w.readCopy(ctx, blank, site, "/copies"+name) })
		}
	}
	sites.Wait()
	for _, region := range regions {
		for try := 1; ; try++ {
			b, body := w.readBody(ctx, blank, w.packager(s.region+region, s.Channel), "/live"+name)
			w.unseal(ctx, &b, s.Init, body)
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
	brief, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var best record.Body
	for i, store := range w.storesAt(w.cluster.Sites[site]) {
		b, _ := w.readBody(brief, blank, int32(store), path)
		if i == 0 || b.Status != http.StatusNotFound {
			best = b
		}
		if b.Status == http.StatusOK {
			break
		}
	}
	w.keepBody(ctx, best)
}

func (w *watcher) readBody(ctx context.Context, b record.Body, node int32, path string) (record.Body, []byte) {
	b.Node = node
	body := w.get(ctx, w.others, &b.Exchange, path)
	describe(&b, body)
	return b, body
}

// describe fills in what a body's boxes say.
func describe(b *record.Body, body []byte) {
	b.Size = int32(len(body))
	if b.Status == http.StatusOK && b.Slot != record.Init {
		b.Media = hashSamples(body)
		var err error
		if b.Shape, err = parseSegment(body); err != nil {
			b.Problem = err.Error()
		}
	}
}

func (w *watcher) keepBody(ctx context.Context, b record.Body) {
	if b.Status != 0 || ctx.Err() == nil {
		w.out.Add(func(r *record.Record) { r.Bodies = append(r.Bodies, b) })
	}
}
