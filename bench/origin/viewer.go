package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/base/buffers"
	"lockstep/internal/packager/web"
)

// viewer is one connection. It parses HTTP/1.1 by hand, since net/http's client costs several times
// what the servers under test do.
type viewer struct {
	*rand.Rand
	number       int
	socket, conn net.Conn
	streams      *streams // nil but for HTTP/2
	in           *bufio.Reader
	out          []byte
	body         bytes.Buffer
	etag         []byte // of the last answer
	headers      string // each with its line's end
}

func (b *bench) dial(ctx context.Context, address string, number int) (v *viewer, err error) {
	v = &viewer{Rand: rand.New(rand.NewPCG(b.seed, uint64(number))), number: number}
	if v.socket, err = (&net.Dialer{}).DialContext(ctx, "tcp", address); err != nil {
		return nil, err
	}
	if v.conn, err = b.protocol.shake(ctx, v.socket); err != nil {
		v.close()
		return nil, err
	}
	if v.in = bufio.NewReaderSize(v.conn, 2048); b.protocol == overHTTP2 {
		v.streams = newStreams(v.in)
	}
	return v, nil
}

func (v *viewer) close() { _ = v.socket.Close() }

// request returns an answer whose body is good until the next.
func (v *viewer) request(target string) (status int, body []byte, err error) {
	v.body.Reset()
	status, err = v.stream(target, &v.body)
	return status, v.body.Bytes(), err
}

// stream writes an answer's body as it comes.
func (v *viewer) stream(target string, body io.Writer) (status int, err error) {
	if v.streams != nil {
		return v.streams.request(v, target, body)
	}
	v.out = append(append(append(v.out[:0], "GET "...), target...), " HTTP/1.1\r\nHost: origin\r\n"...)
	v.out = append(append(v.out, v.headers...), "\r\n"...)
	if _, err := v.conn.Write(v.out); err != nil {
		return 0, err
	}
	length := 0
	for {
		line, err := v.in.ReadSlice('\n')
		if err != nil {
			return 0, fmt.Errorf("%s: %w", target, err)
		}
		if line = bytes.TrimSpace(line); len(line) == 0 {
			break
		} else if digits, ok := bytes.CutPrefix(line, []byte("Content-Length: ")); ok {
			length, _ = web.Number(digits)
		} else if tag, ok := bytes.CutPrefix(line, []byte("ETag: ")); ok {
			v.etag = append(v.etag[:0], tag...)
		} else if rest, ok := bytes.CutPrefix(line, []byte("HTTP/1.1 ")); ok {
			status, _ = web.Number(rest[:min(3, len(rest))])
		}
	}
	piece := buffers.Get(min(length, 256<<10))
	defer buffers.Put(piece)
	for length > 0 && err == nil {
		var n int
		n, err = v.in.Read(piece[:min(length, len(piece))])
		_, _ = body.Write(piece[:n]) // to memory or a hash
		length -= n
	}
	return status, err
}

// get is request, and takes any status but 200 for an error.
func (v *viewer) get(target string) ([]byte, error) {
	status, body, err := v.request(target)
	if err == nil && status != http.StatusOK {
		err = fmt.Errorf("%s: %d %.200s", target, status, body)
	}
	if err != nil {
		return nil, unserved{err}
	}
	return body, nil
}

// crowd connects so many viewers, and returns when each has watched or one has failed.
func (b *bench) crowd(ctx context.Context, address string, viewers int, watch func(*viewer) error) error {
	group, ctx := errgroup.WithContext(ctx)
	dialling := make(chan struct{}, 64) // so few that none waits long enough to be refused
	for i := 0; i < viewers && ctx.Err() == nil; i++ {
		dialling <- struct{}{}
		group.Go(func() error {
			v, err := b.dial(ctx, address, i)
			if <-dialling; err != nil {
				return err
			}
			defer v.close()
			defer context.AfterFunc(ctx, v.close)()
			return watch(v)
		})
	}
	return group.Wait()
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}
