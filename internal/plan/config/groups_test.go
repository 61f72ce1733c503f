package config

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"lockstep/internal/outcome"
)

const twoGroups = `
sites:
- {name: a, stores: [{name: a1, address: 'a1:1', data: d}, {name: a2, group: new, address: 'a2:1', data: d}]}
- {name: b, stores: [{name: b1, address: 'b1:1', data: d}, {name: b2, group: new, address: 'b2:1', data: d}]}
- {name: c, stores: [{name: c1, address: 'c1:1', data: d}, {name: c2, group: new, address: 'c2:1', data: d}]}
regions:
- {name: n, archive: {dir: n}, packagers: [{name: p1, address: 'p1:1', viewers: ':2', data: d}, {name: p2, group: new, address: 'p2:1', viewers: ':2', data: d}]}
ladders: {l: [{name: v, kind: video, rate: 25, bitrate: 1M, width: 64, height: 64}]}
channels:
- {name: stays, ladder: l, external: true, start: 2029-01-01T00:00:00Z}
- {name: goes, ladder: l, external: true, start: 2029-01-01T00:00:00Z, MORE}
`

const moveAtNoon = "moves: [{to: new, from: 2030-01-01T12:00:00Z}]"

var noon = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)

func withGoes(t *testing.T, more string) *Cluster {
	t.Helper()
	c, err := Parse([]byte(strings.Replace(twoGroups, "MORE", more, 1)), "/")
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestAChannelMovesOneSiteAtATime(t *testing.T) {
	c := withGoes(t, moveAtNoon)
	if again, err := Parse(Marshal(c), "/"); err != nil || !reflect.DeepEqual(again, c) {
		t.Errorf("it does not survive Marshal: %v", err)
	}
	for i, want := range []VoterSet{{"a1", "b1", "c1"}, {"a2", "b1", "c1"}, {"a2", "b2", "c1"}, {"a2", "b2", "c2"}} {
		if got := c.VoterSets(c.Channels[1:], noon.Add(time.Duration(i-1)*StoreChangeSpacing))[0]; got != want {
			t.Errorf("step %d has %v, want %v", i, got, want)
		}
	}
	for node, want := range map[string][3]int{"a1": {2, 6, 2}, "a2": {1, 6, 1}, "p1": {1, 3, 0}, "p2": {1, 6, 0}} {
		if s := c.ShareOf(node); [3]int{len(s.Channels), len(s.Stores), len(s.Packagers)} != want {
			t.Errorf("%s has the share %+v, want the counts %v", node, s, want)
		}
	}
}

func TestStoresOfTwoGroupsAreLinkedOnlyByAChannelThatBothVoteOn(t *testing.T) {
	for _, c := range []struct {
		gate     Gate
		assigned Assignments
		want     map[string]string
	}{
		{Gate{}, Assignments{Owners: []OwnerAssignment{{Packagers: [2]string{"p2"}}}}, map[string]string{"a1": "a1 b1 c1 a2", "b2": "b1 a2 b2 c2"}},
		{Gate{}, Assignments{Stores: []Assignment{{Site: 0, From: noon, Store: "a2"}}}, map[string]string{"b1": "a1 b1 c1 a2 b2", "a2": "a1 b1 c1 a2 b2 c2", "b2": "b1 a2 b2 c2"}},
		{GateAt(outcome.Recorded), Assignments{Stores: []Assignment{{Site: 0, From: noon, Store: "a2"}}}, map[string]string{"b2": "a1 b1 c1 a2 b2 c2"}},
	} {
		cluster := *withGoes(t, "")
		goes := *cluster.Channels[1]
		goes.Assigned = cluster.Resolve(c.assigned)
		cluster.Channels, cluster.Gate = []*Channel{&goes}, c.gate
		cluster.Place()
		for node, want := range c.want {
			var names []string
			for _, s := range cluster.ShareOf(node).Stores {
				names = append(names, s.Name)
			}
			if got := strings.Join(names, " "); got != want {
				t.Errorf("with %+v, %s deals with %s, want %s", c.assigned, node, got, want)
			}
		}
	}
}

func TestOnlyAMoveThatIsAheadChangesAChannelsGroup(t *testing.T) {
	for _, c := range []struct {
		was, is string
		at      time.Duration // after noon
		allowed bool
	}{
		{"", moveAtNoon, -time.Minute, true},
		{"", moveAtNoon, 0, false},
		{moveAtNoon, "", -time.Minute, true},
		{moveAtNoon, "", 10 * time.Second, false},
		{"", "group: new", 0, false},
		{"", "group: new", -2 * 365 * 24 * time.Hour, false},
		{moveAtNoon, "group: new", 5 * time.Minute, false},
		{moveAtNoon, "group: new", time.Hour, true},
	} {
		if err := CheckChange(withGoes(t, c.was), withGoes(t, c.is), noon.Add(c.at)); (err == nil) != c.allowed {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestMistakesInGroupsAreNamed(t *testing.T) {
	for _, c := range [][3]string{
		{"MORE", "group: nwe", "group nwe has no store at a"},
		{"p2, group: new", "p2", "group new has no packager in n"},
		{"MORE", "moves: [{to: default, from: 2030-01-01T12:00:00Z}]", "is in group default by then"},
		{"MORE", "moves: [{to: new, from: 2028-01-01T12:00:00Z}]", "after the channel's start"},
		{"MORE", "moves: [{to: new, from: 2030-01-01T12:00:00Z}, {to: default, from: 2030-01-01T12:01:00Z}]", "after the move before it"},
		{"{name: b1,", "{name: b0, from: 2030-01-01T12:00:10Z, address: 'b0:1', data: d}, {name: b1,", "changes a store too close"},
	} {
		text := strings.Replace(strings.Replace(twoGroups, c[0], c[1], 1), "MORE", moveAtNoon, 1)
		if _, err := Parse([]byte(text), "/"); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%q gives %v", c[1], err)
		}
	}
}
