package main

import (
	"bytes"
	"fmt"
	"io"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"lockstep/internal/packager/web"
)

const window = 1 << 24 // of each stream and of the connection, as browsers have it

// streams is a viewer's side of HTTP/2, with one request at a time.
type streams struct {
	framer     *http2.Framer
	encoder    *hpack.Encoder
	out, block bytes.Buffer
	id         uint32
	taken      uint32 // of the connection's window
}

// Writes to a bytes.Buffer do not fail, so their errors are dropped below.
func newStreams(in io.Reader) *streams {
	s := &streams{id: 1}
	s.encoder, s.framer = hpack.NewEncoder(&s.block), http2.NewFramer(&s.out, in)
	s.framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	s.framer.SetReuseFrames()
	s.out.WriteString(http2.ClientPreface)
	_ = s.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window})
	_ = s.framer.WriteWindowUpdate(0, window)
	return s
}

func (s *streams) request(v *viewer, target string, body io.Writer) (status int, err error) {
	s.block.Reset()
	for _, f := range [][2]string{{":method", "GET"}, {":scheme", "https"}, {":authority", "origin"}, {":path", target}} {
		_ = s.encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]})
	}
	for line := range strings.Lines(v.headers) {
		name, value, _ := strings.Cut(line, ":")
		_ = s.encoder.WriteField(hpack.HeaderField{Name: strings.ToLower(name), Value: strings.TrimSpace(value)})
	}
	if s.taken > window/2 {
		_ = s.framer.WriteWindowUpdate(0, s.taken)
		s.taken = 0
	}
	_ = s.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: s.block.Bytes(), EndStream: true, EndHeaders: true})
	s.id += 2
	_, err = s.out.WriteTo(v.conn)
	for ended := false; !ended && err == nil; {
		var frame http2.Frame
		switch frame, err = s.framer.ReadFrame(); f := frame.(type) {
		case *http2.MetaHeadersFrame:
			status, _ = web.Number(f.PseudoValue("status"))
			for _, field := range f.Fields {
				if field.Name == "etag" {
					v.etag = append(v.etag[:0], field.Value...)
				}
			}
			ended = f.StreamEnded()
		case *http2.DataFrame:
			_, err = body.Write(f.Data())
			s.taken, ended = s.taken+f.Length, f.StreamEnded()
		case *http2.SettingsFrame:
			if !f.IsAck() {
				_ = s.framer.WriteSettingsAck()
			}
		case *http2.RSTStreamFrame, *http2.GoAwayFrame:
			err = fmt.Errorf("%s: %v", target, f)
		}
	}
	return status, err
}
