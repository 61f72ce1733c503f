package state

import (
	"fmt"
	"testing"

	"lockstep/internal/control/catalog"
	"lockstep/internal/plan/config"
)

const threePackagers = `{"sites":[
 {"name":"a","stores":[{"name":"a","address":"a.invalid:1","data":"/a"}]},
 {"name":"b","stores":[{"name":"b","address":"b.invalid:1","data":"/b"}]},
 {"name":"c","stores":[{"name":"c","address":"c.invalid:1","data":"/c"}]}],
"regions":[{"name":"north","archive":{"dir":"/north"},"packagers":[
 {"name":"p","address":"p.invalid:1","viewers":"p.invalid:2","data":"/p"},
 {"name":"q","address":"q.invalid:1","viewers":"q.invalid:2","data":"/q"},
 {"name":"r","address":"r.invalid:1","viewers":"r.invalid:2","data":"/r"}]}]}`

func withArchived(t testing.TB, count int) *State {
	s := New()
	change := &Change{Topology: &Topology{Document: threePackagers}, Catalog: []catalog.Command{{SetRegion: &catalog.SetRegion{Region: "north"}}}}
	for i := range count {
		change.Channels = append(change.Channels, &Channel{Name: fmt.Sprint("match-", i), Stage: Archived})
	}
	apply(s, change)
	if _, err := s.Topology().Parsed(); err != nil {
		t.Fatal(err)
	}
	return s
}

func TestEachArchivedChannelHasTwoOwnersWhoHearOnlyItsChanges(t *testing.T) {
	const count = 300
	s, cursors := withArchived(t, count), map[string]catalog.Cursor{}
	expect := func(when string, wantListed, wantDeleted int) {
		t.Helper()
		var first, second, deleted int
		for _, packager := range []string{"p", "q", "r"} {
			changes := s.ArchivedChannels(packager, cursors[packager])
			cursors[packager], deleted = changes.Cursor, deleted+len(changes.Deleted)
			for _, ch := range changes.Channels {
				if ch.FirstOwner == packager {
					first++
				} else {
					second++
				}
			}
		}
		if first != wantListed || second != wantListed || deleted != 2*wantDeleted {
			t.Errorf("%s, first owners hear of %d, second owners of %d, and both of %d deletions", when, first, second, deleted)
		}
	}
	expect("at the start", count, 0)
	apply(s, inGroup("news", config.DefaultGroup))
	expect("after a change to another", 0, 0)
	apply(s, &Change{Catalog: []catalog.Command{{Confirm: &catalog.Confirm{Region: "north", Channel: "match-7", Serial: 1}}}})
	expect("after a confirmation", 1, 0)
	apply(s, &Change{Channels: []*Channel{{Name: "match-8", Stage: Deleted}}})
	expect("after a deletion", 0, 1)
}

func BenchmarkArchivedChannels(b *testing.B) {
	s := withArchived(b, 100_000)
	before := s.ArchivedChannels("p", catalog.Cursor{}).Cursor
	apply(s, &Change{Channels: []*Channel{{Name: "final", Stage: Archived}}})
	for name, cursor := range map[string]catalog.Cursor{"whole": {}, "one change": before, "none": s.ArchivedChannels("p", before).Cursor} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				s.ArchivedChannels("p", cursor)
			}
		})
	}
}
