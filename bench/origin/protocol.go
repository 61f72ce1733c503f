package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strings"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

// protocol is what viewers speak, to the packager and to its rivals alike.
type protocol string

const (
	plainHTTP protocol = "http"
	overTLS   protocol = "tls" // HTTP/1.1
	overHTTP2 protocol = "h2"
)

// Set implements flag.Value.
func (p *protocol) Set(name string) error {
	if *p = protocol(name); *p != plainHTTP && *p != overTLS && *p != overHTTP2 {
		return fmt.Errorf("it must be %s, %s or %s", plainHTTP, overTLS, overHTTP2)
	}
	return nil
}

func (p *protocol) String() string { return string(*p) }

// secure makes a packager end TLS. Its own credential, an ECDSA P-256 key, does as a certificate.
func (p *protocol) secure(c *config.Cluster) {
	if self := &c.Regions[0].Packagers[0]; *p != plainHTTP {
		self.ViewerCert = pki.NodeFile(c.Credentials, self.Name)
		self.ViewerKey = self.ViewerCert
	}
}

// listen returns what follows "listen" in nginx's file, without the last semicolon.
func (s *stage) listen(address string) string {
	if s.protocol == plainHTTP {
		return address + " reuseport"
	}
	return fmt.Sprintf("%s reuseport backlog=4096 ssl http2; ssl_protocols TLSv1.3; ssl_certificate %s; ssl_certificate_key %s",
		address, s.self.ViewerCert, s.self.ViewerKey)
}

// shake makes the handshake, if there is one. Every server must settle on the same cipher.
func (p *protocol) shake(ctx context.Context, conn net.Conn) (net.Conn, error) {
	if *p == plainHTTP {
		return conn, nil
	}
	name := strings.Replace(string(*p), string(overTLS), "http/1.1", 1)
	secured := tls.Client(conn, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{name}}) // our own children
	err := secured.HandshakeContext(ctx)
	if state := secured.ConnectionState(); err == nil && (state.CipherSuite != tls.TLS_AES_128_GCM_SHA256 || state.NegotiatedProtocol != name) {
		err = fmt.Errorf("the server chose %s and %q", tls.CipherSuiteName(state.CipherSuite), state.NegotiatedProtocol)
	}
	return secured, err
}
