package storenode

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"lockstep/internal/store"
	"lockstep/internal/timeline"
)

// A fetch fails when its peer sends nothing for a while, and in any case after fetchSpan such whiles.
const (
	liveSilence, backgroundSilence = time.Second, 5 * time.Second
	fetchSpan                      = 8
)

// fetch makes a peer's copy durable here, and tells the core how it went.
func (n *node) fetch(l *life, f store.Fetch) {
	in := n.lineup.Load().intakeOf(f.Ref)
	watched := in != nil && !f.Background
	var d *download
	var err error
	if watched {
		if p := in.lookout.claim(f.Slot); p != nil {
			d = p.await(f)
		}
	}
	if d == nil {
		if d, err = n.newDownload(min(int(f.Value.Size), maxPiece)); err == nil {
			err = n.readCopyOf(l.ctx, f, d)
		}
	}
	defer d.close()
	n.report(l, []store.Fetch{f}, []*download{d}, err)
	if watched && err == nil && !f.Bulk {
		in.lookout.fetched(l, f)
	}
}

// report tells the core of fetches that shared a request.
func (n *node) report(l *life, fetches []store.Fetch, downloads []*download, err error) {
	if f := fetches[0]; err != nil && l.ctx.Err() == nil && !errors.Is(err, errNotHeld) {
		n.complaints.Add("a fetch failed", "from", f.From, "channel", f.Channel.Name, "slot", f.Slot, "error", err)
	}
	_, own := errors.AsType[ownFault](err)
	l.tell(func(core *store.Store, now timeline.Instant) {
		for i, f := range fetches {
			if err != nil {
				core.FetchFailed(f, !own, now)
			} else {
				core.Fetched(f, downloads[i].at, now)
			}
		}
	})
}

func (n *node) readCopyOf(ctx context.Context, f store.Fetch, d *download) error {
	path := slotPath("copies", f.Ref, "digest="+f.Value.Digest.String())
	if err := n.read(ctx, f, path, int(f.Value.Size), func(body io.Reader) error { return d.expect(body, f.Value) }); err != nil {
		return err
	}
	return d.commit()
}

// read has take consume an answer of the given size, from f's peer and at f's priority.
func (n *node) read(ctx context.Context, f store.Fetch, path string, size int, take func(io.Reader) error) (err error) {
	silence, p := liveSilence, live
	if f.Background {
		silence, p = backgroundSilence, low
	}
	ctx, cancel := context.WithTimeout(ctx, fetchSpan*silence)
	defer cancel()
	watchdog := time.AfterFunc(silence, cancel)
	defer watchdog.Stop()

	client, leave := n.clientOf(f, size)
	defer func() { leave(err != nil && !errors.Is(err, errNotHeld)) }()
	response, err := n.ask(ctx, client, f.From, path, p)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.ContentLength != int64(size) {
		return fmt.Errorf("the peer's answer has %d bytes; expected %d", response.ContentLength, size)
	}
	return take(watchedReader{response.Body, watchdog, silence})
}

// watchedReader runs a watchdog only during reads, so that a slow disk is not blamed on the peer.
type watchedReader struct {
	io.Reader
	watchdog *time.Timer
	silence  time.Duration
}

func (r watchedReader) Read(p []byte) (int, error) {
	r.watchdog.Reset(r.silence)
	defer r.watchdog.Stop()
	return r.Reader.Read(p)
}
