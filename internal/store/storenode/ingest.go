package storenode

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path"
	"sync"

	"lockstep/internal/cmaf"
	"lockstep/internal/pki"
	"lockstep/internal/store"
	"lockstep/internal/store/ingest"
	"lockstep/internal/store/medialog"
)

const (
	maxUploadsPerTrack = 16
)

// reader is the memory that reading one upload takes.
type reader struct {
	ingest.Inspector
	buffer [16 << 10]byte // one TLS record
}

var readers = sync.Pool{New: func() any { return new(reader) }}

// serveIngest is Interface 1 of DASH-IF's Live Media Ingest.
func (n *node) serveIngest(w http.ResponseWriter, r *http.Request) {
	note, err := n.ingest(w, r)
	status := ingestStatus(err)
	n.metrics.uploads.add(status)
	switch {
	case err != nil:
		n.complaints.Add("refused an upload: "+http.StatusText(status), "path", r.URL.Path, "from", pki.Peer(r).Name, "error", err)
		reply(w, r, status, err.Error())
	case note != "":
		reply(w, r, status, note)
	}
}

// ingest returns once the upload is durable, with a note if it was not a complete copy.
func (n *node) ingest(w http.ResponseWriter, r *http.Request) (note string, err error) {
	lineup := n.lineup.Load()
	if from := pki.Peer(r); from.Role == pki.Encoder && from.Place != lineup.site() {
		return "", refuse(http.StatusForbidden, "this certificate is for an encoder at %s; expected one at %s, since an encoder writes only to its own site", from.Place, lineup.site())
	}
	switch ext := path.Ext(r.URL.Path); {
	case r.Method == http.MethodDelete:
		return "ignored: the store frees segments itself", nil
	case r.Method != http.MethodPut && r.Method != http.MethodPost:
		w.Header().Set("Allow", "PUT, POST, DELETE")
		return "", refuse(http.StatusMethodNotAllowed, "expected PUT or POST")
	case ext == ".mpd" || ext == ".m3u8":
		_, err := lineup.channelOf(r)
		return "ignored: the cluster file describes the channel", err
	}
	ch, track, err := lineup.trackOf(r)
	if err != nil {
		return "", err
	}
	if err := n.voter.trouble(); err != nil {
		return "", err
	}
	intake := &ch.intakes[track]
	defer intake.uploads.Add(-1)
	if intake.uploads.Add(1) > maxUploadsPerTrack {
		return "", refuse(http.StatusServiceUnavailable, "track %s has %d uploads in progress, which is the limit", ch.Tracks[track].Name, maxUploadsPerTrack)
	}

	u := &upload{node: n, intake: intake, control: http.NewResponseController(w), ref: store.Ref{Channel: ch.Channel, Track: track}}
	defer u.release()
	if err := u.read(r.Body); err != nil {
		return "", err
	}
	return u.note, u.finish()
}

func (u *upload) read(body io.Reader) error {
	in := readers.Get().(*reader)
	defer readers.Put(in)
	in.Reset(&u.ref.Channel.Tracks[u.ref.Track], u)
	u.extendDeadline()
	for {
		size, readErr := body.Read(in.buffer[:])
		if err := in.Write(in.buffer[:size]); err != nil {
			return err
		}
		switch {
		case readErr == nil:
		case errors.Is(readErr, io.EOF):
			return in.Close()
		case errors.Is(readErr, os.ErrDeadlineExceeded):
			return refuse(http.StatusBadRequest, "the upload stalled; expected a segment to end within %v", u.patience())
		default:
			return refuse(http.StatusBadRequest, "the upload broke off: %w", readErr)
		}
	}
}

// ingestStatus follows section 5.3 of the specification. A 5xx means that a resend may succeed.
func ingestStatus(err error) int {
	if err == nil {
		return http.StatusOK
	}
	if r, ok := errors.AsType[refusal](err); ok {
		return r.status
	}
	switch {
	case errors.Is(err, cmaf.ErrUnsupported):
		return http.StatusUnsupportedMediaType
	case errors.Is(err, ingest.ErrInit), errors.Is(err, store.ErrWrongInit):
		return http.StatusPreconditionFailed
	case errors.Is(err, ingest.ErrBroken), errors.Is(err, ingest.ErrMisaligned), errors.Is(err, store.ErrOutOfTime):
		return http.StatusBadRequest
	case errors.Is(err, store.ErrNotMine):
		return http.StatusNotFound
	case errors.Is(err, medialog.ErrNoRoom):
		return http.StatusInsufficientStorage
	}
	return http.StatusServiceUnavailable
}
