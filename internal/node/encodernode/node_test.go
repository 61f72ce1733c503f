package encodernode_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic"
	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/media/timeline"
	"lockstep/internal/node/encodernode"
	"lockstep/internal/node/sourcenode"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/test/rig"
)

// startNodes runs the source and the first site's encoder, on one real-size channel of short slots.
func startNodes(t *testing.T) *config.Cluster {
	dir := t.TempDir()
	c, err := local.Generate(local.Plan{
		Layout: local.Loopback(local.Size{}.For(1)), Dir: dir, Port: rig.Ports(t), Channels: 1, BitrateScale: 1, Start: time.Now(), Seed: 5,
	})
	rig.Must(t, err)
	c.Sites[1].Encoders, c.Sites[2].Encoders = nil, nil
	c.Source.Inputs[1], c.Source.Inputs[2] = config.Input{}, config.Input{}
	ch := c.Channels[0]
	ch.Segment = timeline.NewRatio(3, 5)
	ch.First = ch.SlotAt(time.Now())
	for i := range ch.Tracks {
		g := &ch.Tracks[i].Grid
		*g, err = timeline.NewGrid(ch.Segment, g.Rate, g.Phase, g.Timescale)
		rig.Must(t, err)
	}
	c, err = local.Save(local.FileIn(dir), c)
	rig.Must(t, err)
	rig.Must(t, pki.Issue(c.Credentials, c))

	encode := func(ctx context.Context, live *config.Live, name string, log *slog.Logger) error {
		return encodernode.Run(ctx, live, nil, synthetic.Options{Name: name, Log: log})
	}
	var nodes sync.WaitGroup
	t.Cleanup(nodes.Wait)
	for name, run := range map[string]func(context.Context, *config.Live, string, *slog.Logger) error{
		c.Source.Name: sourcenode.Shards{}.Run, c.Sites[0].Encoders[0].Name: encode,
	} {
		nodes.Go(func() {
			if err := run(t.Context(), config.Fixed(c), name, slog.New(slog.DiscardHandler)); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
	return c
}

// store keeps what it is sent, and refuses a track's segments unread until it has the init segment.
type store struct {
	http.Server
	cluster *config.Cluster
	mu      sync.Mutex
	inits   map[int]bool
	exact   map[timeline.Slot]map[int]bool
}

func startStore(t *testing.T, c *config.Cluster) *store {
	self := c.Sites[0].Stores[0]
	creds, err := pki.Load(c.Credentials, self.Name)
	rig.Must(t, err)
	listener, err := tls.Listen("tcp", self.Address, creds.ServerTLS())
	rig.Must(t, err)
	s := &store{cluster: c, inits: map[int]bool{}, exact: map[timeline.Slot]map[int]bool{}}
	mux := http.NewServeMux()
	mux.HandleFunc("PUT /ingest/ch001/{track}/{name}", s.ingest)
	s.Handler, s.ErrorLog = mux, slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug)
	go func() { _ = s.Serve(listener) }()
	t.Cleanup(func() { s.Close() })
	return s
}

func (s *store) ingest(w http.ResponseWriter, r *http.Request) {
	ch := s.cluster.Channels[0]
	track, name := ch.Track(r.PathValue("track")), r.PathValue("name")
	s.mu.Lock()
	known := s.inits[track]
	s.mu.Unlock()
	if !known && name != "init.mp4" {
		w.Header().Set("Connection", "close")
		http.Error(w, "no init segment", http.StatusPreconditionFailed)
		return
	}
	body, _ := io.ReadAll(r.Body)
	tfdt, _ := strconv.ParseInt(strings.TrimSuffix(name, ".m4s"), 10, 64)
	slot, _ := ch.Tracks[track].Grid.SlotNamed(tfdt)
	s.mu.Lock()
	defer s.mu.Unlock()
	if name == "init.mp4" {
		s.inits[track] = bytes.Equal(body, picture.Init(ch, track))
	} else if bytes.Equal(body, picture.Segment(ch, track, slot, s.cluster.Source.Seed, 0)) {
		if s.exact[slot] == nil {
			s.exact[slot] = map[int]bool{}
		}
		s.exact[slot][track] = true
	}
}

// await returns a slot, from the given one on, that every track has exactly.
func (s *store) await(t *testing.T, from timeline.Slot) (found timeline.Slot) {
	t.Helper()
	rig.Eventually(t, time.Minute, func() error {
		s.mu.Lock()
		defer s.mu.Unlock()
		for slot, tracks := range s.exact {
			if found = slot; slot >= from && len(tracks) == len(s.cluster.Channels[0].Tracks) {
				return nil
			}
		}
		return errors.New("no slot is there on every track")
	})
	return found
}

func TestSegmentsReachAStoreThatRestarts(t *testing.T) {
	t.Parallel()
	c := startNodes(t)
	first := startStore(t, c)
	slot := first.await(t, 0)
	first.Close()
	startStore(t, c).await(t, slot+1)
}

func TestOnlyAnOperatorControlsTheSource(t *testing.T) {
	t.Parallel()
	c := startNodes(t)
	as := func(name string) source.Client {
		creds, err := pki.Load(c.Credentials, name)
		rig.Must(t, err)
		return source.Client{HTTP: creds.Client(c.Source.Name), Address: c.Source.Address}
	}
	operator, drop := as(pki.OperatorName), source.Fault{Action: source.Drop, For: time.Minute}
	rig.Eventually(t, time.Minute, func() error { _, err := operator.Inject(t.Context(), drop); return err })
	rig.Eventually(t, time.Minute, func() error {
		record, err := operator.Record(t.Context(), time.Time{})
		for _, r := range record.Ranges {
			if r.Fate == source.Withheld && !record.Now.IsZero() {
				return nil
			}
		}
		return errors.Join(err, errors.New("nothing was withheld"))
	})
	if _, err := as(c.Sites[0].Encoders[0].Name).Inject(t.Context(), drop); err == nil || !strings.Contains(err.Error(), "403") {
		t.Errorf("an encoder's fault: %v", err)
	}
	if _, err := operator.Inject(t.Context(), source.Fault{Action: "melt"}); err == nil || !strings.Contains(err.Error(), `no action "melt"`) {
		t.Errorf("an unknown action: %v", err)
	}
}
