package stripe

import (
	"context"
	"errors"
	"io"
	"net/http"
	"syscall"
)

// Accept marks a request as one whose answer may be striped. Earlier releases ignore that.
func Accept(r *http.Request) { r.Header.Set(header, "1") }

// Transport is an HTTP/1.1 transport that accepts striped answers, and returns them as plain ones of unknown length.
// It asks once more for a body that its sender breaks off, so a request must always get the same bytes, or they must be checked.
type Transport struct{ http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (t Transport) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	Accept(r)
	response, err := t.ask(r)
	if err == nil && response.ContentLength >= leastWatched {
		response.Body = &resumable{ReadCloser: response.Body, transport: t, request: r}
	}
	return response, err
}

func (t Transport) ask(r *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(r)
	if err != nil || response.Header.Get(header) == "" {
		return response, err
	}
	first := response.Body
	ctx, cancel := context.WithCancel(r.Context())
	response.Body = joined{io.MultiReader(Join(ctx, t.RoundTripper, r.URL.Host, first), first), first, cancel}
	return response, nil
}

// joined is a striped body.
type joined struct {
	io.Reader
	first  io.Closer
	cancel func()
}

func (b joined) Close() error {
	b.cancel()
	return b.first.Close()
}

// resumable is a plain body that its sender may break off; see plain.go. That sender is the one to ask again. Any other
// has yet to learn how its own link is, and would break off in turn.
type resumable struct {
	io.ReadCloser
	transport Transport
	request   *http.Request // nil once it has been repeated
	read      int64
}

func (b *resumable) Read(p []byte) (int, error) {
	size, err := b.ReadCloser.Read(p)
	b.read += int64(size)
	if b.request != nil && errors.Is(err, syscall.ECONNRESET) && b.resume() {
		return size, nil
	}
	return size, err
}

func (b *resumable) resume() bool {
	response, err := b.transport.ask(b.request) //nolint:bodyclose // Close does
	if b.request = nil; err != nil {
		return false
	}
	_ = b.Close() // it has failed
	if b.ReadCloser = response.Body; response.StatusCode != http.StatusOK {
		return false
	}
	_, err = io.CopyN(io.Discard, b.ReadCloser, b.read)
	return err == nil
}
