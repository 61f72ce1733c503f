package web

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// echoing answers with the request's path, at once or when it is told to.
type echoing struct {
	held []*stream
}

func (e *echoing) post(*stream, Response) {}

func (e *echoing) ask(s *stream, r *Request, _ *Response) {
	if s.id%4 == 3 {
		e.held = append(e.held, s)
	} else {
		e.answer(s, string(r.Path))
	}
}

func (*echoing) answer(s *stream, text string) {
	var reply Reply
	response := Text(200, text)
	reply.Prepare(&s.conditions, &response)
	s.multiplex.respond(s, &response, &reply, nil, 0)
}

// Whatever comes, and however it is cut into reads, the same well-formed frames go out, and nothing
// stays in the backlog.
func FuzzMultiplex(f *testing.F) {
	var seed bytes.Buffer
	framer, get := http2.NewFramer(&seed, nil), []byte{0x82, 0x87, 0x84}
	_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1})
	_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: get, EndHeaders: true, PadLength: 2})
	_ = framer.WriteData(1, true, get)
	_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: get[:1], EndStream: true})
	_ = framer.WriteContinuation(3, true, get[1:])
	_ = framer.WriteWindowUpdate(3, 9)
	_ = framer.WritePing(false, [8]byte{})
	_ = framer.WriteRSTStream(1, http2.ErrCodeCancel)
	f.Add(seed.Bytes(), uint8(0))
	f.Fuzz(func(t *testing.T, frames []byte, cut uint8) {
		input := append([]byte(http2.ClientPreface), frames...)
		whole := converse(t, input, len(input))
		if !bytes.Equal(whole, converse(t, input, int(cut)+1)) {
			t.Fatal("the answer depends on how the input was cut")
		}
		reader := http2.NewFramer(nil, bytes.NewReader(whole))
		reader.ReadMetaHeaders = hpack.NewDecoder(defaultTable, nil)
		for {
			if _, err := reader.ReadFrame(); err == io.EOF { //nolint:errorlint // the reader's own, unwrapped
				return
			} else if err != nil {
				t.Fatal(err)
			}
		}
	})
}

func converse(t *testing.T, input []byte, readSize int) []byte {
	host, unsent := &echoing{}, newBacklog(0)
	m := newMultiplex(host, newFrameReader(), unsent, 0)
	for piece := range slices.Chunk(input, readSize) {
		m.receive(piece, 0)
		m.weigh()
	}
	for _, s := range host.held {
		host.answer(s, "held")
	}
	out := m.send(nil, 1<<30, false, 0)
	if m.due(false) != 0 {
		t.Fatal("something that could be sent was not")
	}
	if m.fail(http2.ErrCodeNo); unsent.excess(true) != 0 || unsent.excess(false) != 0 {
		t.Fatalf("%d bytes stay in the backlog", unsent.excess(true))
	}
	return out
}
