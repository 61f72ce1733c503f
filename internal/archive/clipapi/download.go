package clipapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"lockstep/internal/base/hedge"
	"lockstep/internal/plan/config"
)

const (
	maxErrorBody = 64 << 10
	// silentAfter is how long a packager has to answer before the next is asked too.
	silentAfter = 500 * time.Millisecond
)

// Credentials is how a user proves who it is. Its clients must notice a peer that falls silent, since a call may rightly wait for minutes.
type Credentials interface {
	Multiplexed(peer string) *http.Client
}

// File is a clip that is being downloaded. If its packager fails, it goes on with another that makes the same bytes.
type File struct {
	Head

	ctx      context.Context
	creds    Credentials
	query    Query
	untried  []config.Packager
	failures []error

	client *http.Client
	body   io.ReadCloser
	read   int64
	err    error // that ended the download
}

// Download asks the channel's owners in turn, and returns when one has the clip ready. Its error is an *Error.
// Packagers that are named as down are asked last. The caller must close the file.
func Download(ctx context.Context, cluster *config.Cluster, creds Credentials, q Query, down ...string) (*File, error) {
	var first, last []config.Packager
	for _, p := range cluster.PackagersFor(cluster.Channel(q.Channel)) {
		if slices.Contains(down, p.Name) {
			last = append(last, p)
		} else {
			first = append(first, p)
		}
	}
	f := &File{ctx: ctx, creds: creds, query: q, untried: append(awakeFirst(ctx, creds, first), last...)}
	err := f.askNext()
	if err != nil {
		return nil, err
	}
	return f, nil
}

// awakeFirst puts ahead the first packager that gives any answer. A call for a clip may rightly wait, so it shows only after
// seconds that a packager hangs.
func awakeFirst(ctx context.Context, creds Credentials, packagers []config.Packager) []config.Packager {
	if len(packagers) < 2 {
		return packagers
	}
	awake, err := hedge.FirstWell(ctx, packagers, silentAfter, func(ctx context.Context, p config.Packager) error {
		client := creds.Multiplexed(p.Name)
		defer client.CloseIdleConnections()
		request, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+p.Address+"/healthz", nil)
		if err != nil {
			return err
		}
		response, err := client.Do(request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	})
	if err != nil {
		return packagers
	}
	i := slices.IndexFunc(packagers, func(p config.Packager) bool { return p.Name == awake.Name })
	return slices.Concat(packagers[i:], packagers[:i])
}

func (f *File) Read(p []byte) (int, error) {
	for f.err == nil {
		n, err := f.body.Read(p)
		f.read += int64(n)
		if f.read == f.Summary.Bytes {
			f.err = io.EOF
		} else if err != nil {
			f.failures = append(f.failures, fmt.Errorf("the download broke off after %d bytes: %w", f.read, err))
			_ = f.Close()
			f.err = f.askNext()
		}
		if n > 0 || len(p) == 0 {
			return n, nil
		}
	}
	return 0, f.err
}

// Close ends the download.
func (f *File) Close() error {
	if f.body != nil {
		_ = f.body.Close() // nothing was written to it
	}
	f.client.CloseIdleConnections()
	return nil
}

// askNext goes on to the next packager that has the clip, and skips what has been read.
func (f *File) askNext() error {
	status := http.StatusServiceUnavailable
	for len(f.untried) > 0 && f.ctx.Err() == nil {
		p := f.untried[0]
		f.untried = f.untried[1:]
		err := f.ask(p)
		if err == nil {
			return nil
		}
		_ = f.Close()
		refusal, answered := errors.AsType[*Error](err)
		if answered && !refusal.isPassing() {
			return refusal
		}
		if answered {
			status = refusal.Status
		}
		f.failures = append(f.failures, fmt.Errorf("%s: %w", p.Name, err))
	}
	return errorf(status, "no packager could deliver the clip:\n%v", errors.Join(append(f.failures, f.ctx.Err())...))
}

func (f *File) ask(p config.Packager) error {
	f.client = f.creds.Multiplexed(p.Name)
	request, err := http.NewRequestWithContext(f.ctx, http.MethodGet, "https://"+p.Address+f.query.URI(), nil)
	if err != nil {
		return err
	}
	response, err := f.client.Do(request) //nolint:bodyclose // Close does
	if err != nil {
		return err
	}
	f.body = response.Body
	if response.StatusCode != http.StatusOK {
		return readError(response)
	}
	if f.ETag == "" {
		head := Head{Filename: f.query.filename(), ETag: response.Header.Get("ETag")}
		err = json.Unmarshal([]byte(response.Header.Get(SummaryHeader)), &head.Summary)
		if err == nil {
			f.Head = head
		}
		return err
	}
	if response.Header.Get("ETag") != f.ETag {
		return errors.New("its file differs, as when a late copy has come meanwhile")
	}
	_, err = io.CopyN(io.Discard, f.body, f.read)
	return err
}

func readError(response *http.Response) error {
	refusal := &Error{Status: response.StatusCode}
	err := json.NewDecoder(io.LimitReader(response.Body, maxErrorBody)).Decode(refusal)
	if err != nil || refusal.Cause == "" {
		return fmt.Errorf("it serves no clips, and answered %s", response.Status) // as an earlier release does
	}
	return refusal
}
