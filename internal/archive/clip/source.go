package clip

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"time"

	"lockstep/internal/packager/manifest"
)

// askRecordingsWithin is how long a packager has to say that it serves its recordings to this client.
const askRecordingsWithin = 5 * time.Second

// ErrEncrypted refuses a protected channel as viewers get it.
var ErrEncrypted = errors.New("viewers get this channel only encrypted")

// source is how to ask a Request's origin.
type source struct {
	client *http.Client
	secret string
}

// source also returns the channel's folder there.
func (req *Request) source() (source, *url.URL) {
	root := "live"
	if req.operator != nil {
		root = manifest.RecordingsPath
	}
	return source{cmp.Or(req.operator, http.DefaultClient), req.Secret}, req.Origin.JoinPath(root, url.PathEscape(req.Channel))
}

// UseRecordings makes the request read from a packager's address for operators, where media is clear and nothing is blacked out.
// If that does not admit the client, the request stays as it was.
func (req *Request) UseRecordings(ctx context.Context, address string, operator *http.Client) error {
	ctx, cancel := context.WithTimeout(ctx, askRecordingsWithin)
	defer cancel()
	origin := &url.URL{Scheme: "https", Host: address, Path: "/"}
	_, _, err := source{client: operator}.getOnce(ctx, origin.JoinPath(manifest.RecordingsPath))
	if err == nil {
		req.Origin, req.operator = origin, operator
	}
	return err
}
