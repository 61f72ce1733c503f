package watch

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

const (
	patience     = 12 * time.Second // longer than any wait that the manual allows a packager
	largestBody  = 64 << 20
	longestCause = 200
)

// credentialOf loads a user's credential.
func credentialOf(dir, user string) (*tls.Config, error) {
	file := filepath.Join(dir, user+".pem")
	own, err := tls.LoadX509KeyPair(file, file)
	if err != nil {
		return nil, err
	}
	authority, err := os.ReadFile(filepath.Join(dir, "ca.pem"))
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authority) {
		return nil, errors.New("ca.pem has no certificate")
	}
	return &tls.Config{Certificates: []tls.Certificate{own}, RootCAs: roots}, nil
}

// newClient makes a client with no cookies, which soon notices a peer that lost power.
func newClient(credential *tls.Config, idle int, gzip bool) *http.Client {
	dialer := net.Dialer{
		Timeout:         2 * time.Second,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 3 * time.Second, Interval: time.Second, Count: 3},
	}
	return &http.Client{Transport: &http.Transport{
		DialContext:         dialer.DialContext,
		TLSClientConfig:     credential,
		TLSHandshakeTimeout: 5 * time.Second,
		MaxIdleConnsPerHost: idle,
		IdleConnTimeout:     30 * time.Second,
		DisableCompression:  !gzip,
	}}
}

func (w *watcher) now() record.Millis { return w.head.At(time.Now()) }

// get asks e.Node for a path, and fills in the rest of e. It returns the body of a 200.
func (w *watcher) get(ctx context.Context, client *http.Client, e *record.Exchange, path string) []byte {
	body := w.send(ctx, client, e, request{method: http.MethodGet, path: path}).body
	if e.Status != http.StatusOK {
		return nil
	}
	return body
}

type request struct {
	method, path, body string
	header             map[string]string
}

type reply struct {
	status int
	header http.Header
	body   []byte
}

// send is get for any request.
func (w *watcher) send(ctx context.Context, client *http.Client, e *record.Exchange, r request) reply {
	node := w.cluster.Nodes[e.Node]
	origin := "http://" + node.Viewers
	if node.Role == layout.Store {
		origin = "https://" + node.Address
	}
	e.Sent = w.now()
	got, err := fetch(ctx, client, origin, r)
	e.Took, e.Status, e.MaxAge = w.now()+1-e.Sent, int32(got.status), maxAge(got.header.Get("Cache-Control"))
	switch {
	case err != nil:
		e.Problem = err.Error()[strings.LastIndex(err.Error(), ":")+1:]
	case e.Done():
		e.Hash = xxh3.Hash(got.body)
	case got.status != http.StatusGone && !strings.HasPrefix(r.path, "/copies/"):
		e.Problem = strings.Join(strings.Fields(string(got.body[:min(len(got.body), longestCause)])), " ")
	}
	return got
}

func fetch(ctx context.Context, client *http.Client, origin string, r request) (reply, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	out, err := http.NewRequestWithContext(ctx, r.method, origin+r.path, strings.NewReader(r.body))
	if err != nil {
		return reply{}, err
	}
	out.GetBody = nil // or net/http would repeat a change that has an Idempotency-Key, unrecorded
	for name, value := range r.header {
		out.Header.Set(name, value)
	}
	response, err := client.Do(out)
	if err != nil {
		return reply{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, largestBody))
	if err != nil {
		return reply{}, fmt.Errorf("reading the body: %w", err)
	}
	return reply{response.StatusCode, response.Header, body}, nil
}

// maxAge reads Cache-Control. Where that sets no limit, a cache may choose any.
func maxAge(control string) (seconds int32) {
	if strings.Contains(control, "no-store") || strings.Contains(control, "no-cache") {
		return 0
	}
	_, rest, _ := strings.Cut(control, "max-age=")
	if _, err := fmt.Sscanf(rest, "%d", &seconds); err != nil {
		return math.MaxInt32
	}
	return seconds
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
