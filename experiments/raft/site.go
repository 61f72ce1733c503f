package main

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"log"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/store/statelog"
	"lockstep/internal/transport/link"
	"lockstep/internal/transport/pki"
)

// decider is the part of a store that the race is about. *store.Store is one.
type decider interface {
	PutInit(*config.Channel, int, []byte, timeline.Instant) error
	Begin(store.Ref, timeline.Instant) (bool, error)
	Progress(store.Ref, timeline.Instant)
	State(*config.Channel, store.ProgressReport, timeline.Instant)
	Complete(store.Ref, store.Copy, []byte, timeline.Instant) error
	Short(store.Ref, timeline.Instant)
	Fetched(store.Fetch, store.Location, timeline.Instant)
	FetchFailed(store.Fetch, bool, timeline.Instant)
	Receive(string, []byte, timeline.Instant) error
	Tick(timeline.Instant) (more bool)
	Flush(timeline.Instant)
	Synced(timeline.Instant)
}

// First bytes of the envelopes that stand for a fetch of media.
const (
	fetchRequest = 0xf0
	fetchAnswer  = 0xf1
	fetchTimeout = time.Second
)

type siteCmd struct {
	Config    string
	Site      outcome.Site
	Contender contender
	Dial      map[string]string
	Seed      uint64
	Dropouts  bool
}

// usage is a site's totals, printed for each line of its standard input.
type usage struct {
	CPU  time.Duration
	Disk int64
	Term uint64
}

// host runs a decider as a store's host does: under one lock, with the product's links and votes log.
type host struct {
	mesh    *link.Mesh
	writes  chan store.Write
	votes   *statelog.Log
	media   *os.File
	written atomic.Int64

	mu      sync.Mutex
	decider decider
	fetches map[uint64]store.Fetch
	landed  []store.Fetch // fetched, and waiting for the media log
}

func (c *siteCmd) Run() error {
	cluster, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	self := cluster.Sites[c.Site].Stores[0]
	creds, badCreds := pki.Load(cluster.Credentials, self.Name)
	votes, saved, badLog := statelog.Open(disk.Dir(filepath.Join(self.Data, "votes")))
	media, badMedia := os.Create(filepath.Join(self.Data, "media"))
	if err := errors.Join(badCreds, badLog, badMedia); err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))
	h := &host{votes: votes, writes: make(chan store.Write, 1), media: media, fetches: map[uint64]store.Fetch{}}
	h.mesh = link.New(creds, self.Name, h.receive, logger)

	options, tick := store.Options{Cluster: cluster, Name: self.Name, Env: h, Saved: saved, Boot: rand.Uint64() | 1, Log: logger}, store.TickEvery
	if c.Contender.kind == voting {
		h.decider, err = store.Open(options, timeline.Now())
	} else {
		h.decider, err = newRival(options, c.Site, c.Contender, timeline.Now())
		tick = raftTick
	}
	if err != nil {
		return err
	}
	server := &http.Server{Addr: self.Listen, Handler: h.mesh, TLSConfig: creds.ServerTLS(), ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0)}
	go func() { must(server.ListenAndServeTLS("", "")) }()
	h.mesh.Dial(c.Dial)
	go h.write()
	go h.encode(cluster, c.Site, newInput(c.Seed, c.Dropouts))
	go func() {
		for range time.Tick(tick) {
			h.do(func(now timeline.Instant) { h.decider.Tick(now) }) // what it leaves waits for the next
		}
	}()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		must(json.NewEncoder(os.Stdout).Encode(h.usage()))
	}
	return nil
}

// must ends a site, and so the race: no error is expected.
func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func (h *host) usage() usage {
	var used syscall.Rusage
	must(syscall.Getrusage(syscall.RUSAGE_SELF, &used))
	h.mu.Lock()
	defer h.mu.Unlock()
	u := usage{CPU: time.Duration(used.Utime.Nano() + used.Stime.Nano()), Disk: h.written.Load()}
	if r, ok := h.decider.(*rival); ok {
		u.Term = r.log.node.BasicStatus().GetTerm()
	}
	return u
}

func (h *host) do(f func(timeline.Instant)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	f(timeline.Now())
	h.decider.Flush(timeline.Now())
}

func (h *host) write() {
	for w := range h.writes {
		must(h.votes.Write(w))
		h.written.Store(h.votes.Written())
		h.do(h.decider.Synced)
	}
}

// syncMedia stands for one group commit of the media log.
func (h *host) syncMedia() {
	_, err := h.media.WriteAt(make([]byte, disk.Block), 0)
	must(errors.Join(err, disk.SyncData(h.media)))
}

func (h *host) Send(to string, envelope []byte) { h.mesh.Send(to, envelope) }
func (h *host) Write(w store.Write)             { h.writes <- w }
func (h *host) Release(map[uint32]bool)         {}
func (h *host) Stream(store.Stream)             {}

func (h *host) ReadLedger(e store.Excerpt) []byte { return h.votes.Read(e) }

// Fetch costs a round trip and a sync. It leaves out the time that the bytes take.
func (h *host) Fetch(f store.Fetch) {
	id := rand.Uint64()
	h.fetches[id] = f
	h.mesh.Send(f.From, binary.BigEndian.AppendUint64([]byte{fetchRequest}, id))
	time.AfterFunc(fetchTimeout, func() {
		h.do(func(now timeline.Instant) {
			if _, waiting := h.fetches[id]; waiting {
				delete(h.fetches, id)
				h.decider.FetchFailed(f, true, now)
			}
		})
	})
}

func (h *host) receive(from string, envelope []byte) {
	switch envelope[0] {
	case fetchRequest:
		h.mesh.Send(from, slices.Concat([]byte{fetchAnswer}, envelope[1:]))
	case fetchAnswer:
		h.mu.Lock()
		defer h.mu.Unlock()
		id := binary.BigEndian.Uint64(envelope[1:])
		if f, waiting := h.fetches[id]; waiting {
			delete(h.fetches, id)
			if h.landed = append(h.landed, f); len(h.landed) == 1 {
				go h.keepLanded()
			}
		}
	default:
		h.do(func(now timeline.Instant) { must(h.decider.Receive(from, envelope, now)) })
	}
}

func (h *host) keepLanded() {
	h.mu.Lock()
	landed := h.landed
	h.landed = nil
	h.mu.Unlock()
	h.syncMedia()
	h.do(func(now timeline.Instant) {
		for _, f := range landed {
			h.decider.Fetched(f, store.Location{}, now)
		}
	})
}

// upload is the end of one channel's slot at this site.
type upload struct {
	ch    *config.Channel
	at    time.Time
	short bool
}

// encode plays the site's encoders. A site that restarts has a short copy of the slot under way.
func (h *host) encode(cluster *config.Cluster, site outcome.Site, in input) {
	clock, delay, started := cluster.Channels[0], in.sites[site].Delay, time.Now()
	everyTrack := func(n timeline.Slot, f func(store.Ref, timeline.Instant)) {
		h.do(func(now timeline.Instant) {
			for _, ch := range cluster.Channels {
				for track := range ch.Tracks {
					f(store.Ref{Channel: ch, Track: track, Slot: n}, now)
				}
			}
		})
	}
	everyTrack(0, func(ref store.Ref, now timeline.Instant) {
		must(h.decider.PutInit(ref.Channel, ref.Track, []byte(ref.Channel.Tracks[ref.Track].Name), now))
	})
	for n := max(clock.First, clock.SlotAt(started)); ; n++ {
		var uploads []upload
		for _, ch := range cluster.Channels {
			late, short := in.arrival(site, ch, n)
			uploads = append(uploads, upload{ch, ch.Start(n + 1).Add(late), short || ch.Start(n).Before(started)})
		}
		slices.SortFunc(uploads, func(a, b upload) int { return cmp.Compare(a.at.UnixNano(), b.at.UnixNano()) })
		for quarter := range time.Duration(3) {
			time.Sleep(time.Until(clock.Start(n).Add(delay + (quarter+1)*slotLength/4)))
			everyTrack(n, func(ref store.Ref, now timeline.Instant) {
				if quarter == 0 {
					_, err := h.decider.Begin(ref, now)
					must(err)
				}
				if h.decider.Progress(ref, now); ref.Track == 0 {
					h.decider.State(ref.Channel, store.ProgressReport{Now: now.Wall.Sub(clock.Epoch) - delay}, now)
				}
			})
		}
		for len(uploads) > 0 {
			time.Sleep(time.Until(uploads[0].at))
			due := 1
			for due < len(uploads) && !uploads[due].at.After(time.Now()) {
				due++
			}
			h.syncMedia()
			h.do(func(now timeline.Instant) { h.finish(uploads[:due], n, in, now) })
			uploads = uploads[due:]
		}
	}
}

func (h *host) finish(uploads []upload, n timeline.Slot, in input, now timeline.Instant) {
	for _, u := range uploads {
		for track := range u.ch.Tracks {
			if ref := (store.Ref{Channel: u.ch, Track: track, Slot: n}); u.short {
				h.decider.Short(ref, now)
			} else {
				must(h.decider.Complete(ref, store.Copy{Value: in.segment(u.ch, track, n)}, []byte(ref.Channel.Tracks[ref.Track].Name), now))
			}
		}
	}
}
