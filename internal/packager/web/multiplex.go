package web

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const (
	maxStreams = 250 // of one connection that are open, and as many that were reset while held

	// The protocol's defaults, which every viewer must take and which this server keeps for itself.
	frameHeader   = 9
	maxFrame      = 16 << 10
	defaultWindow = 1<<16 - 1
	defaultTable  = 4096

	// askedTable is the size of header table that viewers are asked to keep to. It is held for as
	// long as the connection, and a full one of the default size weighs more than all the rest.
	askedTable = 1024

	// maxBlock bounds a request's packed headers. Up to it, those over MaxHead still get their 431.
	maxBlock = 4 * MaxHead
)

// multiplex is the server's side of one HTTP/2 connection (RFC 9113), as a state machine: bytes go
// into receive and come out of send, and it knows no socket and no clock. x/net parses the frames and
// unpacks the headers; this file keeps their order, and multiplex_send.go the streams and windows.
//
// Unless it asks for a licence, a request is answered on its headers and nothing is kept of what follows.
type multiplex struct {
	host    host
	reader  *frameReader
	backlog *backlog
	decoder *hpack.Decoder

	greeted, settled bool   // the viewer's preface has come; its first settings have
	failed           bool   // only a GOAWAY is left to send
	hadBody          bool   // some request had one, so frames for streams that have ended may be honest
	input            []byte // part of a frame
	block            *headerBlock
	lastID           uint32

	streams              []*stream // held or being sent
	turn                 int       // the index of the one to send from next
	window, streamWindow int64     // what the connection may send; what a new stream may
	control              []byte    // frames that go before any stream's
	kept                 int       // bytes in the streams' Conditions

	since time.Duration // when the last stream ended
}

// host is who answers a multiplex's requests.
type host interface {
	// ask must lead to one call of respond for the stream, now or later. refused may be nil.
	ask(s *stream, r *Request, refused *Response)
	// post is the stream's Reply, and so may be called from any goroutine.
	post(s *stream, r Response)
}

// headerBlock is a request's headers, which may take several frames.
type headerBlock struct {
	id      uint32
	hasBody bool
	packed  []byte
	since   time.Duration
}

// frameReader is the scratch space for reading, which all of a loop's connections share.
type frameReader struct {
	source bytes.Reader
	framer *http2.Framer
	fields fieldParser
	emit   func(hpack.HeaderField)
}

func newFrameReader() *frameReader {
	r := &frameReader{}
	r.framer, r.emit = http2.NewFramer(nil, &r.source), r.fields.take
	r.framer.SetReuseFrames()
	return r
}

func newMultiplex(h host, reader *frameReader, b *backlog, now time.Duration) *multiplex {
	m := &multiplex{
		host: h, reader: reader, backlog: b, decoder: hpack.NewDecoder(defaultTable, reader.emit),
		window: defaultWindow, streamWindow: defaultWindow, since: now,
	}
	var settings []byte
	for _, s := range []http2.Setting{
		{ID: http2.SettingMaxConcurrentStreams, Val: maxStreams}, {ID: http2.SettingHeaderTableSize, Val: askedTable},
	} {
		settings = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(settings, uint16(s.ID)), s.Val)
	}
	m.control = appendFrame(nil, http2.FrameSettings, 0, 0, settings)
	return m
}

// receive takes the viewer's next bytes.
func (m *multiplex) receive(b []byte, now time.Duration) {
	if len(m.input) > 0 {
		m.input = append(m.input, b...)
		b = m.input
	}
	used := 0
	for !m.failed {
		n, err := m.takeNext(b[used:], now)
		if err != nil {
			m.fail(codeOf(err))
		} else if used += n; n == 0 {
			break
		}
	}
	if used > 0 || len(m.input) == 0 { // otherwise it is in place, and a frame that drips is not copied each time
		m.input = append([]byte(nil), b[used:]...)
	}
}

var errProtocol = http2.ConnectionError(http2.ErrCodeProtocol)

// codeOf makes every error in a frame one of the connection, as section 5.4.1 allows.
func codeOf(err error) http2.ErrCode {
	if code, ok := errors.AsType[http2.ConnectionError](err); ok {
		return http2.ErrCode(code)
	}
	return http2.ErrCodeProtocol
}

// takeNext takes the preface or one frame, and returns its length, or 0 if it has not all come.
func (m *multiplex) takeNext(b []byte, now time.Duration) (int, error) {
	if !m.greeted {
		b = b[:min(len(b), len(http2.ClientPreface))]
		if !strings.HasPrefix(http2.ClientPreface, string(b)) {
			return 0, errProtocol
		}
		if m.greeted = len(b) == len(http2.ClientPreface); !m.greeted {
			return 0, nil
		}
		return len(b), nil
	}
	if len(b) < frameHeader {
		return 0, nil
	}
	m.reader.source.Reset(b)
	header, _ := http2.ReadFrameHeader(&m.reader.source) // it fails only for want of bytes
	length := frameHeader + int(header.Length)
	switch continues := header.Type == http2.FrameContinuation; {
	case header.Length > maxFrame:
		return 0, http2.ConnectionError(http2.ErrCodeFrameSize)
	case len(b) < length:
		return 0, nil
	case !m.settled && header.Type != http2.FrameSettings, continues != (m.block != nil), continues && header.StreamID != m.block.id:
		return 0, errProtocol
	}
	frame, err := m.reader.framer.ReadFrameForHeader(header)
	if err != nil {
		return 0, err
	}
	return length, m.takeFrame(frame, now)
}

func (m *multiplex) takeFrame(frame http2.Frame, now time.Duration) error {
	id := frame.Header().StreamID
	unopened := id > m.lastID || id > 0 && id%2 == 0
	switch f := frame.(type) {
	case *http2.HeadersFrame:
		block := headerBlock{id: id, hasBody: !f.StreamEnded(), packed: f.HeaderBlockFragment(), since: now}
		if f.HeadersEnded() {
			return m.takeBlock(&block)
		}
		m.block = &headerBlock{id: id, hasBody: block.hasBody, packed: bytes.Clone(block.packed), since: now}
	case *http2.ContinuationFrame:
		block := m.block
		if block.packed = append(block.packed, f.HeaderBlockFragment()...); len(block.packed) > maxBlock {
			return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
		}
		if f.HeadersEnded() {
			m.block = nil
			return m.takeBlock(block)
		}
	case *http2.DataFrame:
		if unopened {
			return errProtocol
		}
		return m.takeData(id, f.Length, f.Data(), f.StreamEnded())
	case *http2.SettingsFrame:
		if m.settled = true; !f.IsAck() {
			m.control = appendFrame(m.control, http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
			return f.ForeachSetting(m.takeSetting)
		}
	case *http2.WindowUpdateFrame:
		if unopened {
			return errProtocol
		}
		return m.widen(id, int64(f.Increment), now)
	case *http2.RSTStreamFrame:
		if unopened {
			return errProtocol
		}
		if s := m.find(id); s != nil {
			m.abandon(s, now)
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			m.control = appendFrame(m.control, http2.FramePing, http2.FlagPingAck, 0, f.Data[:])
		}
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil // priorities are advice, a GOAWAY is followed by a close, and unknown frames must be ignored
}

// takeBlock unpacks headers, which keeps the table in step whatever becomes of the request.
func (m *multiplex) takeBlock(block *headerBlock) error {
	fields := &m.reader.fields
	fields.reset()
	if _, err := m.decoder.Write(block.packed); errors.Join(err, m.decoder.Close()) != nil {
		return http2.ConnectionError(http2.ErrCodeCompression)
	}
	switch {
	case block.id%2 == 0, block.id <= m.lastID && !m.hadBody:
		return errProtocol
	case block.id <= m.lastID: // trailers
		return m.takeData(block.id, 0, nil, true)
	}
	m.lastID, m.hadBody = block.id, m.hadBody || block.hasBody
	r := &fields.request
	switch {
	case fields.isMalformed():
		m.reset(block.id, http2.ErrCodeProtocol)
	case m.isFull(), m.kept > maxBlock:
		m.reset(block.id, http2.ErrCodeRefusedStream)
	default:
		s := &stream{multiplex: m, id: block.id, window: m.streamWindow, uploading: block.hasBody, conditions: r.Conditions}
		m.streams, m.kept = append(m.streams, s), m.kept+s.conditions.size()
		if fields.refused != nil || !m.awaitsBody(s, r, block.since) {
			m.host.ask(s, r, fields.refused)
		}
	}
	return nil
}

// takeData gives the connection's window back, so that a body holds up no other request.
func (m *multiplex) takeData(id, length uint32, data []byte, ended bool) error {
	if !m.hadBody {
		return http2.ConnectionError(http2.ErrCodeStreamClosed)
	}
	if length > 0 {
		m.control = appendFrame(m.control, http2.FrameWindowUpdate, 0, 0, binary.BigEndian.AppendUint32(nil, length))
	}
	if s := m.find(id); s != nil {
		s.uploading = s.uploading && !ended
		m.takeBody(s, data)
	}
	return nil
}

func (m *multiplex) takeSetting(setting http2.Setting) error {
	if err := setting.Valid(); err != nil || setting.ID != http2.SettingInitialWindowSize {
		return err
	}
	for _, s := range m.streams {
		if s.window += int64(setting.Val) - m.streamWindow; s.window > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	}
	m.streamWindow = int64(setting.Val)
	return nil
}

func (m *multiplex) widen(id uint32, by int64, now time.Duration) error {
	if id == 0 {
		if m.window += by; m.window > math.MaxInt32 {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	} else if s := m.find(id); s != nil {
		if s.window += by; s.window > math.MaxInt32 {
			m.cut(s, http2.ErrCodeFlowControl, now)
		}
	}
	return nil
}

func (m *multiplex) find(id uint32) *stream {
	if i := slices.IndexFunc(m.streams, func(s *stream) bool { return s.id == id }); i >= 0 {
		return m.streams[i]
	}
	return nil
}
