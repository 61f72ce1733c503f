package status

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/archive"
	"lockstep/internal/node/packagernode"
	"lockstep/internal/node/storenode"
	"lockstep/internal/operator/local"
	"lockstep/internal/packager"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/transport/mtls"
)

// simulated is a node that always says the same, and counts what it sends.
type simulated struct {
	says any
	sent *atomic.Int64
}

func (s simulated) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	if r.URL.Path == storenode.RehearsalPath {
		s.says = []storenode.Rehearsed{}
	}
	mtls.Compressed(func(w http.ResponseWriter, _ *http.Request) { mtls.Reply(w, s.says) })(answer, r)
	s.sent.Add(int64(answer.Body.Len()))
	return answer.Result(), nil
}

// healthyShare is what a node says of its own channels, with as much noise as real times have.
func healthyShare(c *config.Cluster, name string, dice *rand.Rand) any {
	noise := func() time.Duration { return time.Duration(dice.Int64N(int64(time.Second))) }
	var s storenode.Status
	var p packagernode.Status
	for _, peer := range c.ShareOf(name).Stores {
		s.Peers = append(s.Peers, store.PeerStatus{Name: peer.Name, Live: true})
	}
	for _, ch := range c.ShareOf(name).Channels {
		n := ch.SlotAt(now)
		s.Channels = append(s.Channels, store.ChannelStatus{Name: ch.Name, Voting: true, Now: n, Top: n, Delivered: n, LowWatermark: n - 300 - dice.Int64N(60), SourceOffset: noise()})
		p.Channels = append(p.Channels, packager.ChannelStatus{Name: ch.Name, Listed: true, Edge: n - 1, Lag: noise(), Still: noise()})
		if self := c.Packager(name); self != nil && c.Owners(self.Region, ch)[0] == name {
			below := n - dice.Int64N(60)
			p.Archive.Channels = append(p.Archive.Channels, archive.ChannelStatus{Channel: ch.Name, Owner: true, Resumed: true, Below: below, Until: ch.Start(below)})
		}
	}
	if s.Voting = true; c.Store(name) != nil {
		return s
	}
	return p
}

func fourThousandChannels(t *testing.T) *config.Cluster {
	c, err := local.Generate(local.Plan{
		Layout: local.Loopback(local.Size{Encoders: 8, Stores: 8, Packagers: 16, Groups: 8}), Dir: t.TempDir(), Port: 20000,
		Channels: 4000, BitrateScale: 0.01, Start: now.Add(-time.Hour),
	})
	if err != nil {
		t.Fatal(err)
	}
	c.Place()
	return c
}

func TestAReportOfFourThousandChannelsStaysSmall(t *testing.T) {
	c := fourThousandChannels(t)
	var sent atomic.Int64
	nodes, dice := map[string]*http.Client{}, rand.New(rand.NewPCG(1, 2))
	for _, node := range c.Nodes() {
		nodes[node.Name] = &http.Client{Transport: simulated{healthyShare(c, node.Name, dice), &sent}}
	}
	began := time.Now()
	report := Client{Cluster: c, HTTP: func(name string) *http.Client { return nodes[name] }}.Report(t.Context())
	page, err := json.Marshal(report)
	t.Logf("%s; the nodes sent %d bytes, a page gets %d, and it took %v", report.Reason, sent.Load(), len(page), time.Since(began))
	if err != nil || report.State != OK || len(report.Channels) != 4000 || sent.Load()+int64(len(page)) > 5e6 {
		t.Fail()
	}
}
