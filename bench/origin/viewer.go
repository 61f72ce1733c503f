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
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/packager/web"
)

// viewer is one HTTP/1.1 connection. It parses by hand, since net/http's client costs several times
// what the servers under test do.
type viewer struct {
	*rand.Rand
	number    int
	conn      net.Conn
	in        *bufio.Reader
	out, body []byte
	etag      []byte // of the last answer
	headers   string // each with its line's end
}

func (b *bench) dial(address string, number int) (*viewer, error) {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(b.seed, uint64(number)))
	return &viewer{Rand: random, number: number, conn: conn, in: bufio.NewReaderSize(conn, 2048)}, nil
}

// request returns an answer whose body is good until the next.
func (v *viewer) request(target string) (status int, body []byte, err error) {
	v.out = append(append(append(v.out[:0], "GET "...), target...), " HTTP/1.1\r\nHost: origin\r\n"...)
	v.out = append(append(v.out, v.headers...), "\r\n"...)
	if _, err := v.conn.Write(v.out); err != nil {
		return 0, nil, err
	}
	length := 0
	for {
		line, err := v.in.ReadSlice('\n')
		if err != nil {
			return 0, nil, fmt.Errorf("%s: %w", target, err)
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
	v.body = slices.Grow(v.body[:0], length)[:length]
	_, err = io.ReadFull(v.in, v.body)
	return status, v.body, err
}

// get is request, and takes any status but 200 for an error.
func (v *viewer) get(target string) ([]byte, error) {
	status, body, err := v.request(target)
	if err == nil && status != http.StatusOK {
		err = fmt.Errorf("%s: %d %.200s", target, status, body)
	}
	return body, err
}

// crowd connects so many viewers, and returns when each has watched or one has failed.
func (b *bench) crowd(ctx context.Context, address string, viewers int, watch func(*viewer) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for i := 0; i < viewers && ctx.Err() == nil; i++ {
		v, err := b.dial(address, i)
		group.Go(func() error {
			if err != nil {
				return err
			}
			defer v.conn.Close()
			defer context.AfterFunc(ctx, func() { _ = v.conn.Close() })()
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
