package packagernode

import (
	"log/slog"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

func TestHaltsAreReadBackOnlyForTheirClusterAndTimeline(t *testing.T) {
	dir := t.TempDir()
	open := func(cluster string) *haltFile { return openHaltFile(dir, cluster, slog.New(slog.DiscardHandler)) }
	channel := func(name string, segment int64) *config.Channel {
		return &config.Channel{Name: name, Epoch: time.Unix(0, 0), Segment: timeline.NewRatio(segment, 1), Tracks: []config.Track{{Name: "v"}}}
	}
	news, sport := channel("news", 2), channel("sport", 2)
	for _, ch := range []*config.Channel{news, sport} {
		if err := open("ours").save([]*config.Channel{ch}); err != nil {
			t.Fatal(err)
		}
	}
	ours, theirs := open("ours").atStart(), open("theirs").atStart()
	if !ours(news) || !ours(sport) || ours(channel("film", 2)) || ours(channel("news", 4)) || theirs(news) {
		t.Errorf("the file has %q", open("ours").lines)
	}
}
