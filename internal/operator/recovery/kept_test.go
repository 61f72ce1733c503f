package recovery

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

func TestAHoldOrRetentionThatOnlyTheFileHasIsFound(t *testing.T) {
	cluster := func() *config.Cluster {
		return &config.Cluster{
			Regions:  []config.Region{{Name: "north", Archive: config.Archive{Retention: time.Hour}}},
			Channels: []*config.Channel{{Name: "news"}},
		}
	}
	for name, c := range map[string]struct {
		edit  func(*config.Cluster)
		found bool
	}{
		"a hold":                       {func(f *config.Cluster) { f.Channels[0].Holds = []config.Hold{{From: time.Unix(10, 0)}} }, true},
		"a channel's longer retention": {func(f *config.Cluster) { f.Channels[0].ArchiveRetention = 2 * time.Hour }, true},
		"no retention":                 {func(f *config.Cluster) { f.Regions[0].Archive.Retention = 0 }, true},
		"a shorter retention":          {func(f *config.Cluster) { f.Regions[0].Archive.Retention = time.Minute }, false},
		"another region":               {func(f *config.Cluster) { f.Regions = append(f.Regions, config.Region{Name: "south"}) }, false},
		"another channel":              {func(f *config.Cluster) { f.Channels = append(f.Channels, &config.Channel{Name: "film"}) }, false},
	} {
		file := cluster()
		c.edit(file)
		less := KeptLess(cluster(), file)
		if len(less) > 0 != c.found {
			t.Errorf("with %s in the file, the plan keeps less of %v", name, less)
		}
	}
}

func TestARegionsLongerRetentionIsFoundInAFileWithNoChannels(t *testing.T) {
	keeping := func(retention time.Duration) *config.Cluster {
		return &config.Cluster{Regions: []config.Region{{Name: "north", Archive: config.Archive{Retention: retention}}}}
	}
	if len(KeptLess(keeping(time.Hour), keeping(2*time.Hour))) == 0 {
		t.Error("the plan is taken to keep as much")
	}
}
