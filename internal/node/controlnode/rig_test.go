package controlnode_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/control/client"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/raftlog/logtest"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

var stores, everyone = []string{"a", "b", "c"}, []string{"a", "b", "c", "n", "s"}

// cluster is the nodes of file in one process, with nothing but Control in them. Each has a file of its own.
type cluster struct {
	t      *testing.T
	dir    string
	first  string          // the text with which every host was installed
	known  *config.Cluster // that text
	nodes  sync.Map        // those that have a plan, by name
	stops  map[string]func()
	kept   sync.Map // the Predecessors of those that have one, by name
	clocks sync.Map // likewise, of those whose clock is wrong
	delays sync.Map // how long each write of the control log takes, as an *atomic.Int64 by name
}

func start(t *testing.T) *cluster { return startFrom(t, file) }

// startFrom takes a text like file.
func startFrom(t *testing.T, text string) *cluster { return startIn(t, t.TempDir(), text) }

// startInMemory is for a test that says which disks are slow. The machine's own may be, under other tests.
func startInMemory(t *testing.T) *cluster {
	dir, err := os.MkdirTemp("/dev/shm", "lockstep-test-")
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(dir)) })
	return startIn(t, dir, file)
}

func startIn(t *testing.T, dir, text string) *cluster {
	t.Parallel()
	port, reservation, err := local.ReservePorts()
	must(t, err)
	var addresses []any
	for i := range strings.Count(text, "%s") {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", port+1+i))
	}
	c := &cluster{t: t, dir: dir, first: fmt.Sprintf(text, addresses...), stops: map[string]func(){}}
	c.known, err = config.Parse([]byte(c.first), c.dir)
	must(t, err)
	must(t, pki.Issue(c.known.Credentials, c.known))
	c.copyTo(c.first, everyone...)
	for _, name := range stores {
		must(t, controlnode.Format(c.fileOf(name), name))
	}
	t.Cleanup(func() {
		c.stop(everyone...)
		must(t, reservation.Close())
	})
	c.start(everyone...)
	c.keepReporting()
	c.expect(c.first, everyone...)
	return c
}

func (c *cluster) fileOf(name string) string { return filepath.Join(c.dir, name+".yaml") }

func (c *cluster) logOf(name string) string { return filepath.Join(c.dir, name+".log") }

// hasLogged covers the time since the node last started.
func (c *cluster) hasLogged(name, text string) bool {
	log, err := os.ReadFile(c.logOf(name))
	must(c.t, err)
	return strings.Contains(string(log), text)
}

func (c *cluster) copyTo(text string, names ...string) {
	for _, name := range names {
		must(c.t, os.WriteFile(c.fileOf(name), []byte(text), 0o600))
	}
}

func (c *cluster) credentials(name string) *pki.Credentials {
	creds, err := pki.Load(c.known.Credentials, name)
	must(c.t, err)
	return creds
}

func (c *cluster) start(names ...string) {
	for _, self := range c.known.Nodes() {
		if !slices.Contains(names, self.Name) {
			continue
		}
		ctx, cancel := context.WithCancel(context.Background())
		ended, creds := make(chan error), c.credentials(self.Name)
		go func() { ended <- c.run(ctx, self, creds) }()
		c.stops[self.Name] = sync.OnceFunc(func() {
			cancel()
			if err := <-ended; err != nil && !errors.Is(err, context.Canceled) {
				c.t.Errorf("%s: %v", self.Name, err)
			}
			c.nodes.Delete(self.Name)
		})
	}
}

func (c *cluster) run(ctx context.Context, self config.Node, creds *pki.Credentials) error {
	logFile, err := os.Create(c.logOf(self.Name))
	if err != nil {
		return err
	}
	defer logFile.Close()
	log := slog.New(slog.NewTextHandler(logFile, nil))
	options := controlnode.Options{File: c.fileOf(self.Name), Role: self.Role, Name: self.Name, Log: log}
	delay, _ := c.delays.LoadOrStore(self.Name, new(atomic.Int64))
	options.WrapDatabase = logtest.Delayed(delay.(*atomic.Int64))
	if clock, wrong := c.clocks.Load(self.Name); wrong {
		options.Now = clock.(func() time.Time)
	}
	kept, upgraded := c.kept.Load(self.Name)
	if upgraded {
		options.Open = func(*config.Cluster, *pki.Credentials) (controlnode.Predecessor, error) { return kept.(before), nil }
	}
	n, err := controlnode.Start(ctx, options)
	if err != nil {
		return err
	}
	defer n.Wait()
	if self.Data == "" { // it serves nothing
		c.nodes.Store(self.Name, n)
		return nil
	}
	listener, err := net.Listen("tcp", self.Address)
	if err != nil {
		return err
	}
	c.nodes.Store(self.Name, n)
	return mtls.Server{Credentials: creds, Handler: n.Live().Service, Log: log}.Serve(ctx, listener)
}

func (c *cluster) stop(names ...string) {
	for _, name := range names {
		c.stops[name]()
	}
}

// empty starts some nodes again without their disks.
func (c *cluster) empty(names ...string) {
	c.stop(names...)
	for _, name := range names {
		must(c.t, os.RemoveAll(filepath.Join(c.dir, name)))
	}
	c.start(names...)
}

func (c *cluster) live(name string) *config.Live {
	c.t.Helper()
	var n any
	await(c.t, name+" has started", func() (started bool) {
		n, started = c.nodes.Load(name)
		return started
	})
	return n.(*controlnode.Node).Live()
}

func (c *cluster) split(text string) *document.File {
	file, _, err := document.Split([]byte(text), c.dir)
	must(c.t, err)
	return file
}

// apply repeats the call while its outcome is unknown.
func (c *cluster) apply(text string) (err error) {
	control := client.Of(c.known, c.credentials(pki.OperatorName))
	await(c.t, "an apply has an outcome", func() bool {
		_, err = control.Apply(c.t.Context(), draft.Application{File: c.split(text)}, false)
		refusal, refused := errors.AsType[*client.Error](err)
		return !refused || refusal.ExitCode() != client.ExitUnknown
	})
	return err
}

// recover rebuilds the log as an operator would whose file is the first.
func (c *cluster) recover() { c.recoverWith(nil) }

func (c *cluster) recoverWith(images map[string][]byte) {
	order, err := json.Marshal(controlnode.Recovery{Members: stores, Images: images, File: c.split(c.first), Takedowns: config.Takedowns{{Channel: "news", From: 1, To: 2}}})
	must(c.t, err)
	admin := c.credentials(pki.OperatorName).Client("a")
	await(c.t, "the log is rebuilt", func() bool {
		err := mtls.Call(c.t.Context(), admin, http.MethodPost, "https://"+c.known.Store("a").Address+controlnode.RecoverPath, order, &struct{}{})
		if err != nil && !strings.Contains(err.Error(), "connection refused") && !strings.Contains(err.Error(), "needs a majority") {
			c.t.Fatal(err)
		}
		return err == nil
	})
}

// summary is what these tests change of a plan.
func summary(c *config.Cluster) string {
	text := fmt.Sprint(c.Regions[0].Archive.Retention)
	for _, ch := range c.Channels {
		text += fmt.Sprint(" ", ch.Name, " ", ch.End, " ", len(ch.Holds))
	}
	return text
}

func (c *cluster) summaryOf(text string) string {
	parsed, err := config.Parse([]byte(text), c.dir)
	must(c.t, err)
	return summary(parsed)
}

// expect waits until some nodes follow a file's plan, and know that it is the newest.
func (c *cluster) expect(text string, names ...string) {
	c.t.Helper()
	want := c.summaryOf(text)
	for _, name := range names {
		live := c.live(name)
		await(c.t, name+" follows "+want, func() bool { return summary(live.Current()) == want && live.Confirmed() })
	}
}

const sport = "  - {name: sport, ladder: radio, external: true, start: 2100-01-01T00:00:00Z}\n"

func keeping(text, retention string) string {
	return strings.ReplaceAll(text, "retention: 24h", "retention: "+retention)
}
