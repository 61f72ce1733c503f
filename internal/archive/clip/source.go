package clip

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/secrets"
)

const (
	maxDownload    = 256 << 20
	attempts       = 6 // about 15 s in all, since an origin sheds rewinding viewers first
	attemptTimeout = time.Minute
	// askRecordingsWithin is how long a packager has to say that it serves its recordings to this client.
	askRecordingsWithin = 5 * time.Second
)

// ErrEncrypted refuses a protected channel as viewers get it.
var ErrEncrypted = errors.New("viewers get this channel only encrypted")

// OriginError is an origin's answer that is not 200.
type OriginError struct {
	URL    string
	Status int
	Cause  string
}

func (e *OriginError) Error() string {
	return fmt.Sprintf("%s: %d %s: %.200q", e.URL, e.Status, http.StatusText(e.Status), e.Cause)
}

// isGone reports whether the origin has answered as it does for a gap, and for what has expired or is taken down.
func isGone(err error) bool {
	answer, answered := errors.AsType[*OriginError](err)
	return answered && answer.Status == http.StatusGone
}

// Source asks an origin for one URL. Nothing writes to the body, so it may be the origin's own.
type Source func(ctx context.Context, from *url.URL) (status int, body []byte, err error)

// source also returns the channel's folder there.
func (req *Request) source() (Source, *url.URL) {
	if req.Recordings != nil {
		return req.Recordings, req.Origin.JoinPath(manifest.RecordingsPath, url.PathEscape(req.Channel))
	}
	return overHTTP(http.DefaultClient, req.Secret), req.Origin.JoinPath("live", url.PathEscape(req.Channel))
}

// UseRecordings makes the request read from a packager's address for operators. If that does not admit the client, the request
// stays as it was.
func (req *Request) UseRecordings(ctx context.Context, address string, operator *http.Client) error {
	ctx, cancel := context.WithTimeout(ctx, askRecordingsWithin)
	defer cancel()
	origin, source := &url.URL{Scheme: "https", Host: address, Path: "/"}, overHTTP(operator, "")
	_, err := source.getOnce(ctx, origin.JoinPath(manifest.RecordingsPath))
	if err == nil {
		req.Origin, req.Recordings = origin, source
	}
	return err
}

func overHTTP(client *http.Client, secret string) Source {
	return func(ctx context.Context, from *url.URL) (int, []byte, error) {
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, from.String(), nil)
		if err != nil {
			return 0, nil, err
		}
		if secret != "" {
			req.Header.Set(secrets.Header, secret)
		}
		resp, err := client.Do(req)
		if err != nil {
			return 0, nil, err
		}
		defer func() { _ = resp.Body.Close() }()
		// With the length known, the body is read into one buffer that never grows.
		whole := bytes.NewBuffer(make([]byte, 0, min(max(resp.ContentLength, 0), maxDownload)+bytes.MinRead))
		_, err = whole.ReadFrom(http.MaxBytesReader(nil, resp.Body, maxDownload))
		return resp.StatusCode, whole.Bytes(), err
	}
}

// get downloads a URL, and tries again while the origin is busy or a download breaks off.
func (s Source) get(ctx context.Context, from *url.URL) ([]byte, error) {
	for attempt := 1; ; attempt++ {
		body, err := s.getOnce(ctx, from)
		answer, answered := errors.AsType[*OriginError](err)
		if err == nil || answered && answer.Status < http.StatusInternalServerError || attempt == attempts {
			return body, err
		}
		select {
		case <-time.After(250 * time.Millisecond << attempt):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (s Source) getOnce(ctx context.Context, from *url.URL) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	status, body, err := s(ctx, from)
	if err == nil && status != http.StatusOK {
		return nil, &OriginError{from.String(), status, strings.TrimSpace(string(body))}
	}
	return body, err
}
