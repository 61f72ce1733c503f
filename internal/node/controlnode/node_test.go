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
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/catalog"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const file = `credentials: credentials
sites:
  - {name: a, stores: [{name: a, address: '%s', data: a}]}
  - {name: b, stores: [{name: b, address: '%s', data: b}]}
  - {name: c, stores: [{name: c, address: '%s', data: c}]}
regions:
  - {name: north, archive: {dir: north, retention: 24h}, packagers: [{name: n, address: '%s', viewers: 'n.invalid:80', data: n}]}
  - {name: south, archive: {dir: south, retention: 24h}, packagers: [{name: s, address: '%s', viewers: 's.invalid:80', data: s}]}
ladders:
  radio: [{name: audio, kind: audio, bitrate: 96k}]
channels:
  - {name: news, ladder: radio, external: true, start: 2020-01-01T00:00:00Z}
`

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, what string, met func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !met(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// before is a Predecessor that leaves the import to the test.
type before struct {
	http.Handler
	cluster *config.Cluster
}

func (b before) Plan() (*config.Cluster, config.Takedowns) { return b.cluster, nil }
func (before) KnowsOwnFile() bool                          { return true }
func (before) Refresh(context.Context)                     {}
func (before) Discard() error                              { return nil }
func (before) Survey(context.Context) (draft.Inheritance, error) {
	return draft.Inheritance{}, errors.ErrUnsupported
}

// upgraded runs every node on the file that was in force before the log, and returns the file's text too.
func upgraded(t *testing.T) (*config.Cluster, string, map[string]*controlnode.Node) {
	var listeners []net.Listener
	var addresses []any
	for range 5 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr())
	}
	text := fmt.Sprintf(file, addresses...)
	path := filepath.Join(t.TempDir(), "cluster.yaml")
	must(t, os.WriteFile(path, []byte(text), 0o600))
	cluster, err := config.Load(path)
	must(t, err)
	must(t, pki.Issue(cluster.Credentials, cluster))
	nodes, log := map[string]*controlnode.Node{}, slog.New(slog.DiscardHandler)
	for i, name := range []string{"a", "b", "c", "n", "s"} {
		role := "store"
		if cluster.Store(name) == nil {
			role = "packager"
		}
		open := func(*config.Cluster, *pki.Credentials) (controlnode.Predecessor, error) {
			return before{cluster: cluster}, nil
		}
		n, err := controlnode.Start(t.Context(), controlnode.Options{File: path, Open: open, Role: role, Name: name, Log: log})
		must(t, err)
		t.Cleanup(n.Wait)
		creds, err := pki.Load(cluster.Credentials, name)
		must(t, err)
		go mtls.Server{Credentials: creds, Handler: n.Live().Service, Log: log}.Serve(t.Context(), listeners[i]) //nolint:errcheck // calls would fail
		nodes[name] = n
	}
	return cluster, text, nodes
}

func TestARunningClusterGoesOverToTheLog(t *testing.T) {
	cluster, text, nodes := upgraded(t)
	packager := nodes["n"]
	if packager.Live().Current() != cluster || packager.Live().Confirmed() {
		t.Error("before the import, a node should run on the old file, and not take it for confirmed")
	}
	imported, _, err := document.Split([]byte(text+"  - {name: sport, ladder: radio, external: true, start: 2020-01-01T00:00:00Z}\n"), t.TempDir())
	must(t, err)
	seed, err := draft.Seed(imported, "import", time.Now())
	must(t, err)
	order := func(user, store string, seed *state.Change) error {
		creds, err := pki.Load(cluster.Credentials, user)
		must(t, err)
		body, err := json.Marshal(controlnode.Bootstrap{Members: controlnode.MembersOf(cluster), Seed: seed.Encode()})
		must(t, err)
		return mtls.Call(t.Context(), creds.Client(store), http.MethodPost, "https://"+cluster.Store(store).Address+controlnode.BootstrapPath, body, &struct{}{})
	}
	refused := func(err error, status string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), status) {
			t.Errorf("got %v; want %s", err, status)
		}
	}
	refused(order("n", "a", seed), "403")
	refused(order(pki.OperatorName, "a", &state.Change{}), "400")
	for _, store := range []string{"a", "a", "b"} { // one order is repeated, and one never arrives
		must(t, order(pki.OperatorName, store, seed))
	}

	for name, n := range nodes {
		await(t, name+" follows the log", func() bool { return n.Live().Current().Channel("sport") != nil && n.Live().Confirmed() })
	}
	await(t, "the third store votes", func() bool {
		return nodes["c"].Status().Member.Votes() && nodes["c"].Status().Member.Applied.Revision > 0
	})
	refused(order(pki.OperatorName, "c", seed), "409")
	if packager.Channel("sport").FirstVoters != (config.VoterSet{"a", "b", "c"}) {
		t.Errorf("the record is %+v", packager.Channel("sport"))
	}
	for name, want := range map[string]int{"sport": 1, "nothing": 0} {
		await(t, "a member answers for "+name, func() bool {
			found, err := packager.Lookup(context.Background(), name)
			return err == nil && len(found.Channels) == want
		})
	}
	await(t, "the catalog has the packager's archive", func() bool {
		packager.Tell(t.Context(), catalog.Progress{Region: "north", Archive: 123456789})
		return strings.Contains(string(document.Of(packager.Catalog())), "123456789")
	})
}
