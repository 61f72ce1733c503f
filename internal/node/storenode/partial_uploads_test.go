package storenode

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lockstep/internal/ingest"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
)

func TestPartialUploadsOutlastARestartInTheirOrder(t *testing.T) {
	data, ref := t.TempDir(), store.Ref{Channel: &config.Channel{Name: "news"}, Track: 1, Slot: 7}
	stray := filepath.Join(data, "remnants", ".unfinished")
	var want []string
	for i := range 12 {
		h := ingestHost{&node{}}
		h.partialUploads.open(data)
		if _, err := os.Stat(stray); err == nil {
			t.Fatal("a file that was cut short stays")
		}
		var got []string
		for _, partialUpload := range h.PartialUploads(ref) {
			got = append(got, string(partialUpload))
		}
		if other := (store.Ref{Channel: ref.Channel, Slot: ref.Slot}); !slices.Equal(got, want) || h.PartialUploads(other) != nil {
			t.Fatalf("it has %q; want %q", got, want)
		}
		want = append(want, fmt.Sprint(i))
		must(0, h.KeepPartialUpload(ref, []byte(want[i])))
		must(0, os.WriteFile(stray, nil, 0o600))
	}
}

// movedAt8 is a store that awaits slot 7, and whose later slots are another's.
type movedAt8 struct{}

func (movedAt8) OutOfSight(ref store.Ref) bool           { return ref.Slot >= 8 }
func (movedAt8) AwaitsUpload(ref store.Ref) bool         { return ref.Slot == 7 }
func (movedAt8) LacksLateCopy(store.Ref) bool            { return false }
func (movedAt8) Booking(store.Ref) (bool, time.Duration) { return true, 0 }

func TestPartialUploadsStayForAsLongAsTheyMayBeNeeded(t *testing.T) {
	const rounds = 5
	data, ch := t.TempDir(), &config.Channel{Name: "news"}
	l := &lineup{cluster: &config.Cluster{Retention: rounds * policy.ReleaseEvery}, byID: map[uint64]channel{ch.ID(): {Channel: ch}}}
	h, slots := ingestHost{&node{}}, []int64{ingest.WholeTrack, 6, 7, 8}
	h.partialUploads.open(data)
	for _, version := range []string{"a", "b"} {
		for _, slot := range slots {
			must(0, h.KeepPartialUpload(store.Ref{Channel: ch, Slot: slot}, []byte(version)))
		}
	}
	h.partialUploads.open(data)
	expect := func(want string) {
		t.Helper()
		for key, numbers := range h.partialUploads.spent(l, movedAt8{}) {
			h.partialUploads.remove(key, numbers)
		}
		var got string
		for _, slot := range slots {
			got += fmt.Sprintf("%s", h.PartialUploads(store.Ref{Channel: ch, Slot: slot}))
		}
		if got != want {
			t.Fatalf("slots %v have %s; want %s", slots, got, want)
		}
	}
	for range rounds {
		expect("[b][][a b][a b]")
	}
	expect("[b][][a b][]")
	clear(l.byID) // the channel is archived, and a backlog may yet come
	for range rounds {
		expect("[][][a b][]")
	}
	if expect("[][][][]"); len(must(os.ReadDir(h.partialUploads.dir))) != 0 {
		t.Error("files are left")
	}
}

// gapsBelow is a store whose slots are decided. Those below it are gaps with no late copy.
type gapsBelow int64

func (gapsBelow) OutOfSight(store.Ref) bool               { return false }
func (gapsBelow) AwaitsUpload(store.Ref) bool             { return false }
func (n gapsBelow) LacksLateCopy(ref store.Ref) bool      { return ref.Slot < int64(n) }
func (gapsBelow) Booking(store.Ref) (bool, time.Duration) { return true, 0 }

func TestTheNewestPartialUploadsOfGapsWaitForTheirBacklogs(t *testing.T) {
	ch, h := &config.Channel{Name: "news", ArchiveRetention: 3 * policy.ReleaseEvery}, ingestHost{&node{}}
	l := &lineup{cluster: &config.Cluster{Regions: make([]config.Region, 1)}, byID: map[uint64]channel{ch.ID(): {Channel: ch}}}
	all := &h.partialUploads
	all.open(t.TempDir())
	for slot := range int64(4) {
		must(0, h.KeepPartialUpload(store.Ref{Channel: ch, Slot: slot}, []byte("frames")))
	}
	expectSpent := func(when string, want ...int64) {
		t.Helper()
		var got []int64
		for key := range all.spent(l, gapsBelow(3)) {
			got = append(got, key.slot)
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("%s, slots %v are spent; want %v", when, got, want)
		}
	}
	expectSpent("at first", 3)
	all.sizes[3] = maxForBacklogs - leastFileRoom
	expectSpent("with no more room", 0, 3)
	expectSpent("until the recording expires", 0, 3)
	expectSpent("after that", 0, 1, 2, 3)
}

// unbooked is a store whose plan has none of the slots. They all end in so long.
type unbooked time.Duration

func (unbooked) OutOfSight(store.Ref) bool                 { return false }
func (unbooked) AwaitsUpload(store.Ref) bool               { return false }
func (unbooked) LacksLateCopy(store.Ref) bool              { return false }
func (u unbooked) Booking(store.Ref) (bool, time.Duration) { return false, time.Duration(u) }

func TestHeldSubtitlesFollowTheirTrackThroughChangesOfPlan(t *testing.T) {
	plan := func(names ...string) (*config.Channel, *lineup) {
		ch := &config.Channel{Name: "news", Gate: config.GateAt(outcome.Corrected)}
		for _, name := range names {
			ch.Tracks = append(ch.Tracks, config.Track{Name: name, Kind: config.Text})
		}
		return ch, &lineup{cluster: &config.Cluster{Retention: time.Hour}, byID: map[uint64]channel{ch.ID(): {Channel: ch}}}
	}
	h, data := ingestHost{&node{}}, t.TempDir()
	all := &h.partialUploads
	all.open(data)
	ch, l := plan("en")
	must(0, h.KeepPartialUpload(store.Ref{Channel: ch, Slot: 7}, []byte("Hello")))
	all.open(data)
	for _, names := range [][]string{{"en"}, {"en"}, {"nl", "en"}, {"nl"}, {"de", "nl", "en"}} {
		_, l = plan(names...)
		var got, want string
		for range 2 {
			all.offerText(l, nil, func(ch channel, ref store.Ref) error {
				got += fmt.Sprintf("%s: %s", ch.Tracks[ref.Track].Name, h.PartialUploads(ref))
				return nil
			})
		}
		if slices.Contains(names, "en") {
			want = "en: [Hello]"
		}
		if spent := all.spent(l, unbooked(time.Second)); got != want || len(spent) != 0 {
			t.Errorf("with the tracks %v, the store is offered %q, and %v are spent; want %q", names, got, spent, want)
		}
	}
	if len(all.spent(l, unbooked(0))) != 1 {
		t.Error("they outlast their slot")
	}
}
