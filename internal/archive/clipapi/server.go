package clipapi

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"lockstep/internal/archive/clip"
	"lockstep/internal/archive/reader"
	"lockstep/internal/packager/origin"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

// Options is what a Server needs of its packager.
type Options struct {
	Recordings clip.Source
	Channel    func(name string) *config.Channel // nil unless Recordings has lately served it
	Archives   func() reader.Set                 // of every region, for late copies
	Cluster    func() *config.Cluster            // by which those are ranked
	Takedowns  func() config.Takedowns
	Overloaded func() bool
	Log        *slog.Logger
}

// Server answers Pattern.
type Server struct {
	options Options
	limits  *limits
}

// NewServer returns a packager's Server.
func NewServer(options Options) *Server { return &Server{options, newLimits()} }

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// The server's own deadlines are shorter than a wait may be.
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Time{})
	_ = control.SetWriteDeadline(time.Time{})
	err := s.serve(w, r)
	if err == nil {
		return
	}
	failure := explain(err)
	_ = control.SetWriteDeadline(time.Now().Add(sendWithin))
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	if failure.isPassing() {
		w.Header().Set("Retry-After", "1")
	}
	w.WriteHeader(failure.Status)
	_ = json.NewEncoder(w).Encode(failure) // a client that has left needs no answer
}

// serve returns an error only if it has not begun to answer.
func (s *Server) serve(w http.ResponseWriter, r *http.Request) error {
	user := pki.Peer(r)
	err := user.Needs(pki.Operator)
	if err != nil {
		return errorf(http.StatusForbidden, "%v", err)
	}
	q, err := ParseQuery(r.PathValue("name"), r.URL.RawQuery)
	if err != nil {
		return err
	}
	err = s.limits.enter(user.Name)
	if err != nil {
		return err
	}
	defer s.limits.leave(user.Name)

	stream, err := clip.Prepare(r.Context(), clip.Request{
		Origin: &url.URL{Path: "/"}, Recordings: s.readAtPace,
		Channel: q.Channel, Start: q.Start, End: q.End, Video: q.Video, Audio: q.Audio, Doubted: q.Doubted, MixedLayouts: q.MixedLayouts,
		Archives: sync.OnceValues(func() (clip.Archives, error) {
			ch, err := s.channel(q.Channel)
			return clip.Archives{Cluster: s.options.Cluster(), Channel: ch, Regions: s.options.Archives()}, err
		}),
	})
	if err != nil {
		return err
	}
	ch, err := s.channel(q.Channel)
	if err != nil {
		return err
	}
	Head{q.filename(), summarize(stream.Result), `"` + stream.Digest + `"`}.SetHeaders(w.Header())
	if r.Method == http.MethodHead {
		return nil
	}
	log := s.options.Log.With("user", user.Name, "channel", q.Channel, "start", stream.Start, "end", stream.End)
	log.Info("exporting a clip", "bytes", stream.Bytes)
	if stream.LateUnknown != nil {
		log.Info("a clip's gaps may have late copies that could not be read", "cause", stream.LateUnknown)
	}
	from, to := ch.SegmentStart(ch.SlotAt(q.Start)), ch.SegmentStart(ch.SlotFrom(q.End)-1)+ch.Slots(1)
	err = stream.Send(r.Context(), sender{w, func() bool { return s.options.Takedowns().Touch(ch, from, to) }})
	if err != nil {
		log.Info("a clip was cut short", "cause", err)
		panic(http.ErrAbortHandler) // which tells the client so
	}
	return nil
}

func (s *Server) channel(name string) (*config.Channel, error) {
	ch := s.options.Channel(name)
	if ch == nil {
		return nil, errorf(http.StatusServiceUnavailable, "this packager no longer has a channel %.80q", name)
	}
	return ch, nil
}

// readAtPace is the clip.Source that keeps to readRate.
func (s *Server) readAtPace(ctx context.Context, from *url.URL) (status int, body []byte, err error) {
	status, body, err = s.options.Recordings(ctx, from)
	if err != nil {
		return 0, nil, err
	}
	cost := len(body)
	if s.options.Overloaded() {
		cost *= overloadedCost
	}
	return status, body, s.limits.pay(ctx, cost)
}

// sender writes a file to its client. It gives up on one that stalls. It also stops at a takedown, which the origin can no longer
// do for what has been read ahead, and never could for late copies.
type sender struct {
	w         http.ResponseWriter
	takenDown func() bool
}

func (s sender) Write(data []byte) (written int, err error) {
	for chunk := range slices.Chunk(data, sendChunk) {
		if s.takenDown() {
			return written, origin.ErrTakenDown
		}
		_ = http.NewResponseController(s.w).SetWriteDeadline(time.Now().Add(sendWithin))
		n, err := s.w.Write(chunk)
		written += n
		if err != nil {
			return written, err
		}
	}
	// Under HTTP/2 a deadline ends the answer even between writes, and the next slot may be slow to come.
	_ = http.NewResponseController(s.w).Flush()
	_ = http.NewResponseController(s.w).SetWriteDeadline(time.Time{})
	return written, nil
}

// explain gives an error its status.
func explain(err error) *Error {
	known, isKnown := errors.AsType[*Error](err)
	_, isRefusal := errors.AsType[clip.Refusal](err)
	answer, isAnswer := errors.AsType[*clip.OriginError](err)
	switch {
	case isRefusal:
		return errorf(http.StatusUnprocessableEntity, "%v", err)
	case isKnown:
		return known
	case isAnswer:
		return &Error{answer.Status, answer.Cause}
	case errors.Is(err, clip.ErrUnpublished):
		return errorf(http.StatusGatewayTimeout, "%v", err)
	}
	return errorf(http.StatusServiceUnavailable, "%v", err)
}

// isPassing reports whether another packager, or a later call, may do better.
func (e *Error) isPassing() bool {
	return e.Status == http.StatusServiceUnavailable || e.Status == http.StatusTooManyRequests
}
