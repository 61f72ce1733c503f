package web

import (
	"net"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
)

// socket notes that it is closed.
type socket struct {
	net.Conn
	closed bool
}

func (s *socket) Close() error {
	s.closed = true
	return nil
}

// There is room for one body, and the second is too young to be cut off.
func TestASlowLiveViewerIsCutOffOnlyForOtherLiveViewers(t *testing.T) {
	for _, secondIsLow := range []bool{true, false} {
		s, now := &senders{backlog: newBacklog(150), sockets: map[*transfer]net.Conn{}}, timeline.Mono()
		begin := func(began time.Duration, low bool) *socket {
			body, viewer := &transfer{whole: make([]byte, 100), began: began, low: low}, &socket{}
			s.add(body)
			s.sockets[body] = viewer
			return viewer
		}
		slow, second := begin(now-time.Hour, false), begin(now+time.Hour, secondIsLow)
		if s.sweep(); slow.closed == secondIsLow || second.closed {
			t.Errorf("the second is a rewind: %v; the slow viewer is cut off: %v, and the second: %v", secondIsLow, slow.closed, second.closed)
		}
	}
}
