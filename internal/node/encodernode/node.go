// Package encodernode runs an encoder as a process: frames in over UDP, segments out over HTTPS.
package encodernode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/control/inputs"
	"lockstep/internal/control/load"
	"lockstep/internal/encoder/synthetic"
	"lockstep/internal/encoder/uploader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/node/gatewaynode"
	"lockstep/internal/node/transcodernode"
	"lockstep/internal/node/uploadernode"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/transport/pki"
)

// receiveBuffer holds the frames that arrive while the reader waits for a processor.
const receiveBuffer = 4 << 20

type node struct {
	creds *pki.Credentials
	live  *config.Live
	site  string

	unheard chan datagram
	news    chan struct{} // says that there are some

	mu     sync.Mutex
	core   *synthetic.Encoder
	stores *uploadernode.Client
	feeds  transcodernode.Feeds
}

func newNode(creds *pki.Credentials, live *config.Live, site string) *node {
	return &node{creds: creds, live: live, site: site, unheard: make(chan datagram, maxUnheard), news: make(chan struct{}, 1)}
}

// Control is the encoder's way to the control log.
type Control interface {
	KeepReporting(ctx context.Context, describe func(*load.Report))
	KeepReportingInputs(ctx context.Context, report func() inputs.Report)
	AskUnwanted(ctx context.Context, channels []string) map[string]wire.Unwanted
}

// Run runs the encoder that the options name until ctx ends. It sets Cluster, Send, State, Life, HasStreams and Spool itself. control may be nil.
func Run(ctx context.Context, live *config.Live, control Control, o synthetic.Options) error {
	cluster := live.Current()
	site, self, found := synthetic.Find(cluster, o.Name)
	if !found {
		return fmt.Errorf("the cluster file has no encoder named %q", o.Name)
	}
	creds, err := pki.Load(cluster.Credentials, o.Name)
	if err != nil {
		return err
	}
	conn, err := listen(ctx, cmp.Or(self.Listen, self.Address))
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { conn.Close() })
	n := newNode(creds, live, cluster.Sites[site].Name)
	n.stores = uploadernode.NewClient(ctx, &n.mu, live, creds)
	n.stores.Answered = func(u *uploader.Upload, status int, message string) {
		n.core.Answered(u, status, message, timeline.Now())
	}
	n.stores.Replied = func(store string, all []wire.Reply) { n.core.Replied(store, all) }
	var stopSpool func()
	data := dataFolder(cluster.Sites[site], self)
	o.Spool, stopSpool = startSpool(ctx, data, live, o.Log)
	defer stopSpool()
	input, inputFolder, stopTape := startTape(ctx, data, live, o.Log)
	defer stopTape()
	n.stores.Kept = func() wire.KeptInput {
		kept := input.State()
		kept.Folder = inputFolder
		return kept
	}
	defer func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.core.Uploader().SpoolAll()
		n.feeds.Close()
		n.stores.Close()
	}()

	n.mu.Lock()
	o.Cluster, o.Send, o.State, o.Life = cluster, n.stores.Send, n.stores.State, rand.Uint64()
	o.HasStreams = n.stores.HasStreams
	n.core = synthetic.New(o)
	n.feeds = transcodernode.Feeds{Site: site, Encoder: o.Name, Lock: &n.mu, Uploader: n.core.Uploader(), Tape: input, Log: o.Log, IsOld: n.stores.IsOld}
	n.feeds.Pushes = gatewaynode.NewClient(creds)
	n.feeds.Reconfigure(ctx, cluster)
	n.mu.Unlock()
	live.OnChange(func(*config.Cluster) { n.reconfigure(ctx) })
	if live.Current() != cluster {
		n.reconfigure(ctx)
	}

	if control != nil {
		go control.KeepReporting(ctx, n.describe)
		go control.KeepReportingInputs(ctx, n.inputs)
		go keepErasing(ctx, input, control)
	}
	if o.Spool != nil {
		left := &leftovers{spool: o.Spool, site: site, client: creds.Client, log: o.Log}
		go left.keepSending(ctx, live)
	}
	o.Log.Info("encoder is running", "site", n.site, "address", conn.LocalAddr())
	group.Go(func() error { return n.read(ctx, conn, o.Name) })
	group.Go(func() error { return n.run(ctx) })
	go gatewaynode.Keep(ctx, live, o.Name, creds, o.Log)
	return group.Wait()
}

func (n *node) describe(r *load.Report) {
	n.mu.Lock()
	defer n.mu.Unlock()
	r.Releases, r.Senders = n.core.Uploader().Releases(), n.feeds.Pushes.Senders()
}

func (n *node) inputs() inputs.Report {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.feeds.Inputs()
}

func listen(ctx context.Context, address string) (*net.UDPConn, error) {
	conn, err := new(net.ListenConfig).ListenPacket(ctx, "udp", address)
	if err != nil {
		return nil, err
	}
	udp := conn.(*net.UDPConn)
	if err := errors.Join(udp.SetReadBuffer(receiveBuffer), stampArrivals(udp)); err != nil {
		udp.Close()
		return nil, err
	}
	return udp, nil
}

func (n *node) reconfigure(ctx context.Context) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.core.Reconfigure(n.live.Current())
	n.feeds.Reconfigure(ctx, n.live.Current())
	n.stores.Prune()
}
