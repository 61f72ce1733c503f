package encodernode

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"lockstep/internal/encoder/synthetic"
	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/media/timeline"
)

// maxUnheard is how many datagrams may wait for the node's lock: about half a minute of 2,000 channels.
const maxUnheard = 1 << 16

// datagram is one that has been read from the source's socket.
type datagram struct {
	frames  []feed.Frame
	cue     *feed.Cue
	err     error         // why it could not be parsed
	arrived time.Duration // by the monotonic clock
}

// read empties the socket, and never waits for the node's lock. A busy node gives each who waits for that one turn in
// a round, and a round can last as long as a hundred datagrams take to come.
func (n *node) read(ctx context.Context, conn *net.UDPConn, name string) error {
	codec := feed.NewCodec(func() []byte { return n.creds.FeedKey(n.site) })
	buffer, stamp := make([]byte, feed.MaxDatagram+1), make([]byte, maxStamp)
	receipts := newReceipts(conn, codec, name)
	for {
		size, stampSize, _, from, err := conn.ReadMsgUDPAddrPort(buffer, stamp)
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return fmt.Errorf("receiving frames: %w", err)
		}
		d := datagram{arrived: timeline.Now().Mono - waited(stamp[:stampSize], time.Now())} // the kernel stamps by the host's clock
		if feed.IsCue(buffer[:size]) {
			d.cue = new(feed.Cue)
			*d.cue, d.err = codec.ParseCue(slices.Clone(buffer[:size]))
		} else if d.frames, d.err = codec.Parse(nil, buffer[:size]); d.err == nil {
			receipts.note(buffer[:size], from)
		}
		select {
		case n.unheard <- d:
		case <-ctx.Done():
		}
		n.announce()
	}
}

// announce has the core hear what has been read. Mostly the node is idle, and the reader does that itself and wakes nobody.
func (n *node) announce() {
	if len(n.unheard) == 1 && n.mu.TryLock() {
		defer n.mu.Unlock()
		n.hear()
		return
	}
	select {
	case n.news <- struct{}{}:
	default:
	}
}

// run gives the core its frames as they come, and its ticks. A tick follows all the frames that have been
// read, so that the core does not take its own lateness for a silence of the source.
func (n *node) run(ctx context.Context) error {
	ticker := time.NewTicker(synthetic.TickEvery)
	defer ticker.Stop()
	for n.tick(); ; {
		select {
		case <-ticker.C:
			n.tick()
		case <-n.news:
			n.mu.Lock()
			n.hear()
			n.mu.Unlock()
		case <-ctx.Done():
			return nil
		}
	}
}

func (n *node) tick() {
	n.mu.Lock()
	defer n.mu.Unlock()
	now := n.hear()
	n.feeds.Tick(now)
	n.core.Tick(now)
}

// hear gives the core the datagrams that have been read, and returns the time up to which that is all. The lock is held.
func (n *node) hear() (now timeline.Instant) {
	waiting := len(n.unheard)
	now = timeline.Now()
	for range waiting {
		switch d := <-n.unheard; {
		case d.err != nil:
			n.core.Unreadable(d.err)
		case d.cue != nil:
			n.core.Cue(*d.cue, now)
		default:
			n.core.Receive(d.frames, now.Mono-d.arrived, now)
		}
	}
	return now
}
