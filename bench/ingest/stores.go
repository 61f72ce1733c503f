package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"lockstep/internal/node/storenode"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/transport/pki"
)

// readBack is how many of the newest slots are read back and compared.
const readBack = 20

// stores is one store at each site, with no encoder or packager.
type stores struct {
	*load
	processes local.Processes
	clients   []storenode.Client
}

func runStores(ctx context.Context) (err error) {
	folder, err := os.MkdirTemp(*dir, "bench-ingest")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(folder)) }()
	port, reservation, err := local.ReservePorts()
	if err != nil {
		return err
	}
	defer reservation.Close()
	cluster, err := prepare(ctx, folder, port)
	if err != nil {
		return err
	}
	s := &stores{processes: cluster.Processes.Of("store")[:max(*sites, 2)]}
	defer s.processes.Kill()
	if err := s.start(ctx, cluster.Config); err != nil {
		return err
	}
	if err := measure(ctx, s.load, func(slots int64) error { return s.settle(ctx, slots) }); err != nil {
		tail, _ := s.processes[0].LogTail()
		return fmt.Errorf("%w\n%s", err, tail)
	}
	for i := 0; *restart && i < 3; i++ {
		if err := s.crash(ctx); err != nil {
			return err
		}
	}
	if *outage > 0 {
		return s.pause(ctx)
	}
	return s.verify(ctx)
}

func prepare(ctx context.Context, folder string, port int) (*local.Cluster, error) {
	if *binary == "" {
		*binary = filepath.Join(folder, "lockstep")
		if out, err := exec.CommandContext(ctx, "go", "build", "-o", *binary, "lockstep/cmd/lockstep").CombinedOutput(); err != nil {
			return nil, fmt.Errorf("%w: %s", err, out)
		}
	}
	layout := local.Loopback(local.Size{Encoders: 1, Stores: 1, Packagers: 1})
	if !*streams {
		layout.Source = ""
	}
	cfg, err := local.Generate(local.Plan{Layout: layout, Dir: folder, Port: port})
	if err != nil {
		return nil, err
	}
	cfg.Channels = makeChannels()
	// Flat out, the frames' times run ahead of the host's clock.
	cfg.MaxSourceSkew = time.Hour
	// Nothing archives. With a longer span the whole run would be the ring's first lap, whose page faults are paid once.
	cfg.ArchiveSpan = 1
	file := filepath.Join(folder, "cluster.yaml")
	if cfg, err = local.Save(file, cfg); err != nil {
		return nil, err
	}
	cluster := local.New(cfg, local.Options{Binary: *binary, Logs: folder, File: local.OneFile(file)})
	return cluster, cluster.Prepare()
}

func (s *stores) start(ctx context.Context, cfg *config.Cluster) error {
	creds, err := pki.Load(cfg.Credentials, pki.OperatorName)
	if err != nil {
		return err
	}
	if err := errors.Join(os.Setenv("GOMAXPROCS", *cores), s.processes.Start()); err != nil {
		return err
	}
	var receivers []receiver
	for i, store := range cfg.Stores()[:len(s.processes)] {
		receivers = append(receivers, receiver{store.Name, "https://" + store.Address + "/ingest", s.processes[i].Pid(), newClient(creds.ClientTLS(store.Name))})
		s.clients = append(s.clients, storenode.NewClient(creds, store))
	}
	s.load = newLoad(cfg.Channels, receivers)
	err = s.await(ctx, s.clients, voting)
	for site := 0; *streams && site < len(receivers) && err == nil; site++ {
		s.streamers[receivers[site].name], err = newStreamer(ctx, cfg, site)
	}
	if err := errors.Join(err, s.sendInits(ctx)); err != nil {
		return err
	}
	// A second store was needed to decide the init segments.
	s.processes[*sites:].Kill()
	s.processes, s.clients, s.receivers = s.processes[:*sites], s.clients[:*sites], s.receivers[:*sites]
	return nil
}

func voting(status storenode.Status) bool { return status.Voting }

func (s *stores) await(ctx context.Context, clients []storenode.Client, done func(storenode.Status) bool) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for _, client := range clients {
		var last storenode.Status
		for status, err := client.Status(ctx); err != nil || !done(status); status, err = client.Status(ctx) {
			if err == nil {
				last = status
			}
			if err := errors.Join(ctx.Err(), s.processes.Failure()); err != nil {
				return fmt.Errorf("waiting for %s, last heard with %q and %+v: %w", client.Name, last.Problems, last.Counters, err)
			}
			time.Sleep(max(20*time.Millisecond, time.Duration(*channels)*50*time.Microsecond)) // a Status takes the core's lock
		}
	}
	return nil
}

// settle returns once every store knows that each slot was decided for media.
func (s *stores) settle(ctx context.Context, slots int64) error {
	if *sites == 1 {
		return nil
	}
	var gaps, fetches int64
	err := s.await(ctx, s.clients, func(status storenode.Status) bool {
		if status.Counters.Media+status.Counters.Gaps < slots*int64(len(s.tracks)) ||
			slices.ContainsFunc(status.Channels, func(c store.ChannelStatus) bool { return c.Top < s.first()+slots }) {
			return false
		}
		gaps, fetches = gaps+status.Counters.Gaps, fetches+status.Counters.Fetches
		return true
	})
	if err == nil && gaps > 0 {
		err = fmt.Errorf("%d gaps were decided", gaps)
	}
	fmt.Printf("%d fetches between sites\n", fetches)
	return err
}

func (s *stores) crash(ctx context.Context) error {
	s.processes[0].Kill()
	began := time.Now()
	if err := s.processes[0].Start(); err != nil {
		return err
	}
	if err := s.await(ctx, s.clients[:1], voting); err != nil {
		return err
	}
	fmt.Printf("%s votes %d ms after its start\n", s.clients[0].Name, time.Since(began).Milliseconds())
	return nil
}

// pause leaves one store alone. Nothing is uploaded, so every slot from now on needs a ballot for a gap.
func (s *stores) pause(ctx context.Context) error {
	signal := func(signal os.Signal) {
		for _, p := range s.processes[1:] {
			p.Signal(signal)
		}
	}
	signal(syscall.SIGSTOP)
	time.Sleep(*outage)
	signal(syscall.SIGCONT)
	began := time.Now()
	if err := s.await(ctx, s.clients, func(status storenode.Status) bool { return len(status.Stalled) == 0 }); err != nil {
		return err
	}
	fmt.Printf("the live edge is back on every channel after %.1f s\n", time.Since(began).Seconds())
	return nil
}

// verify reads the first slot and the newest ones back from a store.
func (s *stores) verify(ctx context.Context) error {
	r, end := s.receivers[0], s.first()+warmUp+*slots
	r.pid = s.processes[0].Pid()
	before, err := usageOf([]receiver{r})
	if err != nil {
		return err
	}
	var read atomic.Int64
	err = s.eachTrack(ctx, 16, func(ctx context.Context, t track) error {
		for slot := s.first(); slot < end; slot = max(slot+1, end-readBack) {
			url := fmt.Sprintf("%s/copies/%s/%s/%d.m4s", strings.TrimSuffix(r.url, "/ingest"), t.channel.Name, t.Name, t.Grid.Name(slot))
			got, err := r.do(ctx, http.MethodGet, url, nil)
			if err != nil {
				return err
			}
			if !bytes.Equal(got, slices.Concat(t.segment(slot).Chunks(*chunks)...)) {
				return fmt.Errorf("%s is not what was sent", url)
			}
			read.Add(int64(len(got)))
		}
		return nil
	})
	if err != nil {
		return err
	}
	after, err := usageOf([]receiver{r})
	if err != nil {
		return err
	}
	fmt.Printf("read back and compared %d MB, at %.2f Gbit/s per core\n", read.Load()/1e6, float64(read.Load())*8e-9/(after[0].cpu-before[0].cpu))
	return nil
}
