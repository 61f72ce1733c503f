package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
)

// receiver is a process that takes CMAF ingest.
type receiver struct {
	name   string
	url    string // of the publishing points
	pid    int
	client *http.Client
}

func newClient(config *tls.Config) *http.Client {
	return &http.Client{Transport: &http.Transport{TLSClientConfig: config, MaxIdleConnsPerHost: 1 << 15}}
}

// put uploads one object. If await is not nil, it returns when that piece is due.
func (r receiver) put(ctx context.Context, path string, pieces [][]byte, await func(piece int)) error {
	if await != nil {
		await(0)
	}
	var body io.Reader = bytes.NewReader(pieces[0])
	if len(pieces) > 1 {
		body = &paced{pieces: pieces, await: await, rest: pieces[0]}
	}
	_, err := r.do(ctx, http.MethodPut, r.url+path, body)
	return err
}

func (r receiver) do(ctx context.Context, method, url string, body io.Reader) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	request.Header["Idempotency-Key"] = nil // resend if the receiver has just closed an unused connection
	response, err := r.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode/100 != 2 {
		err = fmt.Errorf("%s %s: %s: %s", method, url, response.Status, text)
	}
	return text, err
}

// paced is a body whose pieces come when they are due.
type paced struct {
	pieces [][]byte
	await  func(piece int)
	at     int
	rest   []byte // of pieces[at]
}

func (p *paced) Read(b []byte) (int, error) {
	if len(p.rest) == 0 {
		if p.at++; p.at >= len(p.pieces) {
			return 0, io.EOF
		}
		p.await(p.at)
		p.rest = p.pieces[p.at]
	}
	n := copy(b, p.rest)
	p.rest = p.rest[n:]
	return n, nil
}

func runPeer(ctx context.Context) error {
	cert, err := os.ReadFile(*peerCert)
	if err != nil {
		return err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(cert)
	client := newClient(&tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13})
	l := newLoad(makeChannels(), []receiver{{"peer", *peer, *peerPid, client}})
	if err := l.sendInits(ctx); err != nil {
		return err
	}
	return measure(ctx, l, func(int64) error { return nil })
}
