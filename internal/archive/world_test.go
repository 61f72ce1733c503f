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

	"github.com/prometheus/procfs"

	"lockstep/internal/archive/audit"
	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/archive/spread"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/segments"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
)

const (
	testSpan = 5
	spanTime = testSpan * 2 * time.Second
)

var errInjected = errors.New("injected fault")

// world is three regions of two packagers on real folders, under a fake clock. It plays the stores:
// a slot is decided when it ends, and freed when two regions have archived it.
type world struct {
	lastPeriods map[string]outcome.Bookmark // what each region's packagers know; set before they start

	t       *testing.T
	cluster *config.Cluster
	ch      *config.Channel
	gap     func(track int, n timeline.Slot) bool
	named   [2][]byte                  // if set, the init segment and the record that gaps name
	record  func(timeline.Slot) []byte // if set, the one that the lead track names
	init    func(timeline.Slot) []byte // if set, the first track's init segment

	keepsVersions bool // every archive is a bucket that does

	mu             sync.Mutex
	packagers      map[string]*packager
	archived       map[string]report // by region
	freed          timeline.Slot
	keptByOne      reconcile.Slots // below the low watermark
	log            *book
	id             string                   // the cluster's
	lost           timeline.Slot            // the stores have nothing below, whatever is archived
	decided        config.Takedowns         // in the stores' books
	lostStateFirst bool                     // the stores no longer know the first init segments
	emptied        atomic.Bool              // every store says that it has no copy, whatever its low watermark
	storesBehind   atomic.Bool              // with their live work
	watched        []int                    // tracks that packagers have in memory, even then
	keep           bool                     // the stores free nothing
	ahead          map[string]timeline.Slot // low watermarks that single stores give an operator
	late           lateBook
	mounted        []*procfs.MountInfo // every host's mount points
	fault          func(region, op, key string) error
	says           func(node string, track int, n timeline.Slot, truth *store.TrackReport) // edits what a store tells an operator
}

// inWorld runs a test with a channel that starts in mid-span.
func inWorld(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		// A bubble's clock starts in the past, where timeline.Mono is negative.
		time.Sleep(time.Until(time.Date(2200, 1, 1, 0, 0, 4, 0, time.UTC)))
		w := &world{t: t, packagers: map[string]*packager{}, archived: map[string]report{}, id: "ours"}
		w.gap = func(track int, n timeline.Slot) bool { return n%11 == 0 || track == 1 && n%7 == 0 }
		w.log = &book{w: w}
		w.ch = testChannel("news", time.Now())
		w.cluster = &config.Cluster{ArchiveSpan: testSpan, Channels: []*config.Channel{w.ch}}
		dir := t.TempDir()
		for _, name := range []string{"a", "b", "c"} {
			w.cluster.Regions = append(w.cluster.Regions, config.Region{
				Name: name, Archive: config.Archive{Dir: filepath.Join(dir, name)},
				Packagers: []config.Packager{{Name: name + "1", Address: name + "1", Region: name}, {Name: name + "2", Address: name + "2", Region: name}},
			})
		}
		defer func() {
			w.stop(slices.Collect(maps.Keys(w.packagers))...)
			time.Sleep(time.Hour) // for the calls that were abandoned
		}()
		test(w)
		w.inject(nil)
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

// initBytes is the init segment of a slot. It changes now and then, as when encoders differ.
func (w *world) initBytes(track int, n timeline.Slot) []byte {
	if w.init != nil && track == 0 {
		return w.init(n)
	}
	return fmt.Appendf(nil, "init %d of %d", (n-w.ch.First)/13%2, track)
}

func (w *world) value(track int, n timeline.Slot) outcome.Value {
	v := outcome.Of(segmentBytes(track, n))
	v.Init = outcome.DigestOf(w.initBytes(track, n))
	return v
}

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

func (w *world) lowWatermark() timeline.Slot {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.freed = max(w.freed, w.ch.First, w.lost)
	byID := map[uint64]timeline.Slot{}
	for _, r := range w.archived {
		byID[r.id] = max(byID[r.id], r.below)
	}
	if marks := slices.Sorted(maps.Values(byID)); len(marks) >= 2 && !w.keep {
		w.freed = max(w.freed, marks[len(marks)-2])
	}
	return w.freed
}

func (w *world) below(region string) (below timeline.Slot) {
	w.locked(func() { below = w.archived[region].below })
	return below
}

// rows is the truth. The holders differ between callers, as they do between stores.
func (w *world) rows(from, to timeline.Slot, holders outcome.SiteSet) []outcome.Row {
	var rows []outcome.Row
	for n := from; n < to; n++ {
		row := outcome.Row{From: n, To: n + 1, Tracks: make([]outcome.Choice, len(w.ch.Tracks))}
		for track := range row.Tracks {
			choice := &row.Tracks[track]
			if choice.Marks = w.ch.MarksAt(track, n); !w.ch.Carries(track, n) {
				choice.Marks = outcome.Absent
			} else if !w.gap(track, n) {
				choice.Value, choice.Holders = w.value(track, n), holders
			} else if w.named[0] != nil {
				choice.Names = outcome.NamesOf(outcome.DigestOf(w.named[0]), outcome.DigestOf(w.named[1]))
			}
		}
		if w.record != nil {
			row.Tracks[w.ch.Lead()].Names = outcome.NamesOf(outcome.Digest{}, outcome.DigestOf(w.record(n)))
		}
		rows = append(rows, row)
	}
	return rows
}

func (w *world) region(name string) *config.Region { return &w.cluster.Regions[name[0]-'a'] }

// owner returns the first owner of the world's channel in a region.
func (w *world) owner(region string) string { return w.cluster.Owners(region, w.ch)[0] }

// packager is one running Archive, its view of the stores, and its faulty disk.
type packager struct {
	*Archive
	w           *world
	name        string
	region      string
	end         func()
	broken      atomic.Bool // its own writes fail
	silent      atomic.Bool // to other packagers
	cutOff      atomic.Bool // from the stores
	fetched     atomic.Int64
	gets, lists atomic.Int64 // of its own archive

	delays atomic.Bool               // its next write of the canary is given up
	late   atomic.Pointer[lateWrite] // which may yet land

	finds      atomic.Pointer[uint64] // the archive that it last said it finds
	cannotRead atomic.Bool            // that is its last word on the channel
	reportsOn  atomic.Uint64          // the archive of the report that it would repeat

	lastWord         atomic.Int64 // the slot below which it last said that the archive holds all
	alsoFrom, alsoTo atomic.Int64 // its last word on what lies beyond the holes
}

type lateWrite struct {
	key  string
	body []byte
}

func (w *world) start(names ...string) (last *packager) {
	w.log.follow()
	for _, name := range names {
		p := &packager{w: w, name: name, region: name[:1]}
		last = p
		var err error
		open := func(at config.Archive) (blob.Store, error) {
			return blob.Abandoning(faulty{blob.NewFolder(at.Dir), p}), nil
		}
		openAll := func(at config.Archive) (blob.Store, error) { return spread.OpenWith(open, at) }
		p.Archive, err = newOn(openAll, config.Fixed(w.cluster), share{w.log, p}, name, stores{p}, w, slog.New(slog.DiscardHandler))
		w.must(err)
		p.mounts = func() map[string]mount {
			var table []*procfs.MountInfo
			w.locked(func() { table = w.mounted })
			return visibleMounts(table)
		}
		p.HoldersBehind = func(*config.Channel, timeline.Slot) bool { return w.storesBehind.Load() }
		p.confirmed = func() bool { return !w.log.down.Load() }
		ctx, cancel := context.WithCancel(context.Background())
		var running sync.WaitGroup
		p.end = func() { cancel(); running.Wait() }
		w.locked(func() { w.packagers[name] = p })
		running.Go(func() { p.Run(ctx) })
	}
	return last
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
	if s.cutOff.Load() || !reconcile.Range(from, max(to, from+1)).Within(s.Stored(s.w.ch)) || to > s.w.now() {
		return nil, false
	}
	return s.w.rows(from, to, outcome.SiteSet(s.region[0]%7)), true
}

func (s stores) LastPeriod(*config.Channel) (outcome.Bookmark, bool) {
	mark, known := s.w.lastPeriods[s.region]
	return mark, known
}

func (s stores) LowWatermark(ch *config.Channel) timeline.Slot {
	if s.cutOff.Load() {
		return ch.First
	}
	return s.w.lowWatermark()
}

func (s stores) Stored(ch *config.Channel) (slots reconcile.Slots) {
	s.w.locked(func() { slots = s.w.keptByOne })
	return slots.Union(reconcile.Range(s.LowWatermark(ch), config.Forever))
}

func (s stores) End(ch *config.Channel) timeline.Slot {
	if ch.Name == s.w.ch.Name {
		return s.w.ch.End
	}
	return ch.End
}

func (s stores) Init(_ *config.Channel, name outcome.InitName) []byte {
	if s.cutOff.Load() || s.w.lostStateFirst && name.Digest.IsZero() {
		return nil
	}
	return s.w.initNamed(name)
}

func (w *world) initNamed(name outcome.InitName) []byte {
	for n := w.ch.First; w.record != nil && n <= w.now(); n++ {
		if outcome.DigestOf(w.record(n)) == name.Digest {
			return w.record(n)
		}
	}
	for _, named := range w.named {
		if named != nil && outcome.DigestOf(named) == name.Digest {
			return named
		}
	}
	for _, n := range []timeline.Slot{w.ch.First, w.ch.First + 13} {
		if init := w.initBytes(name.Track, n); name.Digest.IsZero() || outcome.DigestOf(init) == name.Digest {
			return init
		}
	}
	return nil
}

// Segments gives only a part of every other run.
func (s stores) Segments(ctx context.Context, run []segments.Decided, _ *segments.Scratch) (bodies [][]byte, err error) {
	if run[0].Slot%2 == 0 {
		run = run[:(len(run)+1)/2]
	}
	for _, d := range run {
		b, err := s.segment(ctx, d.Track, d.Slot)
		if err != nil && len(bodies) > 0 && slices.Contains(s.w.watched, run[0].Track) {
			break
		} else if err != nil {
			return nil, err
		}
		bodies = append(bodies, b)
	}
	return bodies, nil
}

func (s stores) segment(ctx context.Context, track int, n timeline.Slot) ([]byte, error) {
	time.Sleep(10 * time.Millisecond)
	_ = s.trouble("dial", "") // which can only take its time
	if s.cutOff.Load() || !s.Stored(s.w.ch).Has(n) || ctx.Err() != nil || s.trouble("find", fmt.Sprint(n)) != nil {
		return nil, io.EOF
	}
	if s.w.emptied.Load() && !slices.Contains(s.w.watched, track) {
		return nil, segments.ErrNotHeld
	}
	s.fetched.Add(1)
	if s.trouble("fetch", "") != nil {
		return segmentBytes(track, n+3), nil
	}
	return segmentBytes(track, n), nil
}

// Archived checks the report before the stores act on it: the archive has all that they have below.
func (s stores) Archived(ch *config.Channel, m wire.Archived) {
	w, id, below, keeps := s.w, m.Archive, m.Below, m.Keeps
	if ch.Name != w.ch.Name {
		return
	}
	s.cannotRead.Store(false)
	if s.reportsOn.Store(id); id == 0 {
		return
	}
	own := w.reader(s.region)
	held := w.grid().Touching(catalog.Held(ch, testSpan, ch.Holds))
	var before report
	if w.locked(func() { before = w.archived[s.region] }); before.id != id || before.keeps != keeps || before.holds != ch.HoldsID() {
		before.below = ch.First
	}
	for n := max(before.below, w.lowWatermark()); n < below; n++ {
		for track := range ch.Tracks {
			err := w.holds(own, track, n)
			erased := errors.Is(err, object.ErrTakenDown) && s.config.Takedowns().Touch(ch, n, n+1)
			expired := errors.Is(err, blob.ErrNotFound) && (w.emptied.Load() || keeps != 0 && time.Since(ch.Start(n)) > keeps && !held.Overlaps(n, n+1))
			if err != nil && !expired && !erased {
				w.t.Errorf("%s claims slot %d: %v", s.region, n, err)
			}
		}
	}
	s.lastWord.Store(below)
	s.checkBeyondHoles(m.Verified.Minus(reconcile.Range(0, below)))
	w.locked(func() { w.archived[s.region] = report{id, max(before.below, below), keeps, ch.HoldsID()} })
}

func (s stores) Unreadable(ch *config.Channel) {
	if ch.Name == s.w.ch.Name {
		s.reportsOn.Store(0)
		s.cannotRead.Store(true)
	}
}

func (s stores) Claimed(id uint64) { s.finds.Store(&id) }

// checkBeyondHoles checks that the archive has the newest of those ranges.
func (s stores) checkBeyondHoles(verified reconcile.Slots) {
	var from, to timeline.Slot
	if len(verified) > 0 {
		from, to = verified[len(verified)-2], verified[len(verified)-1]
	}
	w := s.w
	own := w.reader(s.region)
	for n := max(from, s.alsoTo.Load()); n < to; n++ {
		err := errors.Join(w.holds(own, 0, n), w.holds(own, 1, n))
		if err != nil && !errors.Is(err, blob.ErrNotFound) && !errors.Is(err, object.ErrTakenDown) {
			w.t.Errorf("%s claims slot %d, beyond its holes: %v", s.region, n, err)
		}
	}
	s.alsoFrom.Store(from)
	s.alsoTo.Store(to)
}

// report is a region's last word to the stores.
type report struct {
	id    uint64
	below timeline.Slot
	keeps time.Duration
	holds uint64
}

func (w *world) holds(s *reader.Reader, track int, n timeline.Slot) error {
	ctx := context.Background()
	x, err := s.IndexOver(ctx, w.ch, n, object.SpanStart(w.ch, testSpan, n))
	if err != nil {
		return err
	}
	if !w.ch.Carries(track, n) {
		return nil
	}
	seg, ok := x.Track(track).Find(n)
	if ok == w.gap(track, n) {
		return errors.New("the index is wrong about the gap")
	} else if !ok {
		return nil
	}
	b, err := s.Segment(ctx, w.ch, x, track, seg)
	if err == nil && string(b) != string(segmentBytes(track, n)) {
		return errors.New("wrong bytes")
	} else if err == nil {
		_, err = s.Init(ctx, w.ch, track, seg.Init)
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
	f.p.gets.Add(1)
	if err := f.p.trouble("get", key); err != nil {
		return nil, err
	}
	return f.Store.Get(ctx, key, offset, length)
}

func (f faulty) List(ctx context.Context, dir, after string, limit int) ([]string, error) {
	f.p.lists.Add(1)
	if err := f.p.trouble("list", dir); err != nil {
		return nil, err
	}
	return f.Store.List(ctx, dir, after, limit)
}

func (f faulty) Put(ctx context.Context, key string, size int64, body io.Reader) error {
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

func (f faulty) Replace(ctx context.Context, key string, size int64, body io.Reader) error {
	if err := f.p.trouble("put", key); err != nil {
		return err
	}
	if strings.Contains(key, "/canaries/") && f.p.delays.Swap(false) {
		b, err := io.ReadAll(body)
		f.p.late.Store(&lateWrite{key, b})
		return errors.Join(err, context.DeadlineExceeded)
	}
	return f.Store.Replace(ctx, key, size, body)
}

func (f faulty) Delete(ctx context.Context, key string) error {
	if err := f.p.trouble("delete", key); err != nil {
		return err
	}
	return f.Store.Delete(ctx, key)
}

func (w *world) ClusterID() string { return w.id }

// Client implements Credentials, with no network.
func (w *world) Client(string) *http.Client { return &http.Client{Transport: w} }

func (w *world) RoundTrip(req *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	var p *packager
	switch w.locked(func() { p = w.packagers[req.URL.Host] }); {
	case p != nil && p.silent.Load():
		<-req.Context().Done()
		return nil, req.Context().Err()
	case p != nil:
		p.Handler().ServeHTTP(answer, httptest.NewRequestWithContext(req.Context(), req.Method, req.URL.String(), nil))
	case strings.HasPrefix(req.URL.Host, "store"):
		if !w.serveLate(answer, req) {
			w.serveStore(answer, req)
		}
	default:
		return nil, errors.New("connection refused")
	}
	return answer.Result(), nil
}

// reader reads a region's archive as it is, with no faults.
func (w *world) reader(region string) *reader.Reader {
	store, _ := spread.OpenWith(func(at config.Archive) (blob.Store, error) { return blob.NewFolder(at.Dir), nil }, w.region(region).Archive)
	return &reader.Reader{Reader: store}
}

// files returns a region's objects by key, less its notes on itself.
func (w *world) files(region string) map[string]string {
	files, dir := map[string]string{}, os.DirFS(w.region(region).Archive.Dir)
	w.must(fs.WalkDir(dir, ".", func(key string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.HasPrefix(key, ownership.Dir) || key[0] == '.' {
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

func (w *world) verify(region string, repair bool) audit.Report {
	w.t.Helper()
	return w.verifyAs(w.ch, region, repair)
}

func (w *world) verifyAs(ch *config.Channel, region string, repair bool) audit.Report {
	w.t.Helper()
	v, err := audit.NewVerifier(w.t.Context(), w.cluster, *w.region(region), w, repair)
	w.must(err)
	report, err := v.Verify(w.t.Context(), ch)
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
		own := w.reader(region)
		for n := w.ch.First; n < w.ch.End; n++ {
			w.must(errors.Join(w.holds(own, 0, n), w.holds(own, 1, n)))
		}
		if ours, theirs := w.files(region), w.files(regions[0]); !maps.Equal(ours, theirs) {
			for key, b := range ours {
				if theirs[key] == b {
					delete(ours, key)
					delete(theirs, key)
				}
			}
			w.t.Fatalf("%s and %s differ in %v and %v", region, regions[0], slices.Sorted(maps.Keys(ours)), slices.Sorted(maps.Keys(theirs)))
		}
	}
}
