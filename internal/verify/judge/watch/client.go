package watch

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lockstep/internal/plan/config"
	"lockstep/internal/verify/judge"
)

const (
	idleBuffer  = 32 << 10
	largestBody = 256 << 20
)

var started = time.Now()

// Now reads the observer's clock: the wall clock at start-up, run on by the monotonic one.
func Now() judge.Time { return started.UnixNano() + int64(time.Since(started)) }

// reply is one answer. Its body is valid until the client's next request.
type reply struct {
	sent, got judge.Time
	status    int16  // 0 if no whole answer came
	cause     string // why not
	abandoned bool   // the watch ended first
	body      []byte
}

// client is one viewer's HTTP/1.1 connection to one origin. It needs no goroutine of its own, so a
// process can hold ten thousand.
type client struct {
	origin  *Origin
	socket  *stampedConn
	conn    net.Conn // the socket, or TLS over it
	reader  *bufio.Reader
	release func() bool
	body    bytes.Buffer
}

// get makes one request. Like any HTTP client, it tries again if an idle connection had been closed.
func (c *client) get(ctx context.Context, path string, timeout time.Duration) reply {
	reused := c.conn != nil
	r := reply{sent: Now()}
	deadline := time.Now().Add(timeout)
	status, err := c.exchange(ctx, path, deadline)
	if err != nil && reused && status == 0 && time.Now().Before(deadline) {
		c.close()
		status, err = c.exchange(ctx, path, deadline)
	}
	if err != nil {
		c.close()
		r.got, r.cause, r.abandoned = Now(), err.Error(), ctx.Err() != nil
		return r
	}
	r.status, r.got, r.body = int16(status), max(r.sent, c.socket.arrived), c.body.Bytes()
	return r
}

func (c *client) exchange(ctx context.Context, path string, deadline time.Time) (status int, err error) {
	if c.conn == nil {
		if err := c.dial(ctx, deadline); err != nil {
			return 0, err
		}
	}
	if err := c.conn.SetDeadline(deadline); err != nil {
		return 0, err
	}
	if err := c.send(path); err != nil {
		return 0, err
	}
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return 0, err
	}
	err = readBody(&c.body, response)
	if _ = response.Body.Close(); response.Close {
		c.close()
	}
	return response.StatusCode, err
}

func readBody(into *bytes.Buffer, response *http.Response) error {
	into.Reset()
	into.Grow(int(min(max(response.ContentLength, 0), largestBody)) + bytes.MinRead)
	_, err := into.ReadFrom(io.LimitReader(response.Body, largestBody))
	return err
}

func (c *client) send(path string) error {
	if rest, inOutput := strings.CutPrefix(path, "/live/"); inOutput && c.origin.Output != "" {
		path = config.OutputPath(c.origin.Output) + rest
	}
	secret := ""
	if c.origin.Secret != "" {
		secret = "\r\nLockstep-CDN-Secret: " + c.origin.Secret
	}
	_, err := io.WriteString(c.conn, "GET "+path+" HTTP/1.1\r\nHost: "+c.origin.Address+secret+"\r\n\r\n")
	return err
}

func (c *client) dial(ctx context.Context, deadline time.Time) error {
	dialer := net.Dialer{Deadline: deadline, KeepAlive: -1}
	conn, err := dialer.DialContext(ctx, "tcp", c.origin.Address)
	if err != nil {
		return err
	}
	if c.socket, err = stamp(conn.(*net.TCPConn)); err != nil {
		_ = conn.Close()
		return err
	}
	c.conn = c.socket
	if c.origin.TLS != nil {
		c.conn = tls.Client(c.socket, c.origin.TLS)
	}
	c.reader = bufio.NewReader(c.conn)
	c.release = context.AfterFunc(ctx, func() { _ = conn.Close() })
	return nil
}

// shrink gives up a buffer that a segment has grown, since most clients sit idle most of the time.
func (c *client) shrink() {
	if c.body.Cap() > idleBuffer {
		c.body = bytes.Buffer{}
	}
}

func (c *client) close() {
	if c.conn != nil {
		c.release()
		_ = c.socket.SetLinger(0) // or viewers who hop leave every local port in TIME_WAIT
		_ = c.socket.Close()
		c.conn = nil
	}
}

// stampedConn notes when the kernel received the last bytes that were read. Every playlist changes at
// the same instant, and the time that answers then wait for this process must not count as lag.
type stampedConn struct {
	*net.TCPConn
	raw     syscall.RawConn
	control [64]byte
	arrived judge.Time
}

func stamp(conn *net.TCPConn) (*stampedConn, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	if closed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) }); closed != nil {
		return nil, closed
	}
	return &stampedConn{TCPConn: conn, raw: raw}, err
}

func (s *stampedConn) Read(p []byte) (n int, err error) {
	var controlBytes int
	if closed := s.raw.Read(func(fd uintptr) bool {
		n, controlBytes, _, _, err = unix.Recvmsg(int(fd), p, s.control[:], 0)
		return err != unix.EAGAIN
	}); closed != nil {
		return 0, closed
	}
	switch {
	case err != nil:
		return 0, err
	case n == 0:
		return 0, io.EOF
	}
	s.arrived = Now()
	if controlBytes >= unix.CmsgLen(int(unsafe.Sizeof(unix.Timeval{}))) {
		received := (*unix.Timeval)(unsafe.Pointer(&s.control[unix.CmsgLen(0)]))
		now := time.Now()
		s.arrived = started.UnixNano() + int64(now.Sub(started)) - max(0, now.UnixNano()-received.Nano())
	}
	return n, nil
}

// pool lends clients of one origin, and so bounds the requests in flight to it.
type pool chan *client

func newPool(origin *Origin, size int) pool {
	p := make(pool, size)
	for range size {
		p <- &client{origin: origin}
	}
	return p
}

// get hands the reply to use. If no client comes free in time, or ctx ends, nothing is asked or used.
func (p pool) get(ctx context.Context, path string, use func(reply)) {
	select {
	case c := <-p:
		if r := c.get(ctx, path, requestTimeout); ctx.Err() == nil {
			use(r)
		}
		c.shrink()
		p <- c
	case <-time.After(requestTimeout):
	case <-ctx.Done():
	}
}
