// Package encodernode runs an encoder as a process: frames in over UDP, segments out over HTTPS.
package encodernode

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/config"
	"lockstep/internal/encoder"
	"lockstep/internal/feed"
	"lockstep/internal/pki"
	"lockstep/internal/timeline"
)

// receiveBuffer holds the frames that arrive while a burst of uploads has the processors.
const receiveBuffer = 4 << 20

type node struct {
	creds *pki.Credentials
	live  *config.Live
	site  string
	start func(upload func(context.Context))

	mu      sync.Mutex
	core    *encoder.Encoder
	streams map[*encoder.Upload]chan encoder.Part // uploads that wait for more parts
	pools   map[string]*pool
}

// Run runs the named encoder until ctx ends.
func Run(ctx context.Context, live *config.Live, name string, log *slog.Logger) error {
	return RunWith(ctx, live, encoder.Options{Name: name, Log: log})
}

// RunWith is Run with the core's options. It sets Cluster and Send itself.
func RunWith(ctx context.Context, live *config.Live, o encoder.Options) error {
	cluster := live.Current()
	site, self, found := encoder.Find(cluster, o.Name)
	if !found {
		return fmt.Errorf("the cluster file has no encoder named %q", o.Name)
	}
	creds, err := pki.Load(cluster.Credentials, o.Name)
	if err != nil {
		return err
	}
	socket, err := listen(ctx, cmp.Or(self.Listen, self.Address))
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { socket.Close() })
	n := &node{
		creds: creds, live: live, site: cluster.Sites[site].Name,
		start:   func(upload func(context.Context)) { go upload(ctx) },
		streams: map[*encoder.Upload]chan encoder.Part{}, pools: map[string]*pool{},
	}
	defer n.closePools()

	n.mu.Lock()
	o.Cluster, o.Send = cluster, n.send
	n.core = encoder.New(o)
	n.mu.Unlock()
	live.OnChange(func(*config.Cluster) { n.reconfigure() })
	if live.Current() != cluster {
		n.reconfigure()
	}

	o.Log.Info("encoder is running", "site", n.site, "address", socket.LocalAddr())
	group.Go(func() error { return n.receive(ctx, socket) })
	group.Go(func() error { return n.tick(ctx) })
	return group.Wait()
}

func listen(ctx context.Context, address string) (*net.UDPConn, error) {
	socket, err := new(net.ListenConfig).ListenPacket(ctx, "udp", address)
	if err != nil {
		return nil, err
	}
	udp := socket.(*net.UDPConn)
	if err := udp.SetReadBuffer(receiveBuffer); err != nil {
		udp.Close()
		return nil, err
	}
	return udp, nil
}

func (n *node) reconfigure() {
	n.mu.Lock()
	defer n.mu.Unlock()
	cluster := n.live.Current()
	n.core.Reconfigure(cluster)
	for store, p := range n.pools {
		if _, err := cluster.Node("store", store); err != nil {
			p.close()
			delete(n.pools, store)
		}
	}
}

func (n *node) tick(ctx context.Context) error {
	ticker := time.NewTicker(encoder.TickEvery)
	defer ticker.Stop()
	for {
		n.mu.Lock()
		n.core.Tick(timeline.Now())
		n.mu.Unlock()
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
	}
}

func (n *node) receive(ctx context.Context, socket *net.UDPConn) error {
	codec := feed.NewCodec(func() []byte { return n.creds.FeedKey(n.site) })
	datagram := make([]byte, feed.MaxDatagram+1)
	var frames []feed.Frame
	for {
		size, err := socket.Read(datagram)
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return fmt.Errorf("receiving frames: %w", err)
		}
		frames, err = codec.Parse(frames[:0], datagram[:size])
		n.mu.Lock()
		if err != nil {
			n.core.Unreadable(err)
		}
		n.core.Receive(frames, timeline.Now())
		n.mu.Unlock()
	}
}

// send is called with the lock held. Each part holds all the frames so far, so a slow upload needs
// only the newest.
func (n *node) send(p encoder.Part) {
	if parts := n.streams[p.Upload]; parts != nil {
		select {
		case <-parts:
		default:
		}
		parts <- p
		return
	}
	if n.pools[p.Store] == nil {
		n.pools[p.Store] = newPool(p.Store, n.live, n.creds)
	}
	r, pool := &request{part: p}, n.pools[p.Store]
	if p.Last {
		if pool.whole.add(r); pool.whole.senders < maxWhole {
			pool.whole.senders++
			n.start(func(ctx context.Context) { n.sendWhole(ctx, pool) })
		}
		return
	}
	r.more = make(chan encoder.Part, 1)
	n.streams[p.Upload] = r.more
	n.start(func(ctx context.Context) {
		status, message := pool.upload(ctx, r)
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.streams, p.Upload)
		n.answered(ctx, r, status, message)
	})
}

// sendWhole sends from a pool's queue until it is empty.
func (n *node) sendWhole(ctx context.Context, p *pool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for t := p.whole.take(); t != nil && ctx.Err() == nil; t = p.whole.take() {
		status, message := encoder.NoAnswer, "the uploads before it were not answered in time"
		n.mu.Unlock()
		if time.Now().Before(t.until) {
			status, message = p.upload(ctx, t.request)
		}
		n.mu.Lock()
		n.answered(ctx, t.request, status, message)
	}
	p.whole.senders--
}

func (n *node) answered(ctx context.Context, r *request, status int, message string) {
	if ctx.Err() == nil {
		n.core.Answered(r.part.Upload, status, message, timeline.Now())
	}
}

func (n *node) closePools() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, p := range n.pools {
		p.close()
	}
}
