package storenode

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/store"
	"lockstep/internal/store/medialog"
	"lockstep/internal/timeline"
)

// A fetch fails when its peer sends nothing for a while, and in any case after fetchSpan such whiles.
const (
	liveSilence, backgroundSilence = time.Second, 5 * time.Second
	fetchSpan                      = 8
)

var errNotHeld = errors.New("the peer does not hold the copy")

// ownFault is a failure of this store's disk, for which the peer is not to blame.
type ownFault struct{ error }

// fetch makes a peer's copy durable here, and tells the core how it went.
func (n *node) fetch(l *life, f store.Fetch) {
	var at store.Location
	c, err := n.media.Begin(medialog.Repair)
	if err != nil {
		err = ownFault{err}
	} else {
		s := &stager{Copy: c, size: min(int(f.Value.Size), maxPiece)}
		defer s.close()
		at, err = n.download(l.ctx, f, s)
	}
	if err != nil && l.ctx.Err() == nil && !errors.Is(err, errNotHeld) {
		n.complaints.Add("a fetch failed", "from", f.From, "channel", f.Channel.Name, "slot", f.Slot, "error", err)
	}
	_, own := errors.AsType[ownFault](err)
	l.tell(func(core *store.Store, now timeline.Instant) {
		if err != nil {
			core.FetchFailed(f, !own, now)
		} else {
			core.Fetched(f, at, now)
		}
	})
}

func (n *node) download(ctx context.Context, f store.Fetch, s *stager) (at store.Location, err error) {
	silence := liveSilence
	if f.Background {
		silence = backgroundSilence
	}
	ctx, cancel := context.WithTimeout(ctx, fetchSpan*silence)
	defer cancel()
	watchdog := time.AfterFunc(silence, cancel)
	defer watchdog.Stop()

	client := n.creds.Client(f.From)
	if line := n.lineTo(f.From); !f.Background && line.take() {
		client = line.client
		defer func() { line.leave(err != nil && !errors.Is(err, errNotHeld)) }()
	}
	body, err := n.request(ctx, client, f)
	if err != nil {
		return at, err
	}
	defer body.Close()
	in := readers.Get().(*reader)
	defer readers.Put(in)
	var hasher outcome.Hasher
	for err == nil {
		var size int
		watchdog.Reset(silence)
		size, err = body.Read(in.buffer[:])
		watchdog.Stop()
		hasher.Add(in.buffer[:size])
		if _, err := s.Write(in.buffer[:size]); err != nil {
			return at, ownFault{err}
		}
	}
	if !errors.Is(err, io.EOF) {
		return at, err
	}
	if hasher.Value() != f.Value {
		return at, errors.New("the peer's bytes have another digest")
	}
	if at, err = s.commit(); err != nil {
		return at, ownFault{err}
	}
	return at, nil
}

// request returns a body of the expected length.
func (n *node) request(ctx context.Context, client *http.Client, f store.Fetch) (io.ReadCloser, error) {
	peer, known := n.lineup.Load().stores[f.From]
	if !known {
		return nil, errNotHeld
	}
	track := &f.Channel.Tracks[f.Track]
	url := fmt.Sprintf("https://%s/copies/%s/%s/%d.m4s?digest=%s", peer.Address, f.Channel.Name, track.Name, track.Grid.Name(f.Slot), f.Value.Digest)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	if f.Background {
		request.Header.Set(priorityHeader, "low")
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK && response.ContentLength == int64(f.Value.Size) {
		return response.Body, nil
	}
	defer response.Body.Close()
	why, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10)) // reaching the end keeps the connection
	if response.StatusCode == http.StatusNotFound {
		return nil, errNotHeld
	}
	return nil, fmt.Errorf("%s with %d bytes: %.200q", response.Status, response.ContentLength, why)
}
