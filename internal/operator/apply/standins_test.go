package apply

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/cluster/config"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
)

func TestAStoreThatStandsInIsNotRemoved(t *testing.T) {
	moved := time.Unix(1000, 0)
	old, successor := config.Store{Name: "old", Until: moved}, config.Store{Name: "new", From: moved}
	with := func(stores ...config.Store) *config.Cluster {
		c := &config.Cluster{Channels: []*config.Channel{{Name: "news", Epoch: time.Unix(0, 0), Segment: timeline.NewRatio(2, 1), End: config.Forever}}}
		c.Sites[0].Stores = stores
		return c
	}
	running := with(old, successor)
	if lost := lostChannels(running, with(old, successor), old); lost != nil {
		t.Errorf("a store that stays loses %v", lost)
	}
	lost := lostChannels(running, with(successor), old)
	if !slices.Equal(lost, []string{"news"}) {
		t.Fatalf("a store that is removed loses %v", lost)
	}
	for _, standsIn := range []bool{true, false} {
		err := refuseStandIn(store.Status{Channels: []store.ChannelStatus{{Name: "news", StandsIn: standsIn}, {Name: "other", StandsIn: true}}}, lost)
		if (err != nil) != standsIn {
			t.Errorf("it stands in: %v; the refusal is %v", standsIn, err)
		}
	}
}
