package blob

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"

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

// secureInBulk returns the transport's own way of making a TLS connection, but for how that sends a body.
func secureInBulk(t *http.Transport) dialer {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		plain, err := t.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		config := t.TLSClientConfig.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address) // it has just been dialled
		conn := tls.Client(plain, config)
		ctx, cancel := context.WithTimeout(ctx, t.TLSHandshakeTimeout)
		defer cancel()
		if err := conn.HandshakeContext(ctx); err != nil {
			return nil, errors.Join(err, plain.Close())
		}
		return secureConn{conn, plain.(bulkConn)}, nil
	}
}

type secureConn struct {
	*tls.Conn
	under bulkConn
}

// ReadFrom is how net/http sends a body. Without it, each TLS record of 16 KiB would take a system call.
func (c secureConn) ReadFrom(body io.Reader) (sent int64, err error) {
	buffer := buffers.Get(sendBytes)
	defer buffers.Put(buffer)
	err = c.under.Gather(func() error {
		sent, err = io.CopyBuffer(c.Conn, body, buffer)
		return err
	})
	return sent, err
}
