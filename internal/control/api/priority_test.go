package api

import (
	"testing"

	"lockstep/internal/plan/config"
)

func TestAChannelsPriorityChangesWhileItIsOnAir(t *testing.T) {
	c := newCluster(t, planText(1, ""))
	c.admin().expect(200, "PATCH /v1/channels/news", `{"priority": -3}`)
	c.admin().refused(422, "a whole number", "PATCH /v1/channels/news", `{"priority": "high"}`)
	share := c.shareOf("a-store-0").Cluster(new(config.Cluster))
	if got := share.Channel("news").Priority; got != -3 {
		t.Errorf("a store has the priority %d", got)
	}
}
