// Package outside makes HTTP clients for services that are not of the cluster, such as key servers and webhooks' receivers.
package outside

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"time"
)

const (
	// A far end that fails over, or a NAT that forgets, sends no reset. Over HTTP/2 a request that times out leaves its connection
	// in use, so one that has been silent for pingAfter is pinged, and closed unless it answers as soon again.
	pingAfter = 5 * time.Second
	idleFor   = time.Minute
	// maxIdle is as many requests as any caller makes at a time.
	maxIdle         = 64
	handshakeWithin = 20 * time.Second
)

// Client returns one that leaves a dead connection, and follows no redirect, since that could take a secret off TLS or to another
// address. It trusts roots, or the host's if that is nil. It has no time limit, so give each request one.
func Client(roots *x509.CertPool) *http.Client {
	return clientOver(&http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true})
}

func clientOver(t *http.Transport) *http.Client {
	t.MaxIdleConnsPerHost, t.IdleConnTimeout, t.TLSHandshakeTimeout = maxIdle, idleFor, handshakeWithin
	t.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingAfter}
	return &http.Client{Transport: wary{t}, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}

// wary closes the idle connections after a failure. Over HTTP/1.1 they have likely died together, and each would cost a timeout.
type wary struct{ *http.Transport }

func (w wary) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := w.Transport.RoundTrip(r)
	if err != nil {
		w.CloseIdleConnections()
	}
	return answer, err
}
