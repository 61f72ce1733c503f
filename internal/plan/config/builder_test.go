package config

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// nodesAndChannels returns nodes, and channels of eight ladders that all start in the first group.
func nodesAndChannels(count int) (nodes *Cluster, channels []*Channel) {
	nodes = new(Cluster)
	for site := range nodes.Sites {
		nodes.Sites[site].Stores = []Store{{Name: fmt.Sprint("one-", site), Group: "one"}, {Name: fmt.Sprint("two-", site), Group: "two"}}
	}
	nodes.Place()
	for i := range count {
		ch := &Channel{Name: fmt.Sprint("ch", i), Group: "one", End: Forever, Tracks: []Track{{Name: fmt.Sprint("v", i%8)}}}
		ch.Epoch, ch.Segment = time.Unix(0, 0), timeline.Ratio{Num: 2, Den: 1}
		channels = append(channels, ch)
	}
	return nodes, channels
}

func TestABuilderSharesOnlyWhatHasNotChanged(t *testing.T) {
	nodes, channels := nodesAndChannels(3)
	builder := NewBuilder(nodes)
	before := builder.WithChannels(channels)
	first := before.Voters(before.Channels[1])

	moved := *channels[1]
	moved.Moves = []Move{{To: "two", From: time.Unix(1000, 0)}}
	after := builder.WithChannels([]*Channel{channels[0], &moved})
	if after.Channels[0] != before.Channels[0] || after.Channel("ch2") != nil || len(builder.last) != 2 {
		t.Error("an unchanged channel was copied again, or one that left was kept")
	}
	for site := range outcome.Site(outcome.Sites) {
		got := after.Tenures(site, after.Channels[1])
		if len(got) != 2 || !reflect.DeepEqual(got, after.tenures(site, &moved)) {
			t.Errorf("the moved channel has the voters %v at site %d", got, site)
		}
	}
	if len(after.Voters(after.Channels[1])) != 6 || !slices.Equal(before.Voters(before.Channels[1]), first) || len(before.Group("two").Channels) != 0 {
		t.Error("the move is missing from the new cluster, or shows in the old one")
	}
}

// BenchmarkChangeOfPlan is what a store with 1,000 channels works out when one of them changes.
func BenchmarkChangeOfPlan(b *testing.B) {
	nodes, channels := nodesAndChannels(1000)
	kept := NewBuilder(nodes)
	for name, builder := range map[string]func() *Builder{"anew": func() *Builder { return NewBuilder(nodes) }, "shared": func() *Builder { return kept }} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				channels[0] = new(*channels[0])
				builder().WithChannels(channels).ShareOf("one-0")
			}
		})
	}
}
