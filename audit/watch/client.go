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
	longestCause = 120
)

// operator loads the operator's credential.
func operator(dir string) (*tls.Config, error) {
	file := filepath.Join(dir, "operator.pem")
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
	node := w.cluster.Nodes[e.Node]
	url := "http://" + node.Viewers + path
	if node.Role == layout.Store {
		url = "https://" + node.Address + path
	}
	e.Sent = w.now()
	status, body, err := fetch(ctx, client, url, &e.MaxAge)
	e.Took, e.Status = w.now()+1-e.Sent, int32(status)
	switch {
	case err != nil:
		e.Problem = err.Error()[strings.LastIndex(err.Error(), ":")+1:]
	case status == http.StatusOK:
		e.Hash = xxh3.Hash(body)
		return body
	case status != http.StatusGone && node.Role != layout.Store:
		e.Problem = strings.Join(strings.Fields(string(body[:min(len(body), longestCause)])), " ")
	}
	return nil
}

func fetch(ctx context.Context, client *http.Client, url string, age *int32) (int, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	*age = maxAge(response.Header.Get("Cache-Control"))
	body, err := io.ReadAll(io.LimitReader(response.Body, largestBody))
	if err != nil {
		return 0, nil, fmt.Errorf("reading the body: %w", err)
	}
	return response.StatusCode, body, nil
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
