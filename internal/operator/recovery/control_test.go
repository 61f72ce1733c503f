package recovery

import (
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"lockstep/internal/node/storenode"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

func TestARecoveryWaitsForAStoreThatRunsOnAnOldPlan(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	cluster := &config.Cluster{Credentials: t.TempDir(), Edition: 20} // the command has the old plan too
	cluster.Sites[0] = config.Site{Name: "a", Stores: []config.Store{{Name: "a1", Address: listener.Addr().String()}}}
	cluster.Sites[1].Name, cluster.Sites[2].Name = "b", "c"
	must(pki.Issue(cluster.Credentials, cluster))
	store, err := pki.Load(cluster.Credentials, "a1")
	must(err)
	operator, err := pki.Load(cluster.Credentials, pki.OperatorName)
	must(err)

	editions := []uint64{20, 20, config.EditionsPerGeneration + 8}
	var asked atomic.Int64
	status := func(w http.ResponseWriter, _ *http.Request) {
		mtls.Reply(w, storenode.Status{File: config.Standing{Number: editions[min(int(asked.Add(1)), len(editions))-1]}})
	}
	server := mtls.Server{Credentials: store, Handler: http.HandlerFunc(status), Log: slog.New(slog.DiscardHandler)}
	go server.Serve(t.Context(), listener) //nolint:errcheck // calls would fail

	AwaitNodes(t.Context(), cluster, operator, 2)
	if int(asked.Load()) != len(editions) {
		t.Errorf("it asked %d times, and the store had the new generation at the third", asked.Load())
	}
}
