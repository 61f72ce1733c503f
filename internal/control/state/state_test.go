package state

import (
	"bytes"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"

	"lockstep/internal/control/catalog"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

var noon = time.Date(2030, 6, 1, 12, 0, 0, 0, time.UTC)

func apply(s *State, c *Change) Outcome {
	return Outcome(s.Apply(raftlog.Entry{Revision: s.Revision() + 1, Generation: 1, Time: noon, Data: c.Encode()}))
}

// seeded returns a state with a store in each of two groups. Its topology is none that the parser would take.
func seeded() *State {
	s := New()
	apply(s, &Change{Topology: &Topology{Document: `{"sites":[{"name":"a","stores":[{"name":"first"},{"name":"second","group":"two"}]}]}`}})
	return s
}

func inGroup(name, group string) *Change {
	return &Change{Channels: []*Channel{{Name: name, Stage: Active, Keys: `{"from a later version":1}`, Tags: []string{GroupTag(group)}}}}
}

func snapshot(t testing.TB, s *State) []byte {
	var b bytes.Buffer
	if err := s.Snapshot()(&b); err != nil {
		t.Fatal(err)
	}
	return b.Bytes()
}

func TestAChangeIsMadeWholeOrNotAtAll(t *testing.T) {
	s := seeded()
	change := inGroup("news", "two")
	change.Takedowns, change.Revoked = []config.Takedown{{Channel: "news", To: 1}}, []string{"maria"}
	change.Catalog = []catalog.Command{{SetRegion: &catalog.SetRegion{Region: "north"}}, {Confirm: &catalog.Confirm{Region: "nowhere"}}}
	refused := apply(s, change)
	change.Catalog, change.Conditions = change.Catalog[:1], map[string]uint64{TopologyKey: 1, ChannelKey("news"): 7}
	stale := apply(s, change)
	regions := 0
	s.ReadCatalog(func(c *catalog.State) { regions = len(c.Regions) })
	if refused[:len(Refused)] != Refused || stale != Stale || regions > 0 || len(s.Changes("second", 1).Items) > 0 {
		t.Errorf("got %q and %q, with %d regions and the items %v", refused, stale, regions, s.Changes("second", 1).Items)
	}
	change.Conditions[ChannelKey("news")] = 0
	if got := apply(s, change); got != Done || s.Channel("NEWS") == nil || s.TakedownCount() != 1 {
		t.Errorf("a change that this version could not validate is %s", got)
	}
}

func TestANodeIsSentOnlyItsOwnChanges(t *testing.T) {
	s := seeded()
	apply(s, inGroup("news", "two"))
	apply(s, inGroup("sport", "two"))
	at := s.Revision()
	apply(s, inGroup("news", config.DefaultGroup))
	for i := range maxRecent + 1 {
		apply(s, inGroup(fmt.Sprint("match-", i%10), config.DefaultGroup))
	}
	if got := s.Changes("second", at); got.Whole || len(got.Items) != 1 || got.Items[0].Key != "channel/news" || len(got.Items[0].Value) > 0 {
		t.Errorf("the node that a channel has left is sent %+v", got)
	}
	if got := s.Changes("first", at); !got.Whole || len(got.Items) != 2+11 {
		t.Errorf("a node that is further behind than its tag remembers is sent %d items", len(got.Items))
	}

	restored := New()
	if err := restored.Restore(bytes.NewReader(snapshot(t, s))); err != nil {
		t.Fatal(err)
	}
	if missed, current := restored.Changes("second", at), restored.Changes("second", at+1); !missed.Whole || current.Whole || len(current.Items) > 0 {
		t.Errorf("after a restore, a node that is behind is sent %+v, and one that is not %+v", missed, current)
	}
}

func TestASnapshotIsOfWhenItWasTaken(t *testing.T) {
	s := seeded()
	apply(s, inGroup("news", "two"))
	want, write := snapshot(t, s), s.Snapshot()
	later := inGroup("news", config.DefaultGroup)
	later.Events, later.Receipt = []*Event{{Kind: document.Channel, Name: "news"}}, &Receipt{Key: "k"}
	later.Applied, later.Ladders = &Applied{Parts: map[string]document.Document{"ladder/hd": "[]"}}, map[string]document.Document{"hd": "[]"}
	later.Catalog = []catalog.Command{{SetRegion: &catalog.SetRegion{Region: "north"}}}
	apply(s, later)
	var got bytes.Buffer
	if err := write(&got); err != nil || !bytes.Equal(got.Bytes(), want) {
		t.Errorf("a later change shows in it: %v", err)
	}
	if s.Restore(bytes.NewReader(want[:len(want)-1])) == nil || s.Receipt("k") == nil {
		t.Error("a snapshot that was cut short was restored")
	}
}

func TestARecoveryStopsDeleting(t *testing.T) {
	s := seeded()
	s.Apply(raftlog.Entry{Revision: 2, Generation: 2, Time: noon})
	var share Items
	for _, item := range s.Changes("first", 1).Items {
		_ = share.Put(item)
	}
	if !share.Catalog().Suspended {
		t.Error("a node is not told to stop")
	}
}

func TestTheOldestHistoryAndReceiptsAreDropped(t *testing.T) {
	s := New()
	for i := range MaxHistory + 2 {
		s.history.add(&Event{Revision: uint64(i + 1), Kind: document.Channel, Name: []string{"old", "new"}[min(i, 1)]})
	}
	for i := range MaxReceipts + 1 {
		s.receipts.add(&Receipt{Key: fmt.Sprint(i)})
	}
	if kept := s.History(document.Channel, "new", 0); len(kept) != MaxHistory || kept[0].Revision != 3 || len(s.history.bySubject) != 1 || s.Receipt("0") != nil || s.Receipt("1") == nil {
		t.Errorf("%d events are kept, from revision %d", len(kept), kept[0].Revision)
	}
}

// FuzzApply checks that any entry leaves a state that can be served, and that a snapshot keeps.
func FuzzApply(f *testing.F) {
	f.Add(string(document.Of(inGroup("news", "two"))))
	f.Add(`{"channels": [{"name": "x", "tags": ["share:everyone", "a", "a"]}, {"name": "X"}], "takedowns": [{"channel": "x"}], "pause": 1}`)
	f.Add(`{"topology": {"document": [1]}, "events": [{}], "applied": {}, "receipt": {}, "catalog": [{}], "ladders": {"hd": null}}`)
	f.Fuzz(func(t *testing.T, text string) {
		s, restored := seeded(), New()
		s.Apply(raftlog.Entry{Revision: 2, Generation: 1, Time: noon, Data: append([]byte{changeVersion}, s2.Encode(nil, []byte(text))...)})
		_ = new(Share).Apply(s.Changes("second", 0))
		_ = restored.Restore(bytes.NewReader([]byte(text)))
		if err := restored.Restore(bytes.NewReader(snapshot(t, s))); err != nil || !bytes.Equal(snapshot(t, restored), snapshot(t, s)) {
			t.Errorf("it is restored differently: %v", err)
		}
	})
}

func TestAnOverviewAfterARevisionHasOnlyTheChannelsThatChanged(t *testing.T) {
	s := seeded()
	apply(s, inGroup("old", ""))
	apply(s, inGroup("gone", ""))
	after := s.Revision()
	apply(s, inGroup("new", ""))
	apply(s, &Change{Channels: []*Channel{{Name: "gone", Stage: Deleted}}})
	has := map[string]bool{}
	for _, item := range s.Overview(after, nil) {
		has[item.Key] = len(item.Value) > 0
	}
	if !maps.Equal(has, map[string]bool{TopologyKey: true, ChannelKey("new"): true, ChannelKey("gone"): false}) {
		t.Errorf("it has %v", has)
	}
}
