package uploadernode

import (
	"context"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"os"
	"sync"
	"time"

	"lockstep/internal/encoder/uploader"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/transport/uploads"
)

const (
	writeAbove = 64 << 10 // bytes that are gathered before a write
	maxMessage = 1 << 10
	minTimeout = 3 * time.Second
)

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// request is one PUT, with a chunked body that is made as it is written.
type request struct {
	part uploader.Part // the newest
	more chan uploader.Part
	run  string
}

type answer struct {
	status   int
	body     []byte
	version  string // of the store
	streams  bool   // it accepts upload streams
	reusable bool   // the connection is
}

// patience bounds each step: getting a connection, a write, and the wait for the answer.
func (r *request) patience() time.Duration {
	return max(2*r.part.Channel.SegmentDuration(), minTimeout)
}

// roundTrip sends the whole body, so it may be called again with another connection.
func (r *request) roundTrip(ctx context.Context, c *conn) (answer, error) {
	r.part.From = 0
	err := r.write(c)
	for err == nil && !r.part.Last {
		sent := r.part.Body.Pieces()
		select {
		case r.part = <-r.more:
			r.part.From = sent
			err = r.write(c)
		case <-ctx.Done():
			return answer{}, ctx.Err()
		}
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return answer{}, err
	}
	// A write also fails when the store has refused the request and stopped reading.
	a, readErr := readAnswer(c, maxMessage)
	if err != nil && readErr != nil {
		return answer{}, err
	}
	a.reusable = a.reusable && err == nil
	return a, readErr
}

// write sends the newest part, after the request's head if it is the first.
func (r *request) write(c *conn) error {
	buffer := buffers.Get().(*[]byte)
	b := (*buffer)[:0]
	defer func() { *buffer = b; buffers.Put(buffer) }()

	if r.part.From == 0 {
		b = r.part.AppendPath(append(b, "PUT "...))
		b = append(append(b, " HTTP/1.1\r\nHost: "...), c.host...)
		b = append(append(b, "\r\n"+wire.RunHeader+": "...), r.run...)
		b = append(b, "\r\nTransfer-Encoding: chunked\r\n\r\n"...)
	}
	body, from := r.part.Body, r.part.From
	for more := true; more; b = b[:0] {
		b = appendHTTPChunk(b, func(b []byte) []byte {
			for from < body.Pieces() && len(b) < writeAbove {
				b, from = body.AppendChunk(b, from)
			}
			return b
		})
		if more = from < body.Pieces(); !more && r.part.Last {
			b = append(b, "0\r\n\r\n"...)
		}
		if err := c.send(b, r.patience()); err != nil {
			return err
		}
	}
	return nil
}

// appendHTTPChunk frames what fill appends.
func appendHTTPChunk(dst []byte, fill func([]byte) []byte) []byte {
	return endHTTPChunk(fill(beginHTTPChunk(dst)), len(dst))
}

const chunkHead = "00000000\r\n"

func beginHTTPChunk(dst []byte) []byte { return append(dst, chunkHead...) }

// endHTTPChunk ends the chunk that was begun at start. An empty one would end the body, so it is left out.
func endHTTPChunk(dst []byte, start int) []byte {
	size := len(dst) - start - len(chunkHead)
	if size == 0 {
		return dst[:start]
	}
	hex.Encode(dst[start:], []byte{byte(size >> 24), byte(size >> 16), byte(size >> 8), byte(size)})
	return append(dst, "\r\n"...)
}

// send writes p in few system calls, and gives both it and the answer so much time.
func (c *conn) send(p []byte, patience time.Duration) error {
	if err := c.SetDeadline(time.Now().Add(patience)); err != nil {
		return err
	}
	return c.gather(p)
}

func (c *conn) gather(p []byte) error {
	return c.socket.Gather(func() error {
		_, err := c.Write(p)
		return err
	})
}

func readAnswer(c *conn, limit int) (answer, error) {
	response, err := http.ReadResponse(c.answers, nil) //nolint:bodyclose // Close would read a body of any length
	if err != nil {
		return answer{}, err
	}
	a := answer{status: response.StatusCode, version: response.Header.Get(wire.VersionHeader), reusable: !response.Close}
	a.streams = response.Header.Get(uploads.Header) != ""
	if response.ContentLength != 0 {
		a.body, err = io.ReadAll(io.LimitReader(response.Body, int64(limit)))
		a.reusable = a.reusable && err == nil && len(a.body) < limit
	}
	return a, nil
}
