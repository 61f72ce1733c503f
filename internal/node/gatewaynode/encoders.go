package gatewaynode

// This file answers encoders, over mutual TLS at the gateway's own address.
//
//	POST   /watch                    takes a JSON list of Wants, and gives a list of Notices again and again
//	GET    /pushes/ID?rate=R&from=N  gives the push's feed for a rate, as a header and then the bytes of each entry from the N-th on
//	DELETE /pushes/ID?cause=C        ends the push, unless that is for a silence which the gateway has not seen

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"strconv"
	"time"

	"lockstep/internal/encoder/gateway"
	"lockstep/internal/media/timeline"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const (
	maxWantsBytes = 8 << 20
	// quietEvery spaces the notices of a watcher that has no pushes, and answerWithin is how long either end bears a silence.
	quietEvery, answerWithin = time.Second, 3 * time.Second
)

// header comes before each entry. One of size 0 says that the push has ended.
type header struct {
	Number uint64
	Size   uint32
}

func (g *Gateway) serveEncoders(ctx context.Context, listener net.Listener, creds *pki.Credentials) error {
	routes := http.NewServeMux()
	routes.HandleFunc("POST /watch", g.serveWatch)
	routes.HandleFunc("GET /pushes/{id}", g.withPush(servePackets))
	routes.HandleFunc("DELETE /pushes/{id}", g.withPush(endPush))
	return mtls.Server{Credentials: creds, Handler: pki.Allow(routes, pki.Encoder), Log: g.log}.Serve(ctx, listener)
}

func (g *Gateway) serveWatch(w http.ResponseWriter, r *http.Request) {
	var wants []gateway.Want
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxWantsBytes)).Decode(&wants); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	ctx, stop := context.WithCancel(r.Context())
	defer stop()
	watcher := &watcher{wants: map[gateway.Digest][]gateway.Want{}, news: make(chan struct{}, 1), began: time.Now(), stop: stop}
	for _, want := range wants {
		watcher.wants[want.Key] = append(watcher.wants[want.Key], want)
	}
	g.mu.Lock()
	g.watchers[watcher] = true
	g.mu.Unlock()
	defer func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.watchers, watcher)
	}()
	for out := http.NewResponseController(w); ; {
		notices, pause := g.noticesFor(watcher), noticeEvery
		if len(notices) == 0 {
			pause = quietEvery
		}
		if errors.Join(out.SetWriteDeadline(time.Now().Add(answerWithin)), json.NewEncoder(w).Encode(notices), out.Flush()) != nil {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-watcher.news:
		case <-time.After(pause):
		}
	}
}

func (g *Gateway) noticesFor(w *watcher) (notices []gateway.Notice) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, p := range g.pushes {
		if w.wants[p.key] != nil {
			notices = append(notices, p.notice())
		}
	}
	return notices
}

func (g *Gateway) withPush(serve func(http.ResponseWriter, *http.Request, *push)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		g.mu.Lock()
		p := g.pushes[r.PathValue("id")]
		g.mu.Unlock()
		if p == nil {
			http.NotFound(w, r)
			return
		}
		serve(w, r, p)
	}
}

func endPush(w http.ResponseWriter, r *http.Request, p *push) {
	cause := r.FormValue("cause")
	if cause == gateway.Replaced && p.notice().Silent < gateway.YieldAfter {
		http.Error(w, "the push is not silent", http.StatusConflict)
		return
	}
	p.end(errors.New(cause))
}

func servePackets(w http.ResponseWriter, r *http.Request, p *push) {
	rate, err := timeline.ParseRatio(r.FormValue("rate"))
	if err != nil { // 9b6c3242 names none
		rate = p.highestRate
	}
	next, _ := strconv.ParseUint(r.FormValue("from"), 10, 64)
	for out := http.NewResponseController(w); ; {
		entries, first, more := p.read(rate, next)
		if next = first; more == nil {
			entries = append(entries, entry[[]byte]{})
		}
		// A write that fails makes the flush fail too.
		_ = out.SetWriteDeadline(time.Now().Add(logLasts))
		for _, e := range entries {
			_ = binary.Write(w, binary.BigEndian, header{next, uint32(len(e.value))})
			_, _ = w.Write(e.value)
			next++
		}
		if out.Flush() != nil || more == nil {
			return
		}
		select {
		case <-r.Context().Done():
			return
		case <-more:
		}
	}
}
