package recovery

import (
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/control/raftlog"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/operator/local"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// member stands in for one of the control log's. The zero member has an empty disk.
type member struct{ saysQuorum, commits, awaitsImport, hasShare bool }

func (m member) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	status := controlnode.Status{Quorum: m.saysQuorum, Member: new(raftlog.Status), AwaitsImport: m.awaitsImport}
	if m.hasShare {
		status.Share.Position.Revision = 7
	}
	if m.saysQuorum {
		status.Member.ID = "a member"
	}
	switch {
	case r.URL.Path == controlnode.StatusPath:
		mtls.Reply(w, status)
	case m.commits:
		mtls.Reply(w, struct{}{})
	default:
		http.Error(w, "no leader", http.StatusServiceUnavailable)
	}
}

func TestALoneMemberHasAQuorumOnlyIfItCanCommit(t *testing.T) {
	for name, c := range map[string]struct {
		members [3]member
		quorum  bool
	}{
		"it has yet to notice that both others lost their disks": {[3]member{1: {saysQuorum: true}}, false},
		"the others have joined it since they were asked":        {[3]member{2: {saysQuorum: true, commits: true}}, true},
		"two are restored from before the log began":             {[3]member{{awaitsImport: true}, {awaitsImport: true}, {hasShare: true}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			said := askOf(t, c.members[0], c.members[1], c.members[2])
			if said.HasQuorum != c.quorum || !said.CanRebuild() {
				t.Errorf("%d members are in reach, and they have a quorum: %t", len(said.InReach), said.HasQuorum)
			}
		})
	}
}

// askOf is AskControl for a cluster with those members.
func askOf(t *testing.T, members ...http.Handler) Control {
	dir := t.TempDir()
	plan := local.Plan{Layout: local.Loopback(local.Size{}.For(1)), Dir: dir, Port: 8000, Channels: 1, BitrateScale: 0.05, Start: time.Now()}
	cluster := must(local.Save(filepath.Join(dir, "cluster.yaml"), must(local.Generate(plan))))
	must(0, pki.Issue(cluster.Credentials, cluster))
	for site, m := range members {
		listener, store := must(net.Listen("tcp", "127.0.0.1:0")), &cluster.Sites[site].Stores[0]
		store.Address = listener.Addr().String()
		server := mtls.Server{Credentials: must(pki.Load(cluster.Credentials, store.Name)), Handler: m, Log: slog.New(slog.DiscardHandler)}
		go func() { _ = server.Serve(t.Context(), listener) }()
	}
	cluster.Regions = nil // their addresses are not this test's
	return AskControl(t.Context(), cluster, must(pki.Load(cluster.Credentials, pki.OperatorName)))
}

func TestMembersThatHaveYetToOpenTheirFoldersAreWaitedFor(t *testing.T) {
	var asked atomic.Int64
	opening := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if asked.Add(1) > 3 {
			member{saysQuorum: true}.ServeHTTP(w, r)
			return
		}
		mtls.Reply(w, controlnode.Status{Member: &raftlog.Status{Closed: true}})
	})
	if !askOf(t, opening, opening, opening).HasQuorum {
		t.Error("they were taken for members with lost disks")
	}
}
