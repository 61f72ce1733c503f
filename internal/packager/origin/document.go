package origin

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/zeebo/xxh3"

	"lockstep/internal/config"
	"lockstep/internal/manifest"
	"lockstep/internal/packager/web"
)

// body is a manifest in one encoding.
type body struct {
	bytes []byte
	etag  string
}

// document is one live manifest for one slot. Each encoding is made when it is first asked for.
type document struct {
	plain, gzipped     body
	rendered, deflated sync.Once
}

// newDocuments makes room for the master, the MPD, and each track's playlist and delta update.
func newDocuments(ch *config.Channel) []document {
	return make([]document, int(media)+2*len(ch.Tracks))
}

// live answers with a manifest of the live window. After the first request for a slot it takes no
// lock and allocates nothing.
func (c *channel) live(s *state, q *request) web.Response {
	i := int(q.kind) + 2*int(q.track)
	if q.skip {
		i++
	}
	d := &s.documents[i]
	d.rendered.Do(func() {
		d.plain = c.render(q, manifest.Listing{
			Channel: s.Channel, Inits: s.Inits, Rows: s.Rows, Run: s.Run, Backups: s.backups, Ended: s.ended(),
		})
	})
	if !q.gzip {
		return q.manifest(&d.plain, c.life(s, q))
	}
	d.deflated.Do(func() { d.gzipped = d.plain.compress() })
	return q.manifest(&d.gzipped, c.life(s, q))
}

func (c *channel) render(q *request, l manifest.Listing) body {
	c.origin.Stats.Rendered.Add(1)
	switch q.kind {
	case master:
		return newBody(manifest.Master(l))
	case mpd:
		return newBody(manifest.MPD(l))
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
func newBody(b []byte) body { return body{b, `"` + strconv.FormatUint(xxh3.Hash(b), 36) + `"`} }

var compressors = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}

func (b *body) compress() body {
	var out bytes.Buffer
	w := compressors.Get().(*gzip.Writer)
	defer compressors.Put(w)
	w.Reset(&out)
	_, _ = w.Write(b.bytes) // a bytes.Buffer cannot fail
	_ = w.Close()
	return newBody(slices.Clone(out.Bytes()))
}
