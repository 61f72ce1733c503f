package config

import (
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
)

func TestAChannelWhoseSegmentsNoStoreWouldTakeIsRefused(t *testing.T) {
	now := time.Date(2030, 6, 1, 18, 0, 0, 0, time.UTC)
	with := func(bitrate, later int64) *Cluster {
		c := mustParse(t, example(t))
		ch := *c.Channel("news")
		ch.Name, ch.Segment, ch.Tracks = "long", timeline.NewRatio(10, 1), []Track{{Name: "v", Kind: Video, Bitrate: bitrate}}
		ch.First, ch.End = ch.SlotFrom(now.Add(time.Minute)), Forever
		ch.Changes = []Change{{From: ch.First + 100, Bitrates: [MaxTracks]int64{later}}}
		c.Channels = append(c.Channels, &ch)
		return c
	}
	for name, c := range map[string]struct {
		old, next *Cluster
		refused   bool
	}{
		"it fits":           {mustParse(t, example(t)), with(53e6, 53e6), false},
		"it is added":       {mustParse(t, example(t)), with(54e6, 53e6), true},
		"it grows later":    {with(53e6, 53e6), with(53e6, 54e6), true},
		"it was so already": {with(54e6, 54e6), with(54e6, 54e6), false},
	} {
		if err := CheckChange(c.old, c.next, now); (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), "64.4 MiB") {
			t.Errorf("%s: %v", name, err)
		}
	}
	if CheckWorkable(nil, with(54e6, 54e6), now) == nil {
		t.Error("a first file is not refused")
	}
}

func TestAFeedsBitrateWithNoUnitIsRefused(t *testing.T) {
	for _, c := range []struct {
		track Track
		fits  bool
	}{
		{Track{Kind: Video, Width: 1920, Height: 1080, Bitrate: 20_000}, false},
		{Track{Kind: Video, Width: 1920, Height: 1080, Bitrate: 500_000}, true},
		{Track{Kind: Audio, Bitrate: 384}, false},
		{Track{Kind: Audio, Bitrate: 24_000}, true},
	} {
		ch := &Channel{Epoch: time.Unix(0, 0), Segment: timeline.NewRatio(2, 1), End: 100, Feed: &Feed{}, Tracks: []Track{c.track}}
		if err := CheckWorkable(nil, &Cluster{Channels: []*Channel{ch}}, time.Unix(0, 0)); (err == nil) != c.fits {
			t.Errorf("%s at %d gives %v", c.track.Kind, c.track.Bitrate, err)
		}
	}
}
