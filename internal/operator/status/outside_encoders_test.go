package status

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/node/storenode"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
)

// fedStore is a store whose time passes. Its encoder delivers every slot, or none after the one that has just ended.
type fedStore struct {
	said    storenode.Status
	stopped bool
}

func (s fedStore) RoundTrip(r *http.Request) (*http.Response, error) {
	s.said.Channels = slices.Clone(s.said.Channels)
	ch := &s.said.Channels[0]
	ch.Now += int64(time.Since(now) / (2 * time.Second))
	if ch.Top = ch.Now; !s.stopped {
		ch.Delivered = ch.Now
	}
	return simulated{s.said, new(atomic.Int64)}.RoundTrip(r)
}

func TestASiteCannotStopJustAfterAnotherSitesOutsideEncoderHas(t *testing.T) {
	c, err := local.Generate(local.Plan{Layout: local.Loopback(local.Size{Encoders: 1, Stores: 1, Packagers: 1, Groups: 1}), Dir: t.TempDir(), Port: 20000, Channels: 1, BitrateScale: 0.01, Start: now.Add(-time.Hour)})
	if err != nil {
		t.Fatal(err)
	}
	c.Channels[0].External = true
	c.Place()
	for stopped, canStop := range map[int]bool{-1: true, 0: true, 1: false, 2: false} {
		nodes := map[string]*http.Client{}
		for _, node := range c.Nodes() {
			says := healthyShare(c, node.Name, rand.New(rand.NewPCG(1, 2)))
			nodes[node.Name] = &http.Client{Transport: simulated{says, new(atomic.Int64)}}
			if s := c.Store(node.Name); s != nil {
				nodes[node.Name].Transport = fedStore{says.(storenode.Status), int(s.Site) == stopped}
			}
		}
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(now))
			client := Client{Cluster: c, HTTP: func(name string) *http.Client { return nodes[name] }}
			err := client.AwaitStoppable(t.Context(), c.Sites[0].Name, 0, func() *config.Cluster { return c })
			if took := time.Since(now); (err == nil) != canStop || took > 7*time.Second {
				t.Errorf("with the encoder of site %d stopped, it gets %v after %v", stopped, err, took)
			}
		})
	}
}
