// Package watch plays viewers and an operator against a running cluster, and records what they send and get.
package watch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

// Each follower and poller has a socket, and a read may have three. With the idle ones, they stay under 18,000.
const (
	mostFollowers = 12000
	mostPollers   = 400 // of each of three forms
	mostHops      = 1000
	mostReads     = 400
	mostRereads   = 16
	mostFragile   = 20000
	idlePerNode   = 100
)

const lastPhase = 30 * time.Second

// Options say what to watch.
type Options struct {
	Config    string // the cluster file
	Out       string // the record's file
	Archives  string // the folder of the regions' archives, if this machine has them
	Seed      uint64
	Bodies    float64 // the share of segments to read
	Whole     int     // how many of the first channels have every segment read
	Viewers   int     // viewers that change region on every request
	Operators bool    // change the plan throughout, as record.Users, whose credentials must exist
}

// Activity is the part of a run during which the cluster is watched. It notes the faults that it makes.
type Activity func(ctx context.Context, cluster *layout.Cluster, note func(record.Fault)) error

type watcher struct {
	Options
	cluster           *layout.Cluster
	head              record.Record
	out               *record.Writer
	followers, others *http.Client
	packagers         [][]int // by region
	channels          []channelState
	tasks             sync.WaitGroup
	hops, reads       errgroup.Group
	rounds            atomic.Int32
	fragile           chan sample // segments that some site had to do without
	inits             sync.Map    // init segments and keys, by path

	mu         sync.Mutex
	sampled    []sample
	drops      map[string][]record.Fault // by channel
	quietUntil time.Time
	lost       map[string]bool // the nodes that are gone for good
}

// Run records while the activity lasts, and then reads the whole of the run again as recordings and segments.
func Run(ctx context.Context, o Options, activity Activity) error {
	w, err := newWatcher(o)
	if err != nil {
		return err
	}
	defer w.followers.CloseIdleConnections()
	defer w.others.CloseIdleConnections()
	if err := w.reachAll(ctx); err != nil {
		return errors.Join(err, w.out.Close())
	}
	live, stop := context.WithCancel(ctx)
	defer stop()
	w.startViewers(live)
	w.tasks.Go(func() { w.measureLoad(live) })
	w.tasks.Go(func() { w.rereadAsItAges(live) })
	for i, node := range w.cluster.Nodes {
		if node.Role == layout.Store || node.Role == layout.Packager {
			w.tasks.Go(func() { w.probe(live, int32(i)) })
		}
	}
	if err := w.startOutputs(live); err != nil {
		return errors.Join(err, w.out.Close())
	}
	desk, err := w.startOperators(live)
	if err != nil {
		return errors.Join(err, w.out.Close())
	}
	var writeErr error
	w.tasks.Go(func() {
		for writeErr == nil && sleep(live, 10*time.Second) {
			writeErr = w.out.Flush()
		}
	})
	err = activity(live, w.cluster, w.note)
	w.out.Add(func(r *record.Record) { r.End = w.now() })
	stop()
	w.tasks.Wait()
	err = errors.Join(err, w.hops.Wait(), w.reads.Wait())
	if err == nil {
		w.atEnd(ctx, w.recordings(ctx))
		err = w.reads.Wait()
		w.atEnd(ctx, w.rereads(ctx))
		w.atEnd(ctx, desk.lastLook(ctx))
	}
	if err == nil && o.Archives != "" {
		err = w.readArchives()
	}
	return errors.Join(err, writeErr, w.out.Close())
}

// note records a fault, and lets it steer the reads.
func (w *watcher) note(f record.Fault) {
	w.out.Add(func(r *record.Record) { r.Faults = append(r.Faults, f) })
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, name := range f.Channels {
		w.drops[name] = append(w.drops[name], f)
	}
	if f.Kind == record.Lose {
		w.lost[f.Nodes[0]] = true
	}
	if f.Quiet > 0 {
		w.quietUntil = f.To.Add(f.Quiet)
	}
}

// atEnd runs jobs a few at a time. It starts none after lastPhase, which only a cluster that refuses them reaches.
func (w *watcher) atEnd(ctx context.Context, jobs []func()) {
	var running sync.WaitGroup
	turns, deadline := make(chan struct{}, mostRereads), time.Now().Add(lastPhase)
	for _, job := range jobs {
		if turns <- struct{}{}; ctx.Err() != nil || time.Now().After(deadline) {
			break
		}
		running.Go(func() { job(); <-turns })
	}
	running.Wait()
}

func newWatcher(o Options) (*watcher, error) {
	text, err := os.ReadFile(o.Config)
	if err != nil {
		return nil, err
	}
	cluster, err := layout.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", o.Config, err)
	}
	if !filepath.IsAbs(cluster.Credentials) {
		cluster.Credentials = filepath.Join(filepath.Dir(o.Config), cluster.Credentials)
	}
	credential, err := credentialOf(cluster.Credentials, "operator")
	if err != nil {
		return nil, err
	}
	w := &watcher{
		Options:   o,
		cluster:   cluster,
		head:      record.Record{Cluster: text, Start: time.Now(), Cores: runtime.NumCPU(), ReadArchives: o.Archives != ""},
		followers: newClient(nil, mostFollowers, false),
		others:    newClient(credential, idlePerNode, true),
		drops:     map[string][]record.Fault{},
		lost:      map[string]bool{},
		fragile:   make(chan sample, mostFragile),
		channels:  make([]channelState, len(cluster.Channels)),
	}
	w.hops.SetLimit(mostHops)
	w.reads.SetLimit(mostReads)
	for _, region := range cluster.Regions {
		w.packagers = append(w.packagers, cluster.At(region, layout.Packager))
	}
	w.out, err = record.Create(o.Out, w.head)
	return w, err
}

// packager is the one that serves a channel in a region, which is counted round.
func (w *watcher) packager(region int, channel int32) int32 {
	nodes := w.packagers[region%len(w.packagers)]
	return int32(nodes[int(channel)%len(nodes)])
}

// anyPackager may be one of the channel's homes, or a guest.
func (w *watcher) anyPackager() int32 {
	nodes := w.packagers[rand.N(len(w.packagers))]
	return int32(nodes[rand.N(len(nodes))])
}

// storesAt lists the stores of some sites, but for those that are gone for good.
func (w *watcher) storesAt(sites ...string) (stores []int) {
	for _, site := range sites {
		stores = append(stores, w.cluster.At(site, layout.Store)...)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(stores, func(node int) bool { return w.lost[w.cluster.Nodes[node].Name] })
}

func anyOf[T any](items []T) T { return items[rand.N(len(items))] }
