// Package uploads is the format of an upload stream, on which one of Lockstep's encoders sends a store many uploads at once.
//
// All tracks end their slot together. As requests they would each wake both ends, wait for two syncs and be answered
// alone. On a stream, those that are ready together share a write, the syncs and an answer. Each is still an upload
// of its own, with the path, body and status of a request, so a short or late one holds up no other.
//
// A stream is one HTTP/1.1 request. Its body and its answer's are frames:
//
//	kind (1) | number of the upload (4) | length (4) | that many bytes
package uploads

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"time"
)

const (
	// Path is where a store accepts streams.
	Path = "/uploads"
	// Header is set, in its answers to progress reports, by a store that does.
	Header = "Lockstep-Upload-Streams"
	// SendAlone is the status of an upload that the store takes only as a request of its own.
	SendAlone = http.StatusMisdirectedRequest
	// HeartbeatEvery is how often an encoder with nothing to send shows that it is there.
	HeartbeatEvery = time.Second

	headerSize = 9
	maxBody    = 1 << 10 // of any frame but a Piece
	readSize   = 64 << 10
)

// Kind says what a frame's bytes are.
type Kind uint8

// A store sends only Answers: one for each upload, which may come before its End.
const (
	Begin     Kind = iota + 1 // the path
	Piece                     // the next bytes of the body, of any length
	End                       // the body is whole; see AppendEnd
	Cancel                    // it has broken off
	Heartbeat                 // nothing
	Answer                    // an HTTP status (2), and a message
)

// Frame is one frame, or a part of a Piece.
type Frame struct {
	Kind   Kind
	Number uint32
	Body   []byte
}

// Append adds a frame whose bytes are what fill appends. fill may be nil.
func Append(b []byte, kind Kind, number uint32, fill func([]byte) []byte) []byte {
	b = binary.BigEndian.AppendUint32(append(b, byte(kind)), number)
	b = append(b, 0, 0, 0, 0)
	start := len(b)
	if fill != nil {
		b = fill(b)
	}
	binary.BigEndian.PutUint32(b[start-4:], uint32(len(b)-start))
	return b
}

// AppendEnd adds an End. A plain one has the byte 1: it is the encoder's word that the body is one complete slot, with no evidence.
func AppendEnd(b []byte, number uint32, plain bool) []byte {
	if !plain {
		return Append(b, End, number, nil)
	}
	return Append(b, End, number, func(b []byte) []byte { return append(b, 1) })
}

// IsPlainEnd reports whether f is such an End.
func (f Frame) IsPlainEnd() bool { return f.Kind == End && len(f.Body) == 1 && f.Body[0] == 1 }

// AppendAnswer adds an Answer, with as much of the message as fits.
func AppendAnswer(b []byte, number uint32, status int, message string) []byte {
	return Append(b, Answer, number, func(b []byte) []byte {
		return append(binary.BigEndian.AppendUint16(b, uint16(status)), message[:min(len(message), maxBody-2)]...)
	})
}

// Status reads an Answer.
func (f Frame) Status() (status int, message string, err error) {
	if f.Kind != Answer || len(f.Body) < 2 {
		return 0, "", fmt.Errorf("a frame of kind %d and %d bytes; expected an answer", f.Kind, len(f.Body))
	}
	return int(binary.BigEndian.Uint16(f.Body)), string(f.Body[2:]), nil
}

// Read gives take each frame, until either fails. A Piece is given in parts, as it arrives. A frame's
// bytes are valid during the call. Before each wait for more input it calls drained, which ends a batch.
func Read(from io.Reader, take func(Frame) error, drained func()) error {
	in := bufio.NewReaderSize(announcing{from, drained}, readSize)
	for {
		header, err := in.Peek(headerSize)
		if err != nil {
			return err
		}
		f, left := Frame{Kind: Kind(header[0]), Number: binary.BigEndian.Uint32(header[1:])}, int64(binary.BigEndian.Uint32(header[5:]))
		if f.Kind != Piece && left > maxBody {
			return fmt.Errorf("a frame of kind %d and %d bytes; expected %d at most", f.Kind, left, maxBody)
		}
		_, _ = in.Discard(headerSize) // what has been peeked is there
		for more := true; more; more = left > 0 {
			f.Body, err = peekBody(in, f.Kind, left)
			if err == nil {
				err = take(f)
			}
			if err != nil {
				return err
			}
			_, _ = in.Discard(len(f.Body))
			left -= int64(len(f.Body))
		}
	}
}

// peekBody returns all that is left of a frame, or as much of a Piece as has come.
func peekBody(in *bufio.Reader, kind Kind, left int64) ([]byte, error) {
	if kind != Piece || left == 0 {
		return in.Peek(int(left))
	}
	_, err := in.Peek(1)
	if err != nil {
		return nil, err
	}
	return in.Peek(int(min(left, int64(in.Buffered()))))
}

// announcing calls a function before each read.
type announcing struct {
	io.Reader
	before func()
}

func (a announcing) Read(p []byte) (int, error) {
	a.before()
	return a.Reader.Read(p)
}
