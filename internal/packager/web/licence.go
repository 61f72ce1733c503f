package web

import (
	"bytes"
	"time"
)

// LicenceFile ends the only paths that take a POST: players send the ids of the Clear Key keys that they need as its body.
const LicenceFile = "licence"

const (
	// maxBody is enough for 80 key ids. A request with a longer body, or one of unknown length, is handled as if it had none.
	maxBody = 2 << 10
	// maxAwaitedBodies bounds the streams of a connection whose body is still coming. Any more are handled likewise.
	maxAwaitedBodies = 16
)

func (r *Request) takesBody() bool {
	return r.Method == Post && bytes.HasSuffix(r.Path, []byte("/"+LicenceFile))
}

// withBody completes a request whose head is the first head bytes of b.
func (p *parser) withBody(b []byte, head int) Parsed {
	length, _ := Number(p.length)
	if p.request.takesBody() && length <= min(maxBody, MaxHead-head) {
		if len(b) < head+length {
			return Parsed{Awaited: head + length}
		}
		p.request.Body = string(b[head : head+length])
	}
	return Parsed{Length: head, Connection: p.connection()}
}

// awaitsBody keeps a stream's request until its body has come, if it takes one.
func (m *multiplex) awaitsBody(s *stream, r *Request, now time.Duration) bool {
	if !s.uploading || !r.takesBody() {
		return false
	}
	awaited := 0
	for _, other := range m.streams {
		if other.unasked != nil {
			awaited++
		}
	}
	if awaited >= maxAwaitedBodies {
		return false
	}
	kept := *r // the connection reuses its memory
	kept.Path, kept.Query, kept.Secret = bytes.Clone(r.Path), bytes.Clone(r.Query), bytes.Clone(r.Secret)
	s.unasked, s.since = &kept, now
	return true
}

// takeBody adds the next bytes to a body that is awaited.
func (m *multiplex) takeBody(s *stream, data []byte) {
	switch r := s.unasked; {
	case r == nil:
	case len(r.Body)+len(data) > maxBody:
		s.unasked, r.Body = nil, ""
		m.host.ask(s, r, nil)
	case s.uploading:
		r.Body += string(data)
	default:
		s.unasked, r.Body = nil, r.Body+string(data)
		m.host.ask(s, r, nil)
	}
}
