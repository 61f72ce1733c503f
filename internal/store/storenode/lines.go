package storenode

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/store"
	"lockstep/internal/timeline"
)

const (
	probeEvery = time.Second
	// maxOnLine is how many large fetches share a line. More than that keep ordinary connections warm.
	maxOnLine = 24
	// A new line first carries warmSlots of the largest channel, and at most maxPadding bytes.
	warmSlots   = 2
	maxPadding  = 16 << 20
	warmTimeout = 15 * time.Second
)

// lines is one open, warmed connection to each store of the other sites, for the fetches that a live
// slot waits for. On a new connection TCP takes a second to grow its windows.
type lines struct {
	byPeer  sync.Map   // a store's name to its *line
	warming sync.Mutex // one at a time, so that a start does not flood the links
}

type line struct {
	client    *http.Client
	goodUntil atomic.Int64 // timeline.Mono
	fetches   atomic.Int32

	probing sync.Mutex
	warm    bool
}

// keepLines probes every line until ctx ends.
func (n *node) keepLines(ctx context.Context) {
	var probes sync.WaitGroup
	timeline.Every(ctx, probeEvery, func() {
		lineup := n.lineup.Load()
		for _, name := range n.mesh.Stats().Connected {
			if peer, ok := lineup.stores[name]; ok {
				l := n.lineTo(name)
				probes.Go(func() { l.probe(ctx, peer.Address, lineup.slotSize, &n.lines.warming) })
			}
		}
	})
	probes.Wait()
	for _, l := range n.lines.byPeer.Range {
		l.(*line).client.CloseIdleConnections()
	}
}

func (n *node) lineTo(peer string) *line {
	l, ok := n.lines.byPeer.Load(peer)
	if !ok {
		l, _ = n.lines.byPeer.LoadOrStore(peer, &line{client: n.creds.Multiplexed(peer)})
	}
	return l.(*line)
}

// clientOf is clientFor for a fetch whose answer has that size. Small ones all share the line, since there may be a thousand at once.
func (n *node) clientOf(f store.Fetch, size int) (client *http.Client, leave func(failed bool)) {
	if l := n.lineTo(f.From); size < store.SmallSegment && !f.Background && l.works() {
		return l.client, l.ended
	}
	return n.clientFor(f.From, !f.Bulk)
}

// clientFor returns the peer's line if that is wanted and has room, or else an ordinary client.
// The caller ends its use with leave.
func (n *node) clientFor(peer string, wantLine bool) (client *http.Client, leave func(failed bool)) {
	if l := n.lineTo(peer); wantLine && l.take() {
		return l.client, l.leave
	}
	return n.creds.Client(peer), func(bool) {}
}

func (l *line) probe(ctx context.Context, address string, slotSize int64, warming *sync.Mutex) {
	if !l.probing.TryLock() {
		return
	}
	defer l.probing.Unlock()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { l.warm = l.warm && c.Reused }})
	if !l.pad(ctx, address, 0, probeEvery) {
		return
	}
	if !l.warm {
		warming.Lock()
		l.warm = l.pad(ctx, address, min(warmSlots*slotSize, maxPadding), warmTimeout)
		warming.Unlock()
	}
	if l.warm {
		l.goodUntil.Store(int64(timeline.Mono() + probeEvery*3/2))
	}
}

// pad reports whether the peer sent that many bytes in time.
func (l *line) pad(ctx context.Context, address string, size int64, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("https://%s/padding/%d", address, size), nil)
	if err != nil {
		return false
	}
	response, err := l.client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	got, err := io.Copy(io.Discard, response.Body)
	return err == nil && response.StatusCode == http.StatusOK && got == size
}

// works reports whether the line has just been seen to. A stuck line must not make a healthy peer
// look as if it could not deliver.
func (l *line) works() bool { return timeline.Mono() <= time.Duration(l.goodUntil.Load()) }

// take claims a place on the line for a large fetch.
func (l *line) take() bool {
	if !l.works() {
		return false
	}
	if l.fetches.Add(1) > maxOnLine {
		l.fetches.Add(-1)
		return false
	}
	return true
}

func (l *line) leave(failed bool) {
	l.fetches.Add(-1)
	l.ended(failed)
}

func (l *line) ended(failed bool) {
	if failed {
		l.goodUntil.Store(0)
	}
}

// servePadding answers with so many zeros.
func servePadding(w http.ResponseWriter, r *http.Request) {
	size, err := strconv.ParseInt(r.PathValue("size"), 10, 64)
	if err != nil || size < 0 || size > maxPadding {
		fail(w, r, refuse(http.StatusBadRequest, "padding is 0 to %d bytes", maxPadding))
		return
	}
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(warmTimeout))
	zeros := make([]byte, min(size, 64<<10))
	for ; size > 0 && err == nil; size -= int64(len(zeros)) {
		_, err = w.Write(zeros[:min(size, int64(len(zeros)))])
	}
}
