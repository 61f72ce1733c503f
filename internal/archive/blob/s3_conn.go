package blob

import (
	"context"
	"io"
	"net"

	"lockstep/internal/base/buffers"
	"lockstep/internal/base/socket"
)

// sendBytes is how much of a body one system call sends. net/http by itself sends 32 KiB.
const sendBytes = 256 << 10

type dialer = func(ctx context.Context, network, address string) (net.Conn, error)

// inBulk makes a dialer's connections move bodies in few system calls.
func inBulk(dial dialer) dialer {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		tcp, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		conn, err := socket.Wrap(tcp.(*net.TCPConn))
		if err != nil {
			return nil, err
		}
		return bulkConn{conn}, nil
	}
}

type bulkConn struct{ *socket.Conn }

// ReadFrom is how net/http sends a body without TLS.
func (c bulkConn) ReadFrom(body io.Reader) (int64, error) {
	buffer := buffers.Get(sendBytes)
	defer buffers.Put(buffer)
	return io.CopyBuffer(c.Conn, body, buffer)
}
