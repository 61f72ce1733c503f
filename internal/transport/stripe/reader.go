package stripe

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"lockstep/internal/base/buffers"
)

// lingerFor is how long stripes get to end by themselves after a whole stream, which keeps their connections for the next.
const lingerFor = 5 * time.Second

// reader is the receiving end of a striped stream.
type reader struct {
	transport http.RoundTripper
	address   string
	stripes   context.Context
	hangUp    func()

	chunk, unread []byte // only Read uses these

	mu      sync.Mutex
	changed sync.Cond
	ahead   map[uint64][]byte // chunks by number
	next    uint64
	isEnded bool
	total   uint64 // chunks, once it has ended
	err     error  // io.EOF once all has been read
}

// Join returns the striped stream that begins with the next byte of first, and opens its stripes to the sender's address.
// After its io.EOF, first has whatever follows the stream. If ctx ends before that, so do the stream and its stripes.
func Join(ctx context.Context, transport http.RoundTripper, address string, first io.Reader) io.Reader {
	r := &reader{transport: transport, address: address, ahead: map[uint64][]byte{}}
	r.changed.L = &r.mu
	r.stripes, r.hangUp = context.WithCancel(context.Background())
	unwatch := context.AfterFunc(ctx, func() { r.fail(context.Cause(ctx)) })
	context.AfterFunc(r.stripes, func() { unwatch() })
	go func() { r.fail(r.readFirst(first)) }()
	return r
}

func (r *reader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		if r.chunk != nil {
			buffers.Put(r.chunk)
		}
		var err error
		if r.chunk, err = r.take(); err != nil {
			return 0, err
		}
		r.unread = r.chunk
	}
	size := copy(p, r.unread)
	r.unread = r.unread[size:]
	return size, nil
}

// take waits for the next chunk.
func (r *reader) take() ([]byte, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.err == nil {
		if next, hasCome := r.ahead[r.next]; hasCome {
			delete(r.ahead, r.next)
			r.next++
			r.changed.Broadcast()
			return next, nil
		}
		if r.isEnded && r.next >= r.total {
			r.err = io.EOF
			time.AfterFunc(lingerFor, r.hangUp)
			r.changed.Broadcast()
		} else {
			r.changed.Wait()
		}
	}
	return nil, r.err
}

// put waits until there is room for a chunk. The one that is due never waits behind it, since each connection's come in order.
func (r *reader) put(f frame) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.err == nil && f.number >= r.next+maxAhead {
		r.changed.Wait()
	}
	if f.number < r.next || r.ahead[f.number] != nil {
		return fmt.Errorf("a striped stream has chunk %d twice", f.number)
	}
	if r.ahead[f.number] = f.body; f.number == r.next {
		r.changed.Broadcast()
	}
	return r.err
}

// fail does nothing if err is nil, or if the stream is over.
func (r *reader) fail(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil && r.err == nil {
		r.err = cutShort(err)
		r.hangUp()
		r.changed.Broadcast()
	}
}

func (r *reader) readFirst(in io.Reader) error {
	for connections := 1; ; {
		f, err := readFrame(in)
		switch {
		case err != nil:
		case f.kind == chunk:
			err = r.put(f)
		case f.kind == end:
			r.end(f.number)
			return nil
		case connections+f.size > maxConnections:
			err = errors.New("a striped stream asks for too many connections")
		default:
			connections += f.size
			for range f.size {
				go func() { r.fail(r.readStripe(f.number)) }()
			}
		}
		if err != nil {
			return err
		}
	}
}

func (r *reader) end(total uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isEnded, r.total = true, total
	r.changed.Broadcast()
}

// readStripe returns nil if a stripe cannot be opened, since the other connections then carry its share.
func (r *reader) readStripe(stream uint64) error {
	to := &url.URL{Scheme: "https", Host: r.address, Path: Path, RawQuery: strconv.FormatUint(stream, 10)}
	request := &http.Request{Method: http.MethodGet, URL: to, Header: http.Header{}}
	response, err := r.transport.RoundTrip(request.WithContext(r.stripes))
	if err != nil {
		return nil //nolint:nilerr // as above
	}
	defer response.Body.Close()
	for response.StatusCode == http.StatusOK {
		f, err := readFrame(response.Body)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err == nil && f.kind == chunk:
			err = r.put(f)
		case err == nil:
			err = fmt.Errorf("a stripe has a frame of kind %d", f.kind)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
