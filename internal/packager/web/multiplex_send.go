package web

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

// stream is one request of a multiplex, from its headers until its response has been sent.
type stream struct {
	transfer  // once it is answered
	multiplex *multiplex
	id        uint32
	window    int64

	answered  bool
	uploading bool // the viewer has not ended its request
	abandoned bool // it was reset while held, and keeps its place until the Handler lets go of it
	weighed   bool // it is in the backlog

	unasked    *Request // while its body is coming
	conditions Conditions
	head, body []byte        // what is left to send
	since      time.Duration // when it last moved

	// Only these are for the Handler's goroutines.
	holder    atomic.Value
	cancelled atomic.Bool
}

// streamWeight is about what an answered stream keeps besides its body.
const streamWeight = 768

// Reply implements Replier.
func (s *stream) Reply(r Response) { s.multiplex.host.post(s, r) }

// respond gives a stream what it is to send. whole is the Response that reply was cut from.
func (m *multiplex) respond(s *stream, whole *Response, reply *Reply, date []byte, now time.Duration) {
	if s.abandoned {
		m.remove(s, now)
		return
	}
	s.answered, s.since = true, now
	s.head, s.body = reply.packHead(date), reply.Body
	s.transfer = transfer{whole: whole.Body, copied: streamWeight, began: now, low: whole.Low}
}

// due returns how many bytes the windows let out now, of the streams that are Low or of the others.
func (m *multiplex) due(low bool) (bytes int) {
	for _, s := range m.streams {
		if s.answered && s.low == low {
			bytes += len(s.head) + m.allowed(s)
		}
	}
	return bytes
}

func (m *multiplex) allowed(s *stream) int {
	return int(max(min(int64(len(s.body)), s.window, m.window), 0))
}

// send appends frames until out is about room long. Streams take turns by the frame, so a playlist
// never waits for the whole of a segment.
func (m *multiplex) send(out []byte, room int, low bool, now time.Duration) []byte {
	out, m.control = append(out, m.control...), nil
	for passed := 0; passed < len(m.streams) && len(out) < room; {
		m.turn %= len(m.streams)
		s := m.streams[m.turn]
		if !s.answered || s.low != low || s.head == nil && m.allowed(s) == 0 {
			m.turn, passed = m.turn+1, passed+1
			continue
		}
		out, passed, s.since = m.appendTurn(out, s, room-len(out)), 0, now
		if len(s.body) > 0 {
			m.turn++
			continue
		}
		if s.uploading { // section 8.1's way to say that the rest of a request is not needed
			out = appendReset(out, s.id, http2.ErrCodeNo)
		}
		m.remove(s, now)
	}
	return out
}

func (m *multiplex) appendTurn(out []byte, s *stream, room int) []byte {
	ending := func() http2.Flags { // the same bit in both kinds of frame
		if len(s.body) == 0 {
			return http2.FlagDataEndStream
		}
		return 0
	}
	if s.head != nil {
		out, s.head = appendFrame(out, http2.FrameHeaders, http2.FlagHeadersEndHeaders|ending(), s.id, s.head), nil
	}
	size := min(m.allowed(s), room, maxFrame-frameHeader) // a full frame fills one TLS record
	if size == 0 {
		return out
	}
	piece := s.body[:size]
	s.body, s.window, m.window = s.body[size:], s.window-int64(size), m.window-int64(size)
	return appendFrame(out, http2.FrameData, ending(), s.id, piece)
}

// weigh puts into the backlog the responses that did not leave at once. Most do, and take no lock.
func (m *multiplex) weigh() {
	for _, s := range m.streams {
		if s.answered && !s.weighed {
			s.weighed = true
			m.backlog.add(&s.transfer)
		}
	}
}

// cut ends one stream, and tells the viewer.
func (m *multiplex) cut(s *stream, code http2.ErrCode, now time.Duration) {
	m.reset(s.id, code)
	m.abandon(s, now)
}

func (m *multiplex) reset(id uint32, code http2.ErrCode) {
	m.control = appendReset(m.control, id, code)
}

// abandon ends a stream. One that is held counts until the Handler lets go of it, or else a viewer who
// resets its requests as fast as it makes them could have any number of them held.
func (m *multiplex) abandon(s *stream, now time.Duration) {
	if s.abandoned = true; s.answered || s.unasked != nil {
		m.remove(s, now)
		return
	}
	s.cancelled.Store(true)
	if holder, held := s.holder.Load().(Holder); held {
		holder.DropCancelled()
	}
}

// isFull reports whether the connection may take no further stream.
func (m *multiplex) isFull() bool {
	if len(m.streams) < maxStreams {
		return false
	}
	open := 0
	for _, s := range m.streams {
		if !s.abandoned {
			open++
		}
	}
	return max(open, len(m.streams)-open) >= maxStreams
}

func (m *multiplex) remove(s *stream, now time.Duration) {
	if i := slices.Index(m.streams, s); i >= 0 {
		m.streams, m.kept, m.since = slices.Delete(m.streams, i, i+1), m.kept-s.conditions.size(), now
		m.unweigh(s)
	}
}

func (m *multiplex) unweigh(s *stream) {
	if s.weighed {
		s.weighed = false
		m.backlog.remove(&s.transfer)
	}
}

// fail drops every stream, and leaves a GOAWAY as the last thing to send.
func (m *multiplex) fail(code http2.ErrCode) {
	for _, s := range m.streams {
		s.abandoned = true
		m.unweigh(s)
	}
	m.streams, m.failed = nil, true
	reason := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, m.lastID), uint32(code))
	m.control = appendFrame(m.control, http2.FrameGoAway, 0, 0, reason)
}

// expire cuts the streams that have stalled, and ends the connection if it is out of time.
func (m *multiplex) expire(limits *Limits, now time.Duration) {
	for _, s := range slices.Backward(m.streams) {
		if s.answered && now-s.since > limits.Stall || s.unasked != nil && now-s.since > limits.Head {
			m.cut(s, http2.ErrCodeCancel, now)
		}
	}
	switch {
	case m.failed:
	case !m.settled && now-m.since > limits.Head, m.block != nil && now-m.block.since > limits.Head:
		m.fail(http2.ErrCodeProtocol)
	case len(m.streams) == 0 && now-m.since > limits.Idle:
		m.fail(http2.ErrCodeNo)
	}
}

func appendReset(b []byte, id uint32, code http2.ErrCode) []byte {
	return appendFrame(b, http2.FrameRSTStream, 0, id, binary.BigEndian.AppendUint32(nil, uint32(code)))
}

// appendFrame does what x/net's Framer would, without its copy of the payload.
func appendFrame(b []byte, kind http2.FrameType, flags http2.Flags, id uint32, payload []byte) []byte {
	b = append(binary.BigEndian.AppendUint32(b, uint32(len(payload))<<8|uint32(kind)), byte(flags))
	return append(binary.BigEndian.AppendUint32(b, id), payload...)
}
