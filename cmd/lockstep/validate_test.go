package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

func fileWithChannel(keys string) string {
	text := "version: 1\nsource: {name: source, address: 'source:1'}\nsites:\n"
	for _, site := range []string{"a", "b", "c"} {
		text += fmt.Sprintf("  - {name: %s, stores: [{name: %[1]s-store, address: '%[1]s:1', data: d}], encoders: [{name: %[1]s-encoder, address: '%[1]s:2'}]}\n", site)
	}
	text += "regions:\n"
	for _, region := range []string{"north", "south"} {
		text += fmt.Sprintf("  - {name: %s, archive: {dir: %[1]s}, packagers: [{name: %[1]s-1, address: '%[1]s:1', viewers: ':80', data: d}]}\n", region)
	}
	return text + "ladders:\n  sd: [{name: v, kind: video, rate: 25, bitrate: 1M, width: 640, height: 360}]\n" +
		"channels:\n  - {name: news, ladder: sd, start: 2030-01-01T00:00:00Z" + keys + "}\n"
}

func clusterWithChannel(t *testing.T, keys string) *config.Cluster {
	cluster, _, err := config.ParseInherited([]byte(fileWithChannel(keys)), "/cluster")
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

func TestValidateJudgesAChangeByTheChannelsOwnTime(t *testing.T) {
	now := time.Date(2030, 6, 1, 18, 0, 0, 0, time.UTC)
	for ahead, accepted := range map[time.Duration]bool{0: true, 37 * time.Second: false} {
		plan := clusterWithChannel(t, "")
		plan.Channel("news").Ahead = ahead
		err := checkRunning(clusterWithChannel(t, ""), clusterWithChannel(t, ", end: 2030-06-01T18:00:26Z"), plan, now)
		if (err == nil) != accepted {
			t.Errorf("with the source %s ahead, an end in 26 s gives %v", ahead, err)
		}
	}
}

func TestRotatingKeysWithNoRegionURLAreRefusedUnlessTheyRunAlready(t *testing.T) {
	with := func(rotate time.Duration, url string) *config.Cluster {
		cluster := clusterWithChannel(t, "")
		cluster.Channels[0].Protect, cluster.Regions[1].URL = config.Protection{Keys: config.BuiltInKeys, Rotate: rotate}, url
		return cluster
	}
	lacking, named, fixed := with(time.Minute, ""), with(time.Minute, "https://south.example"), with(0, "")
	for i, c := range []struct {
		running, next *config.Cluster
		refused       bool
	}{{nil, lacking, true}, {nil, named, false}, {nil, fixed, false}, {named, lacking, true}, {fixed, lacking, true}, {lacking, lacking, false}} {
		err := config.CheckWorkable(c.running, c.next, time.Unix(0, 0))
		if (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), "give a region the `url`") {
			t.Errorf("case %d: %v", i, err)
		}
	}
}
