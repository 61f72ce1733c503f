package web

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"time"

	"lockstep/internal/media/timeline"
)

const (
	// writeChunk is how much of a body a viewer must take within Limits.Stall under net/http.
	writeChunk = 256 << 10

	// smallBody is the largest body that weighs less than its connection, and so is not weighed.
	smallBody = 16 << 10
)

type connKey struct{} // under which a request's context has its socket

// ServeStandard serves with net/http until ctx ends. It closes listener.
func (s *Server) ServeStandard(ctx context.Context, listener net.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sending := &senders{backlog: newBacklog(s.Limits.Unsent), sockets: map[*transfer]net.Conn{}}
	go timeline.Every(ctx, sweepEvery, sending.sweep)
	server := &http.Server{
		Handler:   http.HandlerFunc(func(w http.ResponseWriter, in *http.Request) { s.answer(w, in, sending) }),
		HTTP2:     &http.HTTP2Config{WriteByteTimeout: s.Limits.Stall},
		TLSConfig: s.TLS, MaxHeaderBytes: MaxHead,
		ReadHeaderTimeout: s.Limits.Head, IdleTimeout: s.Limits.Idle,
		ErrorLog: quiet(),
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			if secured, ok := c.(*tls.Conn); ok {
				c = secured.NetConn()
			}
			return context.WithValue(ctx, connKey{}, c)
		},
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				s.Stats.Connections.Add(-1)
			}
		},
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	var err error
	if listener = (limitedListener{listener, s}); s.TLS == nil {
		err = server.Serve(listener)
	} else {
		err = server.ServeTLS(listener, "", "")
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

// answer answers one request for net/http.
func (s *Server) answer(w http.ResponseWriter, in *http.Request, sending *senders) {
	r := requestOf(in)
	if in.ContentLength != 0 {
		// Most paths take no body, so do not wait for one.
		w.Header().Set("Connection", "close")
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(s.Limits.Head))
	}
	if r.takesBody() && 0 < in.ContentLength && in.ContentLength <= maxBody {
		body, _ := io.ReadAll(in.Body) // the Handler refuses one that is cut short
		r.Body = string(body)
	}
	later := make(awaited, 1)
	response := Dispatch(s.Handler, &r, later)
	if response.IsLater() {
		response = <-later
	}
	response = *sending.admit(&response)

	reply := Reply{Fields: make([]Field, 0, 12)}
	reply.Prepare(&r.Conditions, &response)
	for _, f := range reply.Fields {
		w.Header().Set(f.Name, f.Value)
	}
	if reply.Length >= 0 {
		w.Header().Set("Content-Length", strconv.Itoa(reply.Length))
	}
	if s.Access != nil {
		client, _ := netip.ParseAddrPort(in.RemoteAddr)
		s.Access.add(newVisit(&r, client), &reply)
	}
	s.Stats.Responses[reply.Status/100].Add(1)
	s.Stats.Bytes.Add(int64(len(reply.Body)))
	w.WriteHeader(reply.Status)
	sending.send(w, in.Context().Value(connKey{}).(net.Conn), &response, reply.Body, s.Limits.Stall)
}
