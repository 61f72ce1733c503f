package controlrig

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/media/timeline"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/store"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const (
	nodeCommand = "control-node"
	planPath    = "/plan"
)

// Plan is what a node's config.Live says.
type Plan struct {
	Channels  []string
	Holds     int
	Takedowns int
	Confirmed bool
}

// RunIfNode must be the first call of a program that starts a Cluster, since the nodes are that program again. In a
// node it never returns.
func RunIfNode() {
	if len(os.Args) != 6 || os.Args[1] != nodeCommand {
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	err := runNode(ctx, os.Args[2], os.Args[3], os.Args[4], os.Args[5])
	if err != nil && ctx.Err() == nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// runNode is a node with nothing but Control in it.
func runNode(ctx context.Context, path, role, name, snapshotAfter string) error {
	host, err := config.Load(path)
	if err != nil {
		return err
	}
	options := controlnode.Options{File: path, Role: role, Name: name, Log: slog.New(slog.NewTextHandler(os.Stderr, nil))}
	options.SnapshotAfter, _ = strconv.ParseUint(snapshotAfter, 10, 64) // the rig wrote it
	n, err := controlnode.Start(ctx, options)
	if err != nil {
		return err
	}
	defer n.Wait()
	if role == "packager" {
		go keepImages(ctx, n, host)
	}
	self, _ := host.Node(role, name) // Start has found it
	listener, err := net.Listen("tcp", self.Address)
	if err != nil {
		return err
	}
	creds, err := pki.Load(host.Credentials, name)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("/", n.Live().Service)
	mux.HandleFunc("/status", func(w http.ResponseWriter, _ *http.Request) { mtls.Reply(w, publishing(n.Live().Current())) })
	mux.HandleFunc(controlnode.EndsPath, func(w http.ResponseWriter, r *http.Request) { servePlannedEnds(w, r, n.Live().Current()) })
	mux.HandleFunc(planPath, func(w http.ResponseWriter, _ *http.Request) { mtls.Reply(w, planOf(n.Live())) })
	return mtls.Server{Credentials: creds, Handler: mux, Log: options.Log}.Serve(ctx, listener)
}

func planOf(live *config.Live) Plan {
	p := Plan{Takedowns: len(live.Takedowns()), Confirmed: live.Confirmed()}
	for _, ch := range live.Current().Channels {
		p.Channels, p.Holds = append(p.Channels, ch.Name), p.Holds+len(ch.Holds)
	}
	return p
}

// keepImages copies the state to the region's archive, if a test has made that folder.
func keepImages(ctx context.Context, n *controlnode.Node, host *config.Cluster) {
	var last chain.Position
	timeline.Every(ctx, 200*time.Millisecond, func() {
		for _, region := range host.Regions {
			_, err := os.Stat(region.Archive.Dir)
			if err == nil && region.Packagers[0].Name == n.Name {
				last, _ = n.KeepImage(ctx, blob.NewFolder(region.Archive.Dir), last) // the next try may work
			}
		}
	})
}

// publishing is the status of a store whose channels are all on time.
func publishing(c *config.Cluster) (status store.Status) {
	for _, ch := range c.Channels {
		status.Channels = append(status.Channels, store.ChannelStatus{Name: ch.Name, Top: ch.SlotAt(time.Now())})
	}
	return status
}

// servePlannedEnds answers as a store that has ended no channel.
func servePlannedEnds(w http.ResponseWriter, r *http.Request, c *config.Cluster) {
	var names []string
	if !raftlog.Decode(w, r, config.MaxFileBytes, &names) {
		return
	}
	endings := map[string]voterset.Ending{}
	for _, name := range names {
		ch := c.Channel(name)
		if ch != nil {
			endings[name] = voterset.Ending{NotBefore: ch.End, Edition: c.Edition}
		}
	}
	mtls.Reply(w, endings)
}
