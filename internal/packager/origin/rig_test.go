package origin_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/gzip"

	"lockstep/internal/base/span"
	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager"
	"lockstep/internal/packager/origin"
	"lockstep/internal/packager/secrets"
	"lockstep/internal/packager/segments"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
	"lockstep/internal/protect/wrapping"
	"lockstep/internal/protocol/presentation"
)

const (
	window                 = 10
	age      timeline.Slot = 100_000 // slots before the test starts
	playlist               = "/live/news/360p/media.m3u8"
	mpd                    = "/live/news/manifest.mpd"
	master                 = "/live/news/master.m3u8"
)

// rig is an Origin and its Reader on a simulated clock. The rig itself plays the core, the stores and
// the archive.
type rig struct {
	*testing.T
	origin      *origin.Origin
	secrets     secrets.Files
	credentials string // the folder with the wrapping key
	ch          *config.Channel
	inits       [][]byte
	record      []byte // the presentation record that Views have
	started     time.Time
	edge        timeline.Slot // of the last View; the first test slot is ch.First+age

	asks, storeReads, archiveReads, rowsRead, initsRead atomic.Int64
	polls                                               atomic.Int64 // those of the asks that were not for a blocking reload

	era      atomic.Uint64 // the archive's
	cutOff   atomic.Bool
	keepsAll bool // the cluster file wants even what has expired
	alike    bool // every slot has the same outcome, which spares hashing a long history

	bytesOf   func(track int, n timeline.Slot) []byte
	leadNames func(timeline.Slot) outcome.Names    // if set, of the first track's outcomes
	leadCues  func(timeline.Slot) outcome.Cues     // likewise; the parts of a segment must have the same
	tracksAt  func(timeline.Slot) []outcome.Choice // if set, in place of all other settings of outcomes
	takedowns config.Takedowns

	statedSize uint32 // if set, Rows says so of the first track's segments

	named        outcome.Inits // in the archive, beside each track's first
	unfedArchive bool
	elsewhere    timeline.Slot // the rows below it are only in a region that answers nothing

	mu           sync.Mutex
	gaps         map[timeline.Slot]bool
	formats      map[timeline.Slot]uint8            // of the slates of the first track
	names        map[timeline.Slot][3]outcome.Names // of gaps, by track
	unfed        bool                               // its gaps are marked so
	lowWatermark timeline.Slot                      // the stores have freed what lies below
	expired      timeline.Slot                      // and so has the archive
	deleted      span.Map[struct{}]                 // by every archive, though the cluster file keeps it now
	probing      time.Duration                      // how long the archives take to tell that
	stuck        chan struct{}                      // if set, reads of the archive wait for it
}

func newChannel() *config.Channel { return newChannelOf(timeline.NewRatio(2, 1)) }

func newChannelOf(segment timeline.Ratio) *config.Channel {
	ch := &config.Channel{Name: "news", Epoch: time.Unix(0, 0), Segment: segment, End: config.Forever}
	ch.First = ch.SlotAt(time.Now()) - 1 - age
	video, _ := timeline.NewGrid(ch.Segment, timeline.NewRatio(30000, 1001), timeline.Ratio{}, 0)
	audio, _ := timeline.NewGrid(ch.Segment, timeline.NewRatio(375, 8), timeline.Ratio{}, 48000)
	ch.Tracks = []config.Track{
		{Name: "360p", Kind: config.Video, Grid: video, Bitrate: 100_000, Width: 640, Height: 360},
		{Name: "audio", Kind: config.Audio, Grid: audio, Bitrate: 32_000},
	}
	return ch
}

// simulate runs a test on a simulated clock, with a channel of 2 s segments and no View yet.
func simulate(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) { test(newRig(t, newChannel())) })
}

func newRig(t *testing.T, ch *config.Channel) *rig {
	r := &rig{T: t, ch: ch, started: time.Now(), edge: ch.First + age, gaps: map[timeline.Slot]bool{}}
	r.bytesOf, r.record = segmentBytes, newestRecord
	r.inits = [][]byte{picture.Init(ch, 0), picture.Init(ch, 1)}
	r.start()
	return r
}

// start gives the rig a new Origin, which knows nothing yet.
func (r *rig) start() {
	t, ch := r.T, r.ch
	r.origin = origin.New(t.Context(), origin.Options{
		Wrapping: wrapping.In(r.credentials),
		Cluster:  &config.Cluster{Channels: []*config.Channel{ch}, ArchiveSpan: config.DefaultArchiveSpan}, Core: r, Reader: segments.NewCache(t.Context(), r, segments.NoKeeper{}, 1<<20), Now: r.now,
		Secrets: &r.secrets, Takedowns: func() config.Takedowns { return r.takedowns },
		Confirmed: func() bool { return !r.cutOff.Load() }, ArchiveEra: func(string) uint64 { return r.era.Load() },
		Deleted: func(ctx context.Context, _ *config.Channel, from, to timeline.Slot) (deleted, doubted span.Set[timeline.Slot]) {
			if r.probing > 0 {
				select {
				case <-time.After(r.probing):
				case <-ctx.Done():
					return nil, span.Range(from, to)
				}
			}
			for _, gone := range r.deleted.Within(from, to) {
				deleted = deleted.Union(span.Range(gone.From, gone.To))
			}
			return deleted, nil
		},
	})
	r.origin.Publish(packager.View{Channel: ch, FreshUntil: -1}) // as an owner does when it starts
}

var newestRecord = (&presentation.Record{Version: outcome.Newest}).Encode()

// openGate has every slot name a record of this release. Otherwise they are as an earlier one decided them.
func (r *rig) openGate() { r.nameRecord(newestRecord) }

func (r *rig) nameRecord(coded []byte) {
	name := outcome.InitName{Digest: outcome.DigestOf(coded)}
	r.record, r.named = coded, r.named.With(name, coded)
	r.leadNames = func(timeline.Slot) outcome.Names { return outcome.NamesOf(outcome.Digest{}, name.Digest) }
}

func (r *rig) now() timeline.Instant {
	return timeline.Instant{Mono: time.Second + time.Since(r.started), Wall: time.Now()}
}

// pass lets time go by.
func (r *rig) pass(d time.Duration) {
	const sweepEvery = 10 * time.Millisecond
	for ; d > 0; d -= sweepEvery {
		time.Sleep(min(d, sweepEvery))
		r.origin.Sweep()
	}
	synctest.Wait()
}

func (r *rig) view(lease time.Duration) packager.View {
	from := max(r.ch.First, r.ch.SegmentStart(r.edge+1)-r.ch.Slots(window))
	var before *outcome.Cues
	if from > r.ch.First && r.leadCues != nil {
		before = new(r.leadCues(from - 1))
	}
	return packager.View{
		Channel: r.ch, Edge: r.edge, Rows: r.rows(from, r.edge+1), Before: before,
		Inits:       outcome.Inits{{Track: 0}: r.inits[0], {Track: 1}: r.inits[1], {Digest: outcome.DigestOf(r.record)}: r.record},
		PeriodStart: r.ch.First, PeriodKnown: true, FreshUntil: r.now().Mono + lease,
	}
}

// publish moves the edge on by some slots, with a View that is fresh for so long from now.
func (r *rig) publish(slots timeline.Slot, lease time.Duration) {
	r.edge += slots
	r.origin.Publish(r.view(lease))
	synctest.Wait()
}

func segmentBytes(track int, n timeline.Slot) []byte {
	return fmt.Appendf(nil, "track %d slot %d", track, n)
}

func (r *rig) choice(track int, n timeline.Slot) outcome.Choice {
	if r.tracksAt != nil {
		return r.tracksAt(n)[track]
	}
	choice := r.unnamedChoice(track, n)
	if track == 0 && r.leadNames != nil {
		choice.Names = r.leadNames(n)
	}
	if track == 0 && r.leadCues != nil {
		choice.Cues = r.leadCues(n)
	}
	return choice
}

func (r *rig) unnamedChoice(track int, n timeline.Slot) outcome.Choice {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.gaps[n] {
		return outcome.Choice{Marks: (outcome.SlateIn(r.formats[n]) | outcome.Unfed.If(r.unfed)).If(track == 0), Names: r.names[n][track]}
	}
	return outcome.Choice{Value: outcome.Of(r.bytesOf(track, n))}
}

func (r *rig) rows(from, to timeline.Slot) (rows []outcome.Row) {
	for n := from; n < to; n++ {
		if r.tracksAt != nil {
			rows = append(rows, outcome.Row{From: n, To: n + 1, Tracks: slices.Clone(r.tracksAt(n))})
			continue
		}
		if r.alike && n > from {
			rows = append(rows, outcome.Row{From: n, To: n + 1, Tracks: slices.Clone(rows[0].Tracks)})
			continue
		}
		row := outcome.Row{From: n, To: n + 1, Tracks: []outcome.Choice{r.choice(0, n), r.choice(1, n)}}
		if text := len(r.ch.Tracks) - 1; r.ch.Tracks[text].Kind == config.Text {
			row.Tracks = append(row.Tracks, r.choice(text, n))
			row.Tracks[text].Marks |= outcome.Text
		}
		rows = append(rows, row)
	}
	return rows
}

func (r *rig) LowWatermark(*config.Channel) timeline.Slot { return r.lowWatermark }

func (r *rig) HearsStores() bool { return !r.cutOff.Load() }

func (r *rig) Oldest(*config.Channel) timeline.Slot {
	if r.keepsAll {
		return r.ch.First
	}
	return r.expired
}

func (r *rig) Ask(string)         { r.asks.Add(1); r.polls.Add(1) }
func (r *rig) Await(string, bool) { r.asks.Add(1) }

func (r *rig) readArchive(ctx context.Context, n timeline.Slot) error {
	if r.stuck != nil {
		select {
		case <-r.stuck:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if n < r.expired {
		return origin.ErrExpired
	}
	return nil
}

type nearby struct{}

func (r *rig) Nearby(ctx context.Context) context.Context {
	return context.WithValue(ctx, nearby{}, true)
}

func (r *rig) Rows(ctx context.Context, _ *config.Channel, from, to timeline.Slot) ([]outcome.Row, error) {
	if from < r.elsewhere {
		if ctx.Value(nearby{}) != nil {
			return nil, segments.ErrNotNearby
		}
		<-ctx.Done()
		return nil, ctx.Err()
	}
	r.rowsRead.Add(to - from)
	rows := r.rows(from, to)
	for _, row := range rows {
		row.Tracks[0].Size = cmp.Or(r.statedSize, row.Tracks[0].Size)
	}
	if from >= r.lowWatermark && from >= r.expired {
		return rows, nil
	}
	return rows, r.readArchive(ctx, from)
}

func (r *rig) ArchivedInit(_ context.Context, _ *config.Channel, name outcome.InitName) ([]byte, error) {
	r.initsRead.Add(1)
	if r.unfedArchive {
		return nil, errors.New("no init segment is archived")
	}
	if name.Digest.IsZero() {
		return r.inits[name.Track], nil
	}
	if r.named[name] == nil {
		return nil, origin.ErrNoInit
	}
	return r.named[name], nil
}

func (r *rig) Choice(ref segments.Ref) (outcome.Choice, bool) {
	return r.choice(ref.Track, ref.Slot), ref.Slot >= r.lowWatermark
}

func (r *rig) Owners(segments.Ref) []segments.Holder { return nil }
func (r *rig) Overloaded() bool                      { return false }
func (r *rig) IsArchived(segments.Ref) bool          { return false }

func (r *rig) Holders(segments.Ref, outcome.Choice) []segments.Holder {
	client := &http.Client{Transport: r}
	return []segments.Holder{{Name: "ashford-store-1", URL: "https://store", Live: client, Low: client}}
}

// RoundTrip is the store, 20 ms away.
func (r *rig) RoundTrip(request *http.Request) (*http.Response, error) {
	r.storeReads.Add(1)
	time.Sleep(20 * time.Millisecond)
	parts := strings.Split(strings.TrimSuffix(request.URL.Path, ".m4s"), "/")
	if len(parts) < 5 { // it serves no bundles
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
	}
	track := r.ch.Track(parts[3])
	name, _ := strconv.ParseInt(parts[4], 10, 64)
	n, _ := r.ch.Tracks[track].Grid.SlotNamed(name)
	if n < r.lowWatermark || r.deleted.At(n) != nil {
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(r.bytesOf(track, n)))}, nil
}

func (r *rig) Archived(ctx context.Context, ref segments.Ref, _ bool) ([]byte, error) {
	r.archiveReads.Add(1)
	if ref.Slot >= r.lowWatermark {
		return nil, errors.New("not archived at ashford")
	}
	if err := r.readArchive(ctx, ref.Slot); err != nil || r.choice(ref.Track, ref.Slot).IsGap() {
		return nil, err
	}
	return r.bytesOf(ref.Track, ref.Slot), nil
}

func (r *rig) segmentPath(n timeline.Slot) string {
	return fmt.Sprintf("/live/news/360p/%d.m4s", r.ch.Tracks[0].Grid.Name(n))
}

func (r *rig) timeOf(n timeline.Slot) string { return r.ch.Start(n).UTC().Format(time.RFC3339) }

func reload(n timeline.Slot) string { return fmt.Sprint(playlist, "?_HLS_msn=", n) }

// call is one viewer's request.
type call struct {
	*rig
	target   string
	response atomic.Pointer[web.Response]
}

func (c *call) Reply(response web.Response) {
	if c.response.Swap(&response) != nil {
		c.Errorf("%s was answered twice", c.target)
	}
}

func gzipped(r *web.Request) { r.Gzip = true }
func busy(r *web.Request)    { r.Busy = true }

func (r *rig) send(target string, edits ...func(*web.Request)) *call {
	path, query, _ := strings.Cut(target, "?")
	request := web.Request{Path: []byte(path), Query: []byte(query), Arrived: r.now().Mono}
	for _, edit := range edits {
		edit(&request)
	}
	c := &call{rig: r, target: target}
	if response := r.origin.Serve(&request, c); !response.IsLater() {
		c.Reply(response)
	}
	return c
}

// get sends a request, and gives the store time to answer.
func (r *rig) get(target string, edits ...func(*web.Request)) *call {
	c := r.send(target, edits...)
	if synctest.Wait(); c.response.Load() == nil {
		r.pass(30 * time.Millisecond)
	}
	return c
}

func (c *call) held() *call {
	c.Helper()
	if synctest.Wait(); c.response.Load() != nil {
		c.Fatalf("%s was not held: %d %.80q", c.target, c.response.Load().Status, c.response.Load().Body)
	}
	return c
}

// is checks the status and returns the response, with its body decoded.
func (c *call) is(status int) web.Response {
	c.Helper()
	if c.response.Load() == nil {
		c.Fatalf("%s is still held, want %d", c.target, status)
	}
	response := *c.response.Load()
	if response.Status != status {
		c.Fatalf("%s: got %d %.80q, want %d", c.target, response.Status, response.Body, status)
	}
	if response.Gzipped {
		reader, err := gzip.NewReader(bytes.NewReader(response.Body))
		if err == nil {
			response.Body, err = io.ReadAll(reader)
		}
		if err != nil {
			c.Fatalf("%s: %v", c.target, err)
		}
	}
	return response
}

func (c *call) has(parts ...string) {
	c.Helper()
	for _, part := range parts {
		if body := c.is(http.StatusOK).Body; !bytes.Contains(body, []byte(part)) {
			c.Fatalf("%s lacks %q:\n%.2000s", c.target, part, body)
		}
	}
}

var sequenceTags = regexp.MustCompile(`(?:MEDIA-SEQUENCE:|SKIPPED-SEGMENTS=)(\d+)`)

// listed returns the slots [from, to) that a playlist spells out.
func (c *call) listed() (from, to timeline.Slot) {
	c.Helper()
	body := c.is(http.StatusOK).Body
	for _, match := range sequenceTags.FindAllSubmatch(body, -1) {
		n, _ := strconv.ParseInt(string(match[1]), 10, 64)
		from += n
	}
	return from, from + int64(bytes.Count(body, []byte("#EXTINF")))
}

func (c *call) lists(from, to timeline.Slot) {
	c.Helper()
	if gotFrom, gotTo := c.listed(); gotFrom != from || gotTo != to {
		c.Fatalf("%s lists [%d, %d), want [%d, %d)", c.target, gotFrom, gotTo, from, to)
	}
}

func (c *call) endsAt(edge timeline.Slot) {
	c.Helper()
	c.lists(edge+1-window, edge+1)
}

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}
