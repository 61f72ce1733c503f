package apply

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/control/edition"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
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
	for _, isOutgoing := range []bool{true, false} {
		err := refuseOutgoing(store.Status{Channels: []store.ChannelStatus{{Name: "news", Outgoing: isOutgoing}, {Name: "other", Outgoing: true}}}, lost)
		if (err != nil) != isOutgoing {
			t.Errorf("it stands in: %v; the refusal is %v", isOutgoing, err)
		}
	}
}

func TestApplyWaitsOutAPackagerThatMayDeleteByThePreviousFile(t *testing.T) {
	for name, c := range map[string]struct {
		next        *edition.File
		took, waits bool
	}{
		"a longer retention": {next: read(t, "48h", ""), waits: true},
		"a channel's own":    {next: read(t, "24h", ", archive_retention: 48h"), waits: true},
		"a hold":             {next: read(t, "24h", ", holds: [{from: 2029-01-02T00:00:00Z, until: 2029-01-03T00:00:00Z}]"), waits: true},
		"one that it took":   {next: read(t, "48h", ""), took: true},
		"another change":     {next: read(t, "24h", ", end: 2039-01-01T00:00:00Z")},
	} {
		change := Change{Running: read(t, "24h", ""), Next: c.next}
		if got := change.mayStillDelete([]Taker{{Name: "p", Took: c.took}}); got != c.waits {
			t.Errorf("%s: it waits: %t", name, got)
		}
	}
}

// read returns a file with an archive's retention, and more keys for its one channel.
func read(t *testing.T, retention, more string) *edition.File {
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

func TestAChangeFromAStaleCopyIsKnownByWhatItWouldUndo(t *testing.T) {
	const end, laterEnd = ", end: 2039-01-01T00:00:00Z", ", end: 2040-01-01T00:00:00Z"
	const match = "}, {name: match, ladder: l, external: true, start: 2039-01-01T00:00:00Z"
	hold := func(day string) string {
		return ", holds: [{from: 2029-01-" + day + "T00:00:00Z, until: 2029-01-09T00:00:00Z}]"
	}
	withPackager := func(f *edition.File) *edition.File {
		north := &f.Cluster().Regions[0]
		north.Packagers = append(north.Packagers, config.Packager{Name: "q"})
		return f
	}
	withFolder := func(f *edition.File) *edition.File {
		f.Cluster().Sites[0].Stores[0].Data = "/big"
		return f
	}
	for name, c := range map[string]struct {
		running, next *edition.File
		undoes        string
	}{
		"the copy is current":           {read(t, "24h", ""), read(t, "48h", end), ""},
		"a channel was added":           {read(t, "24h", match), read(t, "48h", ""), "channel match"},
		"an end was given":              {read(t, "24h", end), read(t, "48h", ""), "channel news"},
		"the retention was raised":      {read(t, "48h", ""), read(t, "24h", end), "the nodes, regions or tuning"},
		"another key of the channel":    {read(t, "24h", end), read(t, "24h", ", archive_retention: 48h"), "channel news"},
		"another hold":                  {read(t, "24h", hold("02")), read(t, "24h", hold("03")), "channel news"},
		"a packager was added":          {withPackager(read(t, "24h", "")), read(t, "48h", ""), "the nodes, regions or tuning"},
		"hosts have their own folders":  {withFolder(read(t, "24h", "")), read(t, "48h", ""), ""},
		"it keeps it, and changes more": {read(t, "24h", end), read(t, "24h", end+hold("02")), ""},
		"the new file keeps it":         {read(t, "24h", match), read(t, "48h", match), ""},
		"or changes it again":           {read(t, "24h", end), read(t, "24h", laterEnd), ""},
	} {
		change := Change{Running: c.running, Next: c.next}
		if got := change.Undoes(read(t, "24h", "")); got != c.undoes {
			t.Errorf("%s: it undoes %q", name, got)
		}
	}
}

func TestAStoreIsNotRemovedBeforeAnArchiveHasItsSlots(t *testing.T) {
	moved := time.Unix(1000, 0) // slot 500
	old, successor := config.Store{Name: "old", Until: moved}, config.Store{Name: "new", From: moved}
	running := &config.Cluster{Channels: []*config.Channel{{Name: "news", Epoch: time.Unix(0, 0), Segment: timeline.NewRatio(2, 1), End: config.Forever}}}
	running.Sites[0].Stores = []config.Store{old, successor}
	for name, c := range map[string]struct {
		store         config.Store
		archived, top timeline.Slot
		refused       bool
	}{
		"the archives are behind":     {old, 490, 500, true},
		"they have its slots":         {old, 500, 520, false},
		"its move is yet to come":     {successor, 390, 400, false},
		"its channel has had no slot": {old, 0, 0, false},
	} {
		status := store.Status{Channels: []store.ChannelStatus{{Name: "news", Archived: c.archived, Top: c.top}}}
		if err := refuseUnarchived(running, c.store, status, []string{"news"}); (err != nil) != c.refused {
			t.Errorf("%s: the refusal is %v", name, err)
		}
	}
}

func TestAStoreIsNotRemovedWhileTooFewArchivesHaveItsSlots(t *testing.T) {
	moved := time.Unix(1000, 0) // slot 500
	old := config.Store{Name: "old", Until: moved}
	running := &config.Cluster{Channels: []*config.Channel{{Name: "news", Epoch: time.Unix(0, 0), Segment: timeline.NewRatio(2, 1), End: config.Forever}}}
	running.Sites[0].Stores = []config.Store{old, {Name: "new", From: moved}}
	for lead, refused := range map[int64]bool{20: false, 21: true} {
		status := store.Status{Channels: []store.ChannelStatus{{Name: "news", Archived: 520, ArchiveLead: lead, Top: 520}}}
		if err := refuseUnarchived(running, old, status, []string{"news"}); (err != nil) != refused {
			t.Errorf("with one archive %d slots ahead, the refusal is %v", lead, err)
		}
	}
}

func TestAChangeFromAStaleCopyDoesNotPutAnAddressBack(t *testing.T) {
	copied := read(t, "24h", "")
	change := Change{Running: read(t, "1440m", ""), Next: read(t, "48h", "")}
	change.Running.Replaced = []string{copied.Text}
	change.Running.Cluster().Sites[0].Stores[0].Address = "spare:1"
	if change.Undoes(copied) == "" {
		t.Error("the store's old address goes unnoticed")
	}
	change.Next.Cluster().Sites[0].Stores[0].Address = "spare:1"
	if undone := change.Undoes(copied); undone != "" {
		t.Errorf("a file that keeps the new address undoes %s", undone)
	}
}
