package origin

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/gzip"
	"github.com/zeebo/xxh3"

	"lockstep/internal/base/flight"
	"lockstep/internal/base/spare"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/web"
)

// body is a manifest in one encoding.
type body struct {
	bytes   []byte
	etag    string
	passing bool     // it may be otherwise soon, and is not kept
	empty   bool     // the output's filter leaves nothing to play, so there are no bytes
	plan    *cutPlan // in place of bytes: what a name in manifest.CutFolder stands for
}

// document is one live manifest for one slot. Each encoding is made when it is first asked for.
type document struct {
	plain, gzipped     body
	rendered, deflated sync.Once

	ownPlain, ownGzipped atomic.Pointer[windowBody] // in place of those, on an output with its own window
}

// trackDocuments is a track's playlist and I-frame playlist, each whole and as a delta update.
const trackDocuments = 4

// documents is the live manifests for one slot, of each output that has been asked for any.
type documents struct{ byOutput sync.Map }

// outputDocuments is those of one output: the master, the MPD, each track's, the final MPD, and last the MPD of a window that has closed.
type outputDocuments struct {
	all      []atomic.Pointer[document] // viewers ask for few of them
	excluded outcome.TrackSet           // by its filter
	hidesAny bool                       // of the window's slots, by a blackout

	thumbnails sync.Map // the playlists of those, by track

	cutOnce     sync.Once
	earlyStarts map[manifest.TrackSegment]timeline.Slot // see awaited
}

func (s *state) documentsOf(out *output) *outputDocuments {
	found, ok := s.documents.byOutput.Load(out)
	if !ok {
		all := make([]atomic.Pointer[document], int(media)+trackDocuments*len(s.Channel.Tracks)+2)
		found, _ = s.documents.byOutput.LoadOrStore(out, &outputDocuments{all: all, excluded: out.Filter.Excluded(s.Channel), hidesAny: manifest.HidesAny(s.Rows, s.Inits, out.Name)})
	}
	return found.(*outputDocuments)
}

// at returns a document, which it makes if it is the first to ask.
func (o *outputDocuments) at(i int) *document {
	if o.all[i].Load() == nil {
		o.all[i].CompareAndSwap(nil, new(document))
	}
	return o.all[i].Load()
}

// document returns the place of q's manifest among an output's.
func (q *request) document() int {
	i := int(q.kind) + trackDocuments*int(q.track)
	if q.skip {
		i += 2
	}
	return i
}

var unrendered = web.Text(http.StatusServiceUnavailable, "this manifest could not be rendered; the packager's log says why")

// live answers with a manifest of the live window. After the first request for a slot it takes no
// lock and allocates nothing.
func (c *channel) live(s *state, q *request) web.Response {
	i, l, own := q.document(), s.listing(q), s.documentsOf(q.output)
	if q.kind.isPlaylist() && !l.HasPlaylist(int(q.track)) {
		return notCarried
	}
	if q.finalMPD {
		i = len(own.all) - 2
	} else if q.kind == mpd && s.closed(c.origin.options.Now) {
		i, l.Form = len(own.all)-1, manifest.Recording
	}
	d := own.at(i)
	if q.thumbnail {
		kept, _ := own.thumbnails.LoadOrStore(q.track, new(document))
		d = kept.(*document)
	}
	d.rendered.Do(func() {
		_ = flight.Contain(func() error { d.plain = c.render(q, l); return nil }) // a failure leaves no bytes
	})
	if d.plain.empty {
		return filteredOut
	}
	if d.plain.bytes == nil {
		return unrendered
	}
	if !q.gzip {
		return q.manifest(&d.plain, c.life(s, q))
	}
	d.deflated.Do(func() { d.gzipped = d.plain.compress() })
	return q.manifest(&d.gzipped, c.life(s, q))
}

// closed reports whether an ended channel's last window has expired by a DASH player's clock. A dynamic
// MPD would then offer nothing, so latecomers get the window as a recording, which is what HLS gives them.
func (s *state) closed(now func() timeline.Instant) bool {
	return s.ended() && s.clock(now).Sub(s.Channel.Start(s.Edge+1)) > manifest.Depth(s.Channel, int64(len(s.Rows)))
}

func (c *channel) render(q *request, l manifest.Listing) body {
	c.origin.Stats.Rendered.Add(1)
	switch q.kind {
	case master:
		return newBody(manifest.Master(l))
	case mpd:
		l.Wrapping = q.wrapping
		return newBody(manifest.MPD(l))
	case iFrames:
		if q.thumbnail {
			return newBody(manifest.Thumbnails(l, int(q.track)))
		}
		return newBody(manifest.IFrames(l, int(q.track), q.skip))
	default:
		return newBody(manifest.Media(l, int(q.track), q.skip))
	}
}

func (q *request) manifest(b *body, cacheControl string) web.Response {
	contentType := "application/vnd.apple.mpegurl"
	if q.kind == mpd {
		contentType = "application/dash+xml"
	}
	return web.Response{
		Status: http.StatusOK, Type: contentType, CacheControl: cacheControl,
		ETag: b.etag, Body: b.bytes, Negotiated: true, Gzipped: q.gzip,
	}
}

// newBody tags bytes with their hash, so that a tag means the same in every region.
func newBody(b []byte) body {
	return body{bytes: b, empty: b == nil, etag: `"` + strconv.FormatUint(xxh3.Hash(b), 36) + `"`}
}

var compressors = spare.New(func() *gzip.Writer { return gzip.NewWriter(nil) })

func (b *body) compress() body {
	var out bytes.Buffer
	w := compressors.Get()
	defer compressors.Put(w)
	w.Reset(&out)
	_, _ = w.Write(b.bytes) // a bytes.Buffer cannot fail
	_ = w.Close()
	return newBody(slices.Clone(out.Bytes()))
}
