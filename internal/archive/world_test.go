package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/segments"
	"lockstep/internal/timeline"
)

const (
	testSpan = 5
	spanTime = testSpan * 2 * time.Second
)

var errInjected = errors.New("injected fault")

// world is three regions of two packagers on real folders, under a fake clock. It plays the stores:
// a slot is decided when it ends, and freed when two regions have archived it.
type world struct {
	t       *testing.T
	cluster *config.Cluster
	ch      *config.Channel
	gap     func(track int, n timeline.Slot) bool

	mu        sync.Mutex
	packagers map[string]*packager
	archived  map[string]timeline.Slot // by region
	lost      timeline.Slot            // the stores have nothing below, whatever is archived
	keep      bool                     // the stores free nothing
	fault     func(region, op, key string) error
}

// inWorld runs a test with a channel that starts in mid-span.
func inWorld(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		// A bubble's clock starts in the past, where timeline.Mono is negative.
		time.Sleep(time.Until(time.Date(2200, 1, 1, 0, 0, 4, 0, time.UTC)))
		w := &world{t: t, packagers: map[string]*packager{}, archived: map[string]timeline.Slot{}}
		w.gap = func(track int, n timeline.Slot) bool { return n%11 == 0 || track == 1 && n%7 == 0 }
		w.ch = testChannel("news", time.Now())
		w.cluster = &config.Cluster{ArchiveSpan: testSpan, Channels: []*config.Channel{w.ch}}
		dir := t.TempDir()
		for _, name := range []string{"a", "b", "c"} {
			w.cluster.Regions = append(w.cluster.Regions, config.Region{
				Name: name, Archive: config.Archive{Dir: filepath.Join(dir, name)},
				Packagers: []config.Packager{{Name: name + "1", Address: name + "1"}, {Name: name + "2", Address: name + "2"}},
			})
		}
		defer func() { w.stop(slices.Collect(maps.Keys(w.packagers))...) }()
		test(w)
	})
}

func testChannel(name string, start time.Time) *config.Channel {
	ch := &config.Channel{Name: name, Epoch: time.Unix(0, 0), Segment: timeline.NewRatio(2, 1), End: config.Forever}
	grid, _ := timeline.NewGrid(ch.Segment, timeline.NewRatio(25, 1), timeline.NewRatio(0, 1), 25)
	ch.First, ch.Tracks = ch.SlotFrom(start), []config.Track{{Name: "video", Grid: grid}, {Name: "audio", Grid: grid}}
	return ch
}

func segmentBytes(track int, n timeline.Slot) []byte {
	return []byte(strings.Repeat(fmt.Sprintf("track %d slot %d;", track, n), 2+int(n%3)))
}

func initBytes(track int) []byte { return fmt.Appendf(nil, "init %d", track) }

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

func (w *world) inject(fault func(region, op, key string) error) {
	w.locked(func() { w.fault = fault })
}

func (w *world) run(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

func (w *world) now() timeline.Slot { return min(w.ch.SlotAt(time.Now()), w.ch.End) }

func (w *world) floor() timeline.Slot {
	w.mu.Lock()
	defer w.mu.Unlock()
	floor := max(w.ch.First, w.lost)
	if marks := slices.Sorted(maps.Values(w.archived)); len(marks) >= 2 && !w.keep {
		floor = max(floor, marks[len(marks)-2])
	}
	return floor
}

func (w *world) below(region string) (below timeline.Slot) {
	w.locked(func() { below = w.archived[region] })
	return below
}

// rows is the truth. The holders differ between callers, as they do between stores.
func (w *world) rows(from, to timeline.Slot, holders outcome.SiteSet) []outcome.Row {
	var rows []outcome.Row
	for n := from; n < to; n++ {
		row := outcome.Row{From: n, To: n + 1, Tracks: make([]outcome.Choice, len(w.ch.Tracks))}
		for track := range row.Tracks {
			if !w.gap(track, n) {
				row.Tracks[track] = outcome.Choice{Value: outcome.Of(segmentBytes(track, n)), Holders: holders}
			}
		}
		rows = append(rows, row)
	}
	return rows
}

func (w *world) region(name string) *config.Region { return &w.cluster.Regions[name[0]-'a'] }

// packager is one running Archive, its view of the stores, and its faulty disk.
type packager struct {
	*Archive
	w       *world
	name    string
	region  string
	end     func()
	broken  atomic.Bool // its own writes fail
	cutOff  atomic.Bool // from the stores
	fetched atomic.Int64
	calls   atomic.Int64 // to its own archive
}

func (w *world) start(names ...string) *packager {
	var p *packager
	for _, name := range names {
		p = &packager{w: w, name: name, region: name[:1]}
		var err error
		store := faulty{blob.NewFolder(w.region(name).Archive.Dir), p}
		p.Archive, err = newOn(store, config.Fixed(w.cluster), name, stores{p}, w, slog.New(slog.DiscardHandler))
		w.must(err)
		ctx, cancel := context.WithCancel(context.Background())
		var running sync.WaitGroup
		p.end = func() { cancel(); running.Wait() }
		w.locked(func() { w.packagers[name] = p })
		archive := p.Archive
		running.Go(func() { archive.Run(ctx) })
	}
	return p
}

func (w *world) stop(names ...string) {
	for _, name := range names {
		var p *packager
		w.locked(func() {
			p = w.packagers[name]
			delete(w.packagers, name)
		})
		if p != nil {
			p.end()
		}
	}
}

// stores implements Live.
type stores struct{ *packager }

func (s stores) Rows(_ *config.Channel, from, to timeline.Slot) ([]outcome.Row, bool) {
	if s.cutOff.Load() || from < s.w.floor() || to > s.w.now() {
		return nil, false
	}
	return s.w.rows(from, to, outcome.SiteSet(s.region[0]%7)), true
}

func (s stores) Floor(ch *config.Channel) timeline.Slot {
	if s.cutOff.Load() {
		return ch.First
	}
	return s.w.floor()
}

func (s stores) Inits(*config.Channel) [][]byte {
	if s.cutOff.Load() {
		return nil
	}
	return [][]byte{initBytes(0), initBytes(1)}
}

// Segments gives only a part of every other run.
func (s stores) Segments(ctx context.Context, run []segments.Decided) (bodies [][]byte, err error) {
	if run[0].Slot%2 == 0 {
		run = run[:(len(run)+1)/2]
	}
	for _, d := range run {
		b, err := s.segment(ctx, d.Track, d.Slot)
		if err != nil {
			return nil, err
		}
		bodies = append(bodies, b)
	}
	return bodies, nil
}

func (s stores) segment(ctx context.Context, track int, n timeline.Slot) ([]byte, error) {
	time.Sleep(10 * time.Millisecond)
	if s.cutOff.Load() || n < s.w.floor() || ctx.Err() != nil {
		return nil, io.EOF
	}
	s.fetched.Add(1)
	if s.trouble("fetch", "") != nil {
		return segmentBytes(track, n+3), nil
	}
	return segmentBytes(track, n), nil
}

// Archived checks the claim before the stores act on it.
func (s stores) Archived(ch *config.Channel, below timeline.Slot) {
	w := s.w
	if ch.Name != w.ch.Name {
		return
	}
	own := &shelf{Reader: blob.NewFolder(w.region(s.region).Archive.Dir)}
	for n := max(below-testSpan, ch.First); n < below; n++ {
		for track := range ch.Tracks {
			if err := w.holds(own, track, n); err != nil && !errors.Is(err, ErrExpired) {
				w.t.Errorf("%s claims slot %d: %v", s.region, n, err)
			}
		}
	}
	w.locked(func() { w.archived[s.region] = max(w.archived[s.region], below) })
}

func (w *world) holds(s *shelf, track int, n timeline.Slot) error {
	ctx := context.Background()
	x, err := s.indexOver(ctx, w.ch, n, object.SpanStart(w.ch, testSpan, n))
	if err != nil {
		return err
	}
	seg, ok := x.Track(track).Find(n)
	if ok == w.gap(track, n) {
		return errors.New("the index is wrong about the gap")
	} else if !ok {
		return nil
	}
	b, err := s.segment(ctx, w.ch, x, track, seg)
	if err == nil && string(b) != string(segmentBytes(track, n)) {
		return errors.New("wrong bytes")
	} else if err == nil {
		_, err = s.init(ctx, w.ch, track)
	}
	return err
}

func (p *packager) trouble(op, key string) error {
	var fault func(region, op, key string) error
	if p.w.locked(func() { fault = p.w.fault }); fault == nil {
		return nil
	}
	return fault(p.region, op, key)
}

// faulty can fail any call, and a write also after it has happened.
type faulty struct {
	blob.Store
	p *packager
}

func (f faulty) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	f.p.calls.Add(1)
	if err := f.p.trouble("get", key); err != nil {
		return nil, err
	}
	return f.Store.Get(ctx, key, offset, length)
}

func (f faulty) List(ctx context.Context, dir, after string, limit int) ([]string, error) {
	f.p.calls.Add(1)
	if err := f.p.trouble("list", dir); err != nil {
		return nil, err
	}
	return f.Store.List(ctx, dir, after, limit)
}

func (f faulty) Put(ctx context.Context, key string, size int64, body io.Reader) error {
	f.p.calls.Add(1)
	if err := f.p.trouble("put", key); err != nil {
		return err
	} else if f.p.broken.Load() {
		return errInjected
	}
	if err := f.Store.Put(ctx, key, size, body); err != nil {
		return err
	}
	return f.p.trouble("answer", key)
}

func (f faulty) Delete(ctx context.Context, key string) error {
	if err := f.p.trouble("delete", key); err != nil {
		return err
	}
	return f.Store.Delete(ctx, key)
}

// Client implements Credentials, with no network.
func (w *world) Client(string) *http.Client { return &http.Client{Transport: w} }

func (w *world) RoundTrip(req *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	var p *packager
	switch w.locked(func() { p = w.packagers[req.URL.Host] }); {
	case p != nil:
		p.Handler().ServeHTTP(answer, httptest.NewRequest(req.Method, req.URL.String(), nil))
	case req.URL.Host == "store":
		w.serveCopy(answer, req.FormValue("digest"))
	default:
		return nil, errors.New("connection refused")
	}
	return answer.Result(), nil
}

func (w *world) serveCopy(answer io.Writer, digest string) {
	for track := range w.ch.Tracks {
		copies := [][]byte{initBytes(track)}
		for n := w.floor(); n < w.now(); n++ {
			copies = append(copies, segmentBytes(track, n))
		}
		for _, b := range copies {
			if outcome.Of(b).Digest.String() == digest {
				_, _ = answer.Write(b)
			}
		}
	}
}

// files returns a region's objects by key.
func (w *world) files(region string) map[string]string {
	files, dir := map[string]string{}, os.DirFS(w.region(region).Archive.Dir)
	w.must(fs.WalkDir(dir, ".", func(key string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		b, err := fs.ReadFile(dir, key)
		files[key] = string(b)
		return err
	}))
	return files
}

func (w *world) path(region, key string) string {
	return filepath.Join(w.region(region).Archive.Dir, key)
}

func (w *world) verify(region string, repair bool) Report {
	w.t.Helper()
	v, err := NewVerifier(w.cluster, *w.region(region), w, repair)
	w.must(err)
	report, err := v.Verify(w.t.Context(), w.ch)
	w.must(err)
	return report
}

// endAfter makes the channel end, in mid-span.
func (w *world) endAfter(spans int64) { w.ch.End = w.ch.First + spans*testSpan + 1 }

// expectWhole checks that the regions hold the same files, with every slot of the ended channel.
func (w *world) expectWhole(regions ...string) {
	w.t.Helper()
	for _, region := range regions {
		if r := w.verify(region, false); r.From != w.ch.First || r.To != w.ch.End || len(r.Findings) > 0 {
			w.t.Fatalf("%s should hold slots %d to %d: %+v", region, w.ch.First, w.ch.End, r)
		}
		own := &shelf{Reader: blob.NewFolder(w.region(region).Archive.Dir)}
		for n := w.ch.First; n < w.ch.End; n++ {
			w.must(errors.Join(w.holds(own, 0, n), w.holds(own, 1, n)))
		}
		if !maps.Equal(w.files(region), w.files(regions[0])) {
			w.t.Fatalf("the files of %s and %s differ", region, regions[0])
		}
	}
}
