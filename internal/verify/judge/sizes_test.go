package judge

import "testing"

func TestALargeChannelDoesNotStandForSmallOnesWithTheSameTrackNames(t *testing.T) {
	large, small := Channel{Tracks: []Track{{Name: "720p", Bitrate: 8000}}}, Channel{Tracks: []Track{{Name: "720p", Bitrate: 80}}}
	tr := trial{
		record: &Record{Cluster: Cluster{Channels: []Channel{large, small, small}}}, report: &Report{Seconds: 10},
		sizes: map[rendition]*sizes{{"720p", 8000}: {100_000, 100}, {"720p", 80}: {20, 2}},
	}
	got := tr.published()
	if got != 10_200 {
		t.Errorf("published %d bytes, want 10200", got)
	}
}
