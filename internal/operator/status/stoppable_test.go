package status

import (
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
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
