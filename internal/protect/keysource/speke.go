package keysource

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"lockstep/internal/plan/config"
	"lockstep/internal/protect/cpix"
	"lockstep/internal/protect/wrapping"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/transport/outside"
)

const (
	// timeout covers a request, and separately its wait in line.
	timeout = 20 * time.Second
	// maxRequests is how many a store makes of one server at a time. Channels that have no key yet have as many to themselves.
	maxRequests = 64
	// maxAnswer is several times what four keys take with every system.
	maxAnswer = 1 << 20
)

// authorizationForm also keeps the plan from having another of the host's secrets, such as its wrapping key, sent to a server.
var authorizationForm = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9-]* [ -~]+$`)

// server is the connections to one SPEKE server. Each has its own line, so one that hangs holds up no other.
type server struct {
	roots        string // the certificates that client trusts; "" for the host's
	client       *http.Client
	first, later *semaphore.Weighted
}

func (s *Sources) server(name, roots string) (*server, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	known := s.servers[name]
	if known != nil && known.roots == roots {
		return known, nil
	}
	pool, err := certificates(roots)
	if err != nil {
		return nil, err
	}
	if s.servers == nil {
		s.servers = map[string]*server{}
	}
	s.servers[name] = &server{roots, outside.Client(pool), semaphore.NewWeighted(maxRequests), semaphore.NewWeighted(maxRequests)}
	return s.servers[name], nil
}

func (s *Sources) ask(ctx context.Context, c *config.Cluster, r presentation.KeyRequest, w *wrapping.Key) ([]presentation.Key, error) {
	source := c.KeyServers[r.Channel.Protect.Keys]
	roots, noRoots := readSecret(c, source.CAFile)
	authorization, noAuthorization := readSecret(c, source.AuthorizationFile)
	err := errors.Join(noRoots, noAuthorization)
	if err != nil {
		return nil, err
	}
	if source.AuthorizationFile != "" && !authorizationForm.MatchString(authorization) {
		return nil, errors.New("its authorization_file must have one line, with a scheme and its credentials, such as Basic dXNlcjpwYXNz")
	}
	to, err := s.server(r.Channel.Protect.Keys, roots)
	if err != nil {
		return nil, err
	}
	leave, err := to.enter(ctx, r.First)
	if err != nil {
		return nil, err
	}
	defer leave()
	proposed := propose(r)
	askFor := func(proposed []presentation.Key) ([]presentation.Key, error) {
		request := cpix.Request(r, proposed, source.Systems)
		answer, err := to.post(ctx, source.SPEKE, authorization, request)
		if err != nil {
			return nil, err
		}
		keys, err := answer.Answered(request, proposed, source.Systems, w)
		if err != nil {
			return nil, fmt.Errorf("its answer is refused: %w", err)
		}
		return keys, nil
	}
	keys, err := askFor(proposed)
	if err != nil || slices.EqualFunc(keys, proposed, func(a, b presentation.Key) bool { return a.ID == b.ID }) {
		return keys, err
	}
	// Ids of the server's own may be given to another site too, so it must show that they keep their keys.
	again, err := askFor(propose(r))
	if err == nil && presentation.Clash(keys, again) {
		err = errors.New("its answer is refused: it gives one id a different key each time")
	}
	return keys, err
}

var errNoCertificate = errors.New("its ca_file has no certificate in PEM")

// certificates returns those in the text of a ca_file, or nil for no text.
func certificates(text string) (pool *x509.CertPool, err error) {
	if text != "" {
		if pool = x509.NewCertPool(); !pool.AppendCertsFromPEM([]byte(text)) {
			err = errNoCertificate
		}
	}
	return pool, err
}

// readSecret reads a file for each request, so that it can be replaced at any time. name may be empty.
func readSecret(c *config.Cluster, name string) (string, error) {
	if name == "" {
		return "", nil
	}
	text, err := os.ReadFile(c.SecretPath(name))
	return strings.TrimSpace(string(text)), err
}

func (s *server) enter(ctx context.Context, first bool) (leave func(), err error) {
	line := s.later
	if first {
		line = s.first
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err = line.Acquire(ctx, 1)
	if err != nil {
		return nil, fmt.Errorf("it is too slow: a request waited for %v behind %d others", timeout, maxRequests)
	}
	return func() { line.Release(1) }, nil
}

func (s *server) post(ctx context.Context, url, authorization string, d *cpix.Document) (*cpix.Document, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(d.Marshal()))
	if err != nil {
		return nil, plainCause(err)
	}
	request.Header = http.Header{"Content-Type": {"application/xml"}, "X-Speke-Version": {"2.0"}, "User-Agent": {"Lockstep"}}
	if authorization != "" {
		request.Header.Set("Authorization", authorization)
	}
	response, err := s.client.Do(request)
	if err != nil {
		return nil, plainCause(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer+1))
	switch {
	case response.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("it answered %d %s", response.StatusCode, http.StatusText(response.StatusCode))
	case err != nil:
		return nil, plainCause(err)
	case len(text) > maxAnswer:
		return nil, fmt.Errorf("its answer is over the limit of %d MiB", maxAnswer>>20)
	}
	answer, err := cpix.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("its answer is refused: %w", err)
	}
	return answer, nil
}

// plainCause leaves out the URL, which may have a token, and what package http quotes of a broken answer.
func plainCause(err error) error {
	network, isNetwork := errors.AsType[*net.OpError](err)
	certificate, isCertificate := errors.AsType[*tls.CertificateVerificationError](err)
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("it did not answer within %v", timeout)
	case isCertificate:
		return certificate
	case isNetwork:
		return fmt.Errorf("it cannot be reached: %w", network.Err)
	}
	return errors.New("its answer broke off, or is not HTTP")
}
