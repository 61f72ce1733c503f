package storenode

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/base/disk/disktest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/medialog"
	"lockstep/internal/transport/pki"
	"lockstep/test/sample"
)

// The tests mostly wait for slots and leases, so more can run at once than there are cores.
func TestMain(m *testing.M) {
	must(0, flag.Set("test.parallel", "12"))
	m.Run()
}

// cluster is three real stores in this process, with no encoder or packager. Its channel has one
// track. A store's clock follows the uploads, so a test sends one slot after another without waiting.
type cluster struct {
	t      *testing.T
	config *config.Live
	ch     *config.Channel
	sites  [3]*site
	next   timeline.Slot
}

type site struct {
	config.Store
	c                      *cluster
	encoder, operator      *http.Client
	votesFault, mediaFault fault
	stop                   func()
	node                   atomic.Pointer[node]
}

// fault is what a disk's syncs do.
type fault struct {
	unreadable atomic.Bool
	failing    atomic.Bool
	hung       atomic.Pointer[chan struct{}]
}

func (f *fault) sync() error {
	if released := f.hung.Load(); released != nil {
		<-*released
	}
	if f.failing.Load() {
		return syscall.EIO
	}
	return nil
}

func (f *fault) hang(t *testing.T) (release func()) {
	ctx, release := context.WithCancel(t.Context())
	released := make(chan struct{})
	context.AfterFunc(ctx, func() { close(released) })
	f.hung.Store(&released)
	return release
}

func (f *fault) read(string, int64, int) error {
	if f.unreadable.Load() {
		return syscall.EIO
	}
	return nil
}

func (f *fault) in(folder disk.Folder) disk.Folder {
	return disktest.Faulty{Folder: folder, BeforeSync: f.sync, BeforeRead: f.read}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until", what)
		}
	}
}

// startCluster returns once a first slot is decided.
func startCluster(t *testing.T, edits ...func(*config.Channel)) *cluster {
	t.Parallel()
	port, reservation, err := local.ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = reservation.Close() })
	dir := t.TempDir()
	layout := local.Loopback(local.Size{}.For(1))
	layout.Source = ""
	cfg := must(local.Generate(local.Plan{Layout: layout, Dir: dir, Port: port, Channels: 1, BitrateScale: 0.05, Start: time.Now()}))
	cfg.Channels[0].Tracks = cfg.Channels[0].Tracks[:1]
	cfg = must(local.Save(filepath.Join(dir, "cluster.yaml"), cfg))
	must(0, pki.Issue(cfg.Credentials, cfg))
	for _, edit := range edits {
		edit(cfg.Channels[0])
	}

	c := &cluster{t: t, config: config.Fixed(cfg), ch: cfg.Channels[0], next: cfg.Channels[0].First}
	for i, s := range cfg.Stores() {
		c.sites[i] = &site{
			Store: s, c: c, encoder: c.client(config.IngestName(cfg.Sites[i].Name), s), operator: c.client(pki.OperatorName, s),
		}
		must(0, Format(s.Data))
		c.sites[i].start(Options{})
	}
	for _, s := range c.sites {
		s.expect(http.StatusOK, "", s.put(sample.Init(c.track())))
	}
	for _, s := range c.sites {
		s.awaitVoting()
	}
	time.Sleep(time.Until(c.ch.Start(c.next)))
	c.publish(c.sites[:]...)
	return c
}

func (c *cluster) client(holder string, s config.Store) *http.Client {
	return must(pki.Load(c.config.Current().Credentials, holder)).Client(s.Name)
}

func (c *cluster) track() *config.Track { return &c.ch.Tracks[0] }

// segment returns a copy of the next slot that is not yet decided.
func (c *cluster) segment() sample.Segment {
	time.Sleep(c.track().Grid.FrameTime(1)) // a slot's last frame may be this much over a segment after the previous one's
	c.next = max(c.next, c.sites[0].now())
	c.next++
	for _, s := range c.sites {
		s.report(c.next, true)
	}
	return sample.Segment{Track: c.track(), Slot: c.next - 1, Size: 100 << 10}
}

// report says that the source is at the start of a slot. After its last report, an encoder is not waited for.
func (s *site) report(slot timeline.Slot, isLast bool) {
	ch := s.c.ch
	report := wire.ProgressReport{Channel: ch.ID(), Fingerprint: ch.Fingerprint(), Timed: true, Now: ch.Segment.Times(slot)}
	post := must(http.NewRequest(http.MethodPost, "https://"+s.Address+"/statements", bytes.NewReader(wire.AppendProgressReports(nil, []wire.ProgressReport{report}))))
	post.Close = isLast
	if response, err := s.encoder.Do(post); err == nil { // a site may be stopped
		_ = response.Body.Close()
	}
}

// publish sends one segment to some sites, and waits until they have decided for it.
func (c *cluster) publish(sites ...*site) sample.Segment {
	c.t.Helper()
	segment := c.segment()
	for _, s := range sites {
		s.deliver(segment)
	}
	for _, s := range sites {
		s.awaitState(segment.Slot, "media")
	}
	return segment
}

func (s *site) start(o Options) {
	t := s.c.t
	o.made = s.node.Store
	o.state, o.media = s.votesFault.in(disk.Dir(stateDir(s.Data))), s.mediaFault.in(medialog.Folder(s.Data))
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if err := o.Run(ctx, s.c.config, s.Name, slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", s.Name)); err != nil {
			t.Error(err)
		}
	}()
	s.stop = func() { cancel(); <-ended; s.encoder.CloseIdleConnections(); s.operator.CloseIdleConnections() }
	t.Cleanup(s.stop)
	eventually(t, s.Name+" answers", func() bool { return s.get("/status").status == http.StatusOK })
}

type answer struct {
	status int // 0 if there was none
	body   string
}

func (s *site) send(client *http.Client, method, path string, body io.Reader) answer {
	response, err := client.Do(must(http.NewRequestWithContext(s.c.t.Context(), method, "https://"+s.Address+path, body)))
	if err != nil {
		return answer{0, err.Error()}
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return answer{0, err.Error()}
	}
	return answer{response.StatusCode, string(text)}
}

func (s *site) ingestPath() string {
	return "/ingest/" + s.c.ch.Name + "/" + s.c.track().Name + "/any.cmfv"
}

func (s *site) copyPath(slot timeline.Slot) string {
	return fmt.Sprintf("/copies/%s/%s/%d.m4s", s.c.ch.Name, s.c.track().Name, s.c.track().Grid.Name(slot))
}

func (s *site) get(path string) answer { return s.send(s.operator, http.MethodGet, path, nil) }

func (s *site) put(body []byte) answer {
	return s.send(s.encoder, http.MethodPut, s.ingestPath(), bytes.NewReader(body))
}

// deliver resends as an encoder does. A site that has missed a slot takes the next for too early.
func (s *site) deliver(segment sample.Segment) {
	s.c.t.Helper()
	var got answer
	eventually(s.c.t, s.Name+" takes a segment", func() bool {
		got = s.put(segment.Bytes())
		return got.status != http.StatusServiceUnavailable
	})
	s.expect(http.StatusOK, "", got)
}

// stream starts a chunked upload.
func (s *site) stream() (*io.PipeWriter, <-chan answer) {
	r, w := io.Pipe()
	answered := make(chan answer, 1)
	s.c.t.Cleanup(func() { _ = w.Close() })
	go func() { answered <- s.send(s.encoder, http.MethodPost, s.ingestPath(), r) }()
	return w, answered
}

func (s *site) expect(status int, says string, got answer) {
	s.c.t.Helper()
	if got.status == http.StatusAccepted && !s.c.ch.External {
		got.status = http.StatusOK // it is saved all the same, and only says that this machine is busy
	}
	if got.status != status || !strings.Contains(got.body, says) {
		s.c.t.Fatalf("%s answered %d %.300q; want %d with %q", s.Name, got.status, got.body, status, says)
	}
}

func (s *site) status() Status {
	return must(Client{s.Store, s.operator}.Status(s.c.t.Context()))
}

func (s *site) now() timeline.Slot { return s.status().Channels[0].Now }

func (s *site) awaitState(slot timeline.Slot, state string) {
	s.c.t.Helper()
	eventually(s.c.t, fmt.Sprintf("slot %d is %s at %s", slot, state, s.Name), func() bool {
		return strings.Contains(s.get(fmt.Sprintf("/slots/%s?from=%d&to=%d", s.c.ch.Name, slot, slot+1)).body, `"state":"`+state+`"`)
	})
}

func (s *site) awaitCopy(segment sample.Segment) {
	s.c.t.Helper()
	want := answer{http.StatusOK, string(segment.Bytes())}
	eventually(s.c.t, s.Name+" serves the copy", func() bool { return s.get(s.copyPath(segment.Slot)) == want })
}

func (s *site) awaitVoting() {
	s.c.t.Helper()
	eventually(s.c.t, s.Name+" votes", func() bool { return s.status().Voting })
}
