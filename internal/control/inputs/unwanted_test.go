package inputs

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/control/catalog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

func channel(name, input, key string, program uint16) *config.Channel {
	feed := &config.Feed{Inputs: [3]string{input, input, input}, Key: key, Program: program}
	return &config.Channel{Name: name, Epoch: time.Unix(0, 0), Segment: timeline.NewRatio(2, 1), End: config.Forever, Feed: feed}
}

func TestKeptInputExpiresOnlyWhenNoRegionWantsItsTime(t *testing.T) {
	north := catalog.Duty{MayDelete: true, Wanted: catalog.Range(9000, catalog.Never).Union(catalog.Range(2500, 3000))}
	south := catalog.Duty{MayDelete: true, Wanted: catalog.Range(8000, catalog.Never)}
	stopped := south
	stopped.MayDelete = false
	for name, c := range map[string]struct {
		duties []catalog.Duty
		want   span.Set[timeline.Slot]
	}{
		"a hold, and a longer retention": {[]catalog.Duty{north, south}, span.Set[timeline.Slot]{0, 1, 2, 4}},
		"a region that keeps all":        {[]catalog.Duty{north, {MayDelete: true, Wanted: catalog.Range(0, catalog.Never)}}, nil},
		"after a recovery":               {[]catalog.Duty{north, stopped}, nil},
		"no catalog":                     {nil, nil},
	} {
		if got := unwanted(channel("match", config.PushInput, "key", 0), catalog.Terms{Mark: 20_000, Duties: c.duties}); !slices.Equal(got.Expired, c.want) {
			t.Errorf("with %s, the slots %v expire, want %v", name, got.Expired, c.want)
		}
	}
}

func TestATakedownReachesTheKeptInputOfEveryChannelOfItsFeed(t *testing.T) {
	const group, port = "udp://239.1.1.1:5000", "udp://:5000"
	held := channel("kept", group, "", 2)
	held.Holds = []config.Hold{{From: time.Unix(0, 0)}}
	for name, c := range map[string]struct {
		kept, other *config.Channel
		isErased    bool
	}{
		"one key":              {channel("kept", config.PushInput, "key", 0), channel("other", config.PushInput, "key", 0), true},
		"two keys":             {channel("kept", config.PushInput, "key", 0), channel("other", config.PushInput, "own", 0), false},
		"one multicast group":  {channel("kept", group, "", 0), channel("other", group, "", 0), true},
		"two programmes":       {channel("kept", port, "", 1), channel("other", port, "", 2), true},
		"a port of two hosts":  {channel("kept", port, "", 0), channel("other", port, "", 0), false},
		"a hold":               {held, channel("other", group, "", 1), false},
		"one that is not read": {channel("kept", group, "", 0), nil, false},
	} {
		c.kept.Segment = timeline.NewRatio(4, 1)
		got := takenDownElsewhere(c.kept, config.Takedowns{{Channel: "other", From: 5, To: 9}}, func(string) *config.Channel { return c.other })
		if c.isErased && !slices.Equal(got, span.Range[timeline.Slot](2, 5)) || !c.isErased && len(got) > 0 {
			t.Errorf("with %s, the slots %v are erased", name, got)
		}
	}
}
