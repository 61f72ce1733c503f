package storenode

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"lockstep/internal/outcome"
	"lockstep/internal/store"
	"lockstep/internal/store/medialog"
)

var (
	errNotHeld    = errors.New("the peer does not hold the copy")
	errOtherBytes = errors.New("the peer's bytes have another digest")
)

// ownFault is a failure of this store's disk, for which the peer is not to blame.
type ownFault struct{ error }

// download is a peer's copy on its way into the media log. Its files stay until it is closed.
type download struct {
	node   *node
	stager stager
	hasher outcome.Hasher
	at     store.Location // once it is committed
}

func (n *node) newDownload(piece int) (*download, error) {
	c, err := n.media.Begin(medialog.Repair)
	if err != nil {
		return nil, ownFault{err}
	}
	return &download{node: n, stager: stager{Copy: c, size: piece}}, nil
}

func (d *download) Write(p []byte) (int, error) {
	d.hasher.Add(p)
	if _, err := d.stager.Write(p); err != nil {
		return 0, ownFault{err}
	}
	return len(p), nil
}

// receive takes a peer's bytes to their end.
func (d *download) receive(body io.Reader) error {
	in := readers.Get().(*reader)
	defer readers.Put(in)
	for {
		size, readErr := body.Read(in.buffer[:])
		d.node.fetched.Add(int64(size))
		if _, err := d.Write(in.buffer[:size]); err != nil {
			return err
		}
		if errors.Is(readErr, io.EOF) {
			return nil
		}
		if readErr != nil {
			return readErr
		}
	}
}

// expect takes the next bytes of an answer, which must be v's.
func (d *download) expect(body io.Reader, v outcome.Value) error {
	if err := d.receive(io.LimitReader(body, int64(v.Size))); err != nil {
		return err
	}
	if d.hasher.Value() != v {
		return errOtherBytes
	}
	return nil
}

func (d *download) commit() (err error) {
	if d.at, err = d.stager.commit(); err != nil {
		return ownFault{err}
	}
	return nil
}

func (d *download) close() {
	if d != nil {
		d.stager.close()
	}
}

// slotPath names a slot among a peer's "copies" or its "drafts".
func slotPath(kind string, ref store.Ref, query string) string {
	track := &ref.Channel.Tracks[ref.Track]
	return fmt.Sprintf("/%s/%s/%s/%d.m4s?%s", kind, ref.Channel.Name, track.Name, track.Grid.Name(ref.Slot), query)
}

// ask returns a peer's 200.
func (n *node) ask(ctx context.Context, client *http.Client, from, path string, p priority) (*http.Response, error) {
	peer, known := n.lineup.Load().stores[from]
	if !known {
		return nil, errNotHeld
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+peer.Address+path, nil)
	if err != nil {
		return nil, err
	}
	if p == low {
		request.Header.Set(priorityHeader, p.String())
	}
	response, err := client.Do(request)
	if err != nil || response.StatusCode == http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	why, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10)) // reaching the end keeps the connection
	if response.StatusCode == http.StatusNotFound {
		return nil, errNotHeld
	}
	return nil, fmt.Errorf("%s: %.200q", response.Status, why)
}
