package web

import (
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"lockstep/internal/media/timeline"
)

// senders is the backlog of the net/http server, in which each transfer is a goroutine in a Write.
type senders struct {
	*backlog

	mu      sync.Mutex
	sockets map[*transfer]net.Conn
}

// send writes the part body of a response, for as long as the viewer keeps taking it.
func (s *senders) send(w http.ResponseWriter, socket net.Conn, response *Response, body []byte, stall time.Duration) {
	control := http.NewResponseController(w)
	_ = control.SetWriteDeadline(time.Now().Add(stall))
	if len(body) <= smallBody {
		_, _ = w.Write(body) // a viewer may hang up
		return
	}
	t := &transfer{whole: response.Body, began: timeline.Mono(), low: response.Low}
	s.add(t)
	defer s.remove(t)
	s.mu.Lock()
	s.sockets[t] = socket
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.sockets, t)
	}()
	for chunk := range slices.Chunk(body, writeChunk) {
		_ = control.SetWriteDeadline(time.Now().Add(stall))
		if _, err := w.Write(chunk); err != nil {
			return
		}
	}
}

// sweep cuts off the slowest transfers while too many bodies are unsent. It closes the socket even
// under HTTP/2: net/http keeps a reset stream's body for as long as a write of it is blocked.
func (s *senders) sweep() {
	excess, liveExcess, now := s.excess(true), s.excess(false), timeline.Mono()
	if excess <= 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range slices.SortedFunc(maps.Keys(s.sockets), cutOrder) {
		if now-t.began > slowResponse && excess > 0 && (t.low || liveExcess > 0) {
			_ = s.sockets[t].Close()
			if excess -= cap(t.whole); !t.low {
				liveExcess -= cap(t.whole)
			}
		}
	}
}
