package status

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/node/storenode"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
)

func TestAWaitToStopASiteFollowsThePlan(t *testing.T) {
	plan := func(channels int) *config.Cluster {
		c, err := local.Generate(local.Plan{Layout: local.Loopback(local.Size{Encoders: 1, Stores: 1, Packagers: 1, Groups: 1}), Dir: t.TempDir(), Port: 20000, Channels: channels, BitrateScale: 0.01, Start: now.Add(-time.Hour)})
		if err != nil {
			t.Fatal(err)
		}
		c.Place()
		return c
	}
	before, after := plan(2), plan(1) // the nodes have dropped the second channel
	nodes := map[string]*http.Client{}
	for _, node := range after.Nodes() {
		nodes[node.Name] = &http.Client{Transport: simulated{healthyShare(after, node.Name, rand.New(rand.NewPCG(1, 2))), new(atomic.Int64)}}
	}
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now))
		client := Client{Cluster: before, HTTP: func(name string) *http.Client { return nodes[name] }}
		for _, replanned := range []*config.Cluster{before, after} {
			err := client.AwaitStoppable(t.Context(), after.Sites[0].Name, time.Second, func() *config.Cluster { return replanned })
			if (err == nil) != (replanned == after) {
				t.Errorf("with %d channels, it gets %v", len(replanned.Channels), err)
			}
		}
	})
}

// justLost is a store whose encoder was stopped just before the operator asked.
type justLost struct{ said storenode.Status }

func (s justLost) RoundTrip(r *http.Request) (*http.Response, error) {
	if silent := time.Since(now); silent >= storenode.EndSeenWithin {
		s.said.EncoderEnded = silent
	}
	return simulated{s.said, new(atomic.Int64)}.RoundTrip(r)
}

func TestASiteCannotStopJustAfterAnotherSitesOwnEncoderHas(t *testing.T) {
	c, err := local.Generate(local.Plan{Layout: local.Loopback(local.Size{Encoders: 1, Stores: 1, Packagers: 1, Groups: 1}), Dir: t.TempDir(), Port: 20000, Channels: 1, BitrateScale: 0.01, Start: now.Add(-time.Hour)})
	if err != nil {
		t.Fatal(err)
	}
	c.Place()
	client := Client{Cluster: c, HTTP: func(name string) *http.Client {
		says := healthyShare(c, name, rand.New(rand.NewPCG(1, 2)))
		if name == c.Sites[1].Stores[0].Name {
			return &http.Client{Transport: justLost{says.(storenode.Status)}}
		}
		return &http.Client{Transport: simulated{says, new(atomic.Int64)}}
	}}
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now))
		if client.AwaitStoppable(t.Context(), c.Sites[0].Name, 0, func() *config.Cluster { return c }) == nil {
			t.Error("it may stop")
		}
	})
}

// rehearsing is a store that gives another answer to a rehearsal.
type rehearsing struct {
	simulated
	answer http.HandlerFunc
}

func (s rehearsing) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != storenode.RehearsalPath {
		return s.simulated.RoundTrip(r)
	}
	w := httptest.NewRecorder()
	s.answer(w, r)
	return w.Result(), nil
}

func TestASiteIsNeededIfTheLinkBetweenTheOthersCannotCarryTheMedia(t *testing.T) {
	c, err := local.Generate(local.Plan{Layout: local.Loopback(local.Size{Encoders: 1, Stores: 1, Packagers: 1, Groups: 1}), Dir: t.TempDir(), Port: 20000, Channels: 1, BitrateScale: 0.01, Start: now.Add(-time.Hour)})
	if err != nil {
		t.Fatal(err)
	}
	c.Place()
	carries := func(bytes int64) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			mtls.Reply(w, []storenode.Rehearsed{{From: "peer", Needed: 2e6, Carried: bytes}})
		}
	}
	for _, link := range []struct {
		answer http.HandlerFunc
		want   string
	}{
		{carries(3e6), "<nil>"},
		{carries(3e5), "carries 2.4 Mbit/s, and would need 16 Mbit/s"},
		{http.NotFound, "<nil>"}, // an earlier release, whose upgrade needs the answer
		{func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }, "has not tried its links"},
	} {
		client := Client{Cluster: c, HTTP: func(name string) *http.Client {
			return &http.Client{Transport: rehearsing{simulated{healthyShare(c, name, rand.New(rand.NewPCG(1, 2))), new(atomic.Int64)}, link.answer}}
		}}
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(now))
			err := client.AwaitStoppable(t.Context(), c.Sites[0].Name, 0, func() *config.Cluster { return c })
			if !strings.Contains(fmt.Sprint(err), link.want) {
				t.Errorf("it gets %v, want %s", err, link.want)
			}
		})
	}
}

func TestASiteIsNeededUntilAnArchiveHasItsLateCopies(t *testing.T) {
	c, err := local.Generate(local.Plan{Layout: local.Loopback(local.Size{Encoders: 1, Stores: 1, Packagers: 1, Groups: 1}), Dir: t.TempDir(), Port: 20000, Channels: 1, BitrateScale: 0.01, Start: now.Add(-time.Hour)})
	if err != nil {
		t.Fatal(err)
	}
	c.Place()
	for name, tc := range map[string]struct {
		holder int
		waited time.Duration
		want   string
	}{
		"no archive is in reach":             {0, time.Minute, "late copies of final would be out of reach"},
		"another site has them":              {1, time.Minute, "<nil>"},
		"they keep coming, and keep leaving": {0, time.Second, "<nil>"},
	} {
		client := Client{Cluster: c, HTTP: func(node string) *http.Client {
			says := healthyShare(c, node, rand.New(rand.NewPCG(1, 2)))
			if node == c.Sites[tc.holder].Stores[0].Name {
				status := says.(storenode.Status)
				status.LateUnfetched = map[string]time.Duration{"final": tc.waited}
				says = status
			}
			return &http.Client{Transport: simulated{says, new(atomic.Int64)}}
		}}
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(now))
			err := client.AwaitStoppable(t.Context(), c.Sites[0].Name, 0, func() *config.Cluster { return c })
			if !strings.Contains(fmt.Sprint(err), tc.want) {
				t.Errorf("if %s, it gets %v", name, err)
			}
		})
	}
}
