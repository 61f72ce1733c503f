package web

import (
	"context"
	"crypto/tls"
	"errors"
	"log"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"time"

	"lockstep/internal/timeline"
)

// writeChunk is how much of a body a viewer must take within Limits.Stall under net/http.
const writeChunk = 256 << 10

// ServeStandard serves with net/http until ctx ends, over TLS if secure is set. It closes listener.
func (s *Server) ServeStandard(ctx context.Context, listener net.Listener, secure *tls.Config) error {
	server := &http.Server{
		Handler: s, TLSConfig: secure, MaxHeaderBytes: MaxHead,
		ReadHeaderTimeout: s.Limits.Head, IdleTimeout: s.Limits.Idle,
		ErrorLog: quiet(),
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				s.Stats.Connections.Add(-1)
			}
		},
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	var err error
	if limited := (limitedListener{listener, s}); secure == nil {
		err = server.Serve(limited)
	} else {
		err = server.ServeTLS(limited, "", "")
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// quiet keeps viewers' failed handshakes out of the log.
func quiet() *log.Logger { return slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug) }

// limitedListener closes the connections that are over the limit.
type limitedListener struct {
	net.Listener
	server *Server
}

func (l limitedListener) Accept() (net.Conn, error) {
	for {
		c, err := l.Listener.Accept()
		if err != nil || l.server.admit() {
			return c, err
		}
		_ = c.Close()
	}
}

type awaited chan Response

func (a awaited) Reply(r Response) { a <- r }

func requestOf(in *http.Request) Request {
	r := Request{Path: []byte(in.URL.EscapedPath()), Query: []byte(in.URL.RawQuery), Arrived: timeline.Mono()}
	r.Method = methodNamed(in.Method)
	for name, values := range in.Header {
		for _, value := range values {
			r.take([]byte(name), []byte(value))
		}
	}
	return r
}

// ServeHTTP answers one request for net/http.
func (s *Server) ServeHTTP(w http.ResponseWriter, in *http.Request) {
	r := requestOf(in)
	control := http.NewResponseController(w)
	if in.ContentLength != 0 {
		// No path takes a body, so do not wait for one.
		w.Header().Set("Connection", "close")
		_ = control.SetReadDeadline(time.Now().Add(s.Limits.Head))
	}
	later := make(awaited, 1)
	response := Dispatch(s.Handler, &r, later)
	if response.IsLater() {
		response = <-later
	}

	reply := Reply{Fields: make([]Field, 0, 12)}
	reply.Prepare(&r.Conditions, &response)
	for _, f := range reply.Fields {
		w.Header().Set(f.Name, f.Value)
	}
	if reply.Length >= 0 {
		w.Header().Set("Content-Length", strconv.Itoa(reply.Length))
	}
	s.Stats.Responses[reply.Status/100].Add(1)
	s.Stats.Bytes.Add(int64(len(reply.Body)))
	w.WriteHeader(reply.Status)
	for body := reply.Body; ; {
		_ = control.SetWriteDeadline(time.Now().Add(s.Limits.Stall))
		n, err := w.Write(body[:min(len(body), writeChunk)])
		if body = body[n:]; err != nil || len(body) == 0 {
			return
		}
	}
}
