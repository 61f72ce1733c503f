package apply

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/cluster/config"
	"lockstep/internal/cluster/edition"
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

func TestApplyWaitsOutAPackagerThatMayDeleteByThePreviousFile(t *testing.T) {
	read := func(retention, more string) *edition.File {
		f, err := edition.Read([]byte(`
sites:
- {name: a, stores: [{name: a1, address: 'a:1', data: a}]}
- {name: b, stores: [{name: b1, address: 'b:1', data: b}]}
- {name: c, stores: [{name: c1, address: 'c:1', data: c}]}
regions: [{name: north, archive: {dir: n, retention: `+retention+`}, packagers: [{name: p, address: 'p:1', viewers: 'p:2', data: p}]}]
ladders: {l: [{name: v, kind: video, rate: 25, bitrate: 1M, width: 64, height: 64}]}
channels: [{name: news, ladder: l, external: true, start: 2029-01-01T00:00:00Z`+more+`}]`), "/", 1)
		if err != nil {
			t.Fatal(err)
		}
		return f
	}
	for name, c := range map[string]struct {
		next        *edition.File
		took, waits bool
	}{
		"a longer retention": {next: read("48h", ""), waits: true},
		"a channel's own":    {next: read("24h", ", archive_retention: 48h"), waits: true},
		"a hold":             {next: read("24h", ", holds: [{from: 2029-01-02T00:00:00Z, until: 2029-01-03T00:00:00Z}]"), waits: true},
		"one that it took":   {next: read("48h", ""), took: true},
		"another change":     {next: read("24h", ", end: 2039-01-01T00:00:00Z")},
	} {
		change := Change{Running: read("24h", ""), Next: c.next}
		if got := change.mayStillDelete([]Taker{{Name: "p", Took: c.took}}); got != c.waits {
			t.Errorf("%s: it waits: %t", name, got)
		}
	}
}
