package storenode

import (
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"lockstep/internal/ingest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cmsd"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const maxUploadsPerTrack = 16

// reader is the memory that reading one upload takes.
type reader struct {
	ingest.Upload
	buffer [16 << 10]byte // one TLS record
}

var readers = sync.Pool{New: func() any { return new(reader) }}

// serveIngest is Interface 1 of DASH-IF's Live Media Ingest.
func (n *node) serveIngest(w http.ResponseWriter, r *http.Request) {
	lineup := n.lineup.Load()
	to, unknown := lineup.addressOf(r.URL.Path)
	if to.Channel == nil {
		to, unknown = n.archivedAddress(r, unknown)
	}
	var note string
	var err error
	switch from, ext := pki.Peer(r), path.Ext(r.URL.Path); {
	case !slices.Contains([]pki.Role{anonymous, pki.Encoder, pki.Store, pki.Admin}, from.Role):
		err = refuse(http.StatusForbidden, "this certificate has the role %s; expected an encoder's", from.Role)
	case (from.Role == pki.Encoder || from.Role == pki.Store) && from.Place != lineup.site():
		err = refuse(http.StatusForbidden, "this certificate is for a holder at %s; expected one at %s, since an encoder writes only to its own site", from.Place, lineup.site())
	case r.Method == http.MethodDelete:
		note = "ignored: the store frees segments itself"
	case r.Method != http.MethodPut && r.Method != http.MethodPost:
		w.Header().Set("Allow", "PUT, POST, DELETE")
		err = refuse(http.StatusMethodNotAllowed, "expected PUT or POST")
	case n.forwarded(w, r):
		return
	case to.Channel != nil && (ext == ".mpd" || ext == ".m3u8"):
		note = "ignored: the cluster file describes the channel"
	case to.Channel != nil && to.rest == "" && isEmpty(w, r): // a probe of the publishing point
	case to.isEventTrack():
		err = n.ingestEvents(w, r, to)
	case unknown != nil:
		err = unknownPath{unknown, r.URL.Path}
	default:
		var first, end timeline.Slot
		note, err = n.ingest(r, to, from.Role == pki.Store && forwardedFor(r) == "", func(u *reader) error {
			defer func() { first, end = u.Slots() }()
			return readBody(u, u.buffer[:], http.NewResponseController(w), r)
		})
		if err == nil && first < end {
			n.stateCustody(w, store.Ref{Channel: to.Channel, Track: to.track, Slot: first}, end)
		}
	}
	n.answerUpload(w, r, to, note, err)
}

// stateCustody tells an encoder whether it may forget the slots that it has just uploaded.
func (n *node) stateCustody(w http.ResponseWriter, first store.Ref, to timeline.Slot) {
	n.voter.current().read(func(core *store.Store, _ timeline.Instant) {
		w.Header().Set(wire.CustodyHeader, core.CustodyOf(first, to).String())
	})
}

func isEmpty(w http.ResponseWriter, r *http.Request) bool {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(policy.ReplyTimeout))
	_, err := io.ReadFull(r.Body, make([]byte, 1))
	return errors.Is(err, io.EOF)
}

func (n *node) answerUpload(w http.ResponseWriter, r *http.Request, to address, note string, err error) {
	status, message := n.judgeUpload(to, r.URL.Path, r.RemoteAddr, note, err)
	if message != "" {
		reply(w, r, status, message)
	} else {
		mtls.AnswerAndStay(w, r, status)
	}
}

// judgeUpload returns the answer to an upload, and counts it.
func (n *node) judgeUpload(to address, path, from, note string, err error) (status int, message string) {
	status = http.StatusOK
	if err != nil {
		status, note = causeOf(err).Status, err.Error()
		channel, track := to.names()
		n.refused(channel, track, err, "path", path, "from", from)
	} else if to.isForOwnEncoder() && n.voter.overworked.Load() {
		status = http.StatusAccepted // it is on disk, and Lockstep's own encoder is to hold back its backlog
	}
	n.metrics.uploads.add(status)
	return status, note
}

// admit counts an upload among its track's, unless it is refused unread. The caller takes it off that count in the end.
func (n *node) admit(to address) (*intake, error) {
	if n.voter.hung() != nil { // it will be refused, and is read only so that it can be lent
		to.progressSource.TurnedAway(to.Channel, to.track, timeline.Mono())
	}
	intake := to.intakes[to.track]
	if intake.uploads.Add(1) > maxUploadsPerTrack {
		intake.uploads.Add(-1)
		return nil, refuse(http.StatusServiceUnavailable, "track %s has %d uploads in progress, which is the limit", to.Tracks[to.track].Name, maxUploadsPerTrack)
	}
	return intake, nil
}

// ingest returns once the upload is durable, with a note if it was not a complete copy. passed is
// ingest.Request's, and read takes the body to its end.
func (n *node) ingest(r *http.Request, to address, passed bool, read func(*reader) error) (note string, err error) {
	run, err := runOf(r)
	if err != nil {
		return "", err
	}
	intake, err := n.admit(to)
	if err != nil {
		return "", err
	}
	defer intake.uploads.Add(-1)
	u := readers.Get().(*reader)
	defer readers.Put(u)
	u.Reset(ingest.Request{
		Host: n.hostFor(to), Channel: to.Channel, Index: to.track, Track: &intake.track, ProgressSource: to.progressSource,
		From: senderOf(r), Run: run, Passed: passed, Flaws: flawsOf(r, passed), CMSD: strings.Join(r.Header.Values(cmsd.Header), ","),
	})
	defer u.Abort()
	isOutside := !to.IsCutByCluster() || to.Tracks[to.track].Kind == config.Text
	if isOutside && !passed && to.rest != "" {
		if err := intake.naming.begin(to, timeline.Now().Mono); err != nil {
			return "", err
		}
		defer func() { intake.naming.end(to, u.HadMedia(), timeline.Now().Mono) }()
	}
	if err := read(u); err != nil {
		return "", err
	}
	answer, ready := u.Answer()
	for ; !ready; answer, ready = u.Answer() {
		if time.Sleep(ingest.RecheckEvery); r.Context().Err() != nil {
			return "", r.Context().Err()
		}
	}
	if answer.Err != nil || answer.Incarnation == nil {
		return answer.Note, answer.Err
	}
	return answer.Note, answer.Incarnation.(interface{ awaitSync() error }).awaitSync()
}

func runOf(r *http.Request) (string, error) {
	names := r.Header.Values(wire.RunHeader)
	if r.URL.RawQuery != "" {
		names = slices.Concat(names, r.URL.Query()[wire.RunParameter])
	}
	return ingest.RunName(names...)
}

func senderOf(r *http.Request) ingest.Sender {
	from := cmp.Or(forwardedFor(r), r.RemoteAddr)
	host, _, _ := net.SplitHostPort(from)
	return ingest.Sender{Host: host, Agent: r.UserAgent(), Connection: from}
}

// bodyTaker is what a request's body is read into.
type bodyTaker interface {
	Write(p []byte) error
	Close() error
	Patience() (patience time.Duration, turn int)
}

func readBody(u bodyTaker, buffer []byte, control *http.ResponseController, r *http.Request) error {
	patience, turn := u.Patience()
	deadline := time.Now().Add(patience)
	_ = control.SetReadDeadline(deadline)
	body, err := decoded(r)
	for err == nil {
		var size int
		size, err = body.Read(buffer)
		readAt := timeline.Mono()
		if err := u.Write(buffer[:size]); err != nil {
			return err
		}
		switch p, t := u.Patience(); {
		case t != turn:
			patience, turn, deadline = p, t, time.Now().Add(p)
		case timeline.Mono()-readAt > policy.SlowWrite: // a wait for the disk is not the encoder's stall
			deadline = deadline.Add(timeline.Mono() - readAt)
		default:
			continue
		}
		_ = control.SetReadDeadline(deadline)
	}
	switch {
	case errors.Is(err, io.EOF):
		return u.Close()
	case errors.Is(err, os.ErrDeadlineExceeded):
		return tookTooLong(patience)
	case errors.As(err, new(refusal)):
		return err
	}
	return brokeOff(err)
}

func tookTooLong(patience time.Duration) error {
	return refuse(http.StatusRequestTimeout, "the upload stalled; expected a segment to end within %v", patience)
}

func brokeOff(cause error) error {
	return refuse(http.StatusBadRequest, "the upload broke off: %w", cause)
}

// decoded returns a request's body without its content coding.
func decoded(r *http.Request) (io.Reader, error) {
	switch coding := strings.ToLower(r.Header.Get("Content-Encoding")); coding {
	case "", "identity":
		return r.Body, nil
	case "gzip", "x-gzip":
		return gzip.NewReader(r.Body)
	default:
		return nil, refuse(http.StatusUnsupportedMediaType, "the content coding is %.40q; expected gzip or none", coding)
	}
}

// keepFeeding gives the adapter its ticks.
func (n *node) keepFeeding(ctx context.Context) {
	timeline.Every(ctx, store.StateEvery, func() {
		n.tickArchived()
		lineup := n.lineup.Load()
		for _, ch := range lineup.channels {
			ch.progressSource.Tick(ingestHost{n}, ch.Channel, lineup.cluster.MaxSourceSkew)
			for _, intake := range ch.intakes {
				intake.track.Tick(ingestHost{n}, ch.Channel)
			}
		}
	})
}
