package watch

import (
	"cmp"
	"context"
	"net/http"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/internal/verify/judge"
)

// archiveOf returns a reader of the archive that one packager finds. Unlike its viewers' address, that never answers from a store or a cache.
func archiveOf(p config.Packager, creds *pki.Credentials) *reader.Reader {
	return &reader.Reader{Reader: blob.Remote{Client: creds.Client(p.Name), URL: "https://" + p.Address}}
}

// readArchived returns a read for each region whose archive gives a segment. A store that is short of room may leave a copy to those.
func (w *Watcher) readArchived(ctx context.Context, ch *channel, l *log, e judge.Entry) (reads []judge.Read) {
	w.target.mu.RLock()
	planned := w.target.planned[ch.Name]
	w.target.mu.RUnlock()
	if planned == nil {
		return nil
	}
	for _, origin := range w.living(ch) {
		sent := Now()
		body, err := w.target.archivedSegment(ctx, origin, planned, planned.Track(ch.Tracks[l.track].Name), e.Slot)
		if err == nil {
			read := readOf(reply{sent: sent, got: Now(), status: http.StatusOK, body: body}, e.Slot, origin, judge.AtEnd)
			read.Copy, read.Archived, read.Essence = true, true, l.essence(e, body)
			reads = append(reads, read)
		}
	}
	return reads
}

func (t *Target) archivedSegment(ctx context.Context, origin int, ch *config.Channel, track int, slot int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	archive := t.archives[t.Cluster.Origins[origin].Name]
	if archive == nil || track < 0 {
		return nil, blob.ErrNotFound
	}
	x, err := archive.IndexFrom(ctx, ch, object.SpanStart(ch, t.span, slot))
	if err != nil || track >= x.Tracks() {
		return nil, cmp.Or(err, blob.ErrNotFound)
	}
	segment, found := x.Track(track).Find(slot)
	if !found {
		return nil, blob.ErrNotFound
	}
	return archive.Segment(ctx, ch, x, track, segment)
}
