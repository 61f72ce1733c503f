package state_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/follower"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/document"
)

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// exampleShare returns a store's share of the example cluster, and a later item for one of its channels, whose source has become late.
func exampleShare(tb testing.TB) (whole follower.Changes, later follower.Item) {
	text, err := os.ReadFile("../../../deploy/cluster.example.yaml")
	must(tb, err)
	file, _, err := document.Split(text, "/etc/lockstep")
	must(tb, err)
	change, err := draft.Seed(file, "format", time.Now())
	must(tb, err)
	s := state.New()
	s.Apply(raftlog.Entry{Revision: 1, Generation: 1, Time: time.Now(), Data: change.Encode()})
	record := *s.Channel(change.Channels[0].Name)
	record.Ahead = -time.Minute
	later.Key = state.ChannelKey(record.Name)
	later.Value, err = json.Marshal(record)
	must(tb, err)
	return s.Changes("ashford-store-1", 0), later
}

func TestAChannelsKeysAreReadOnlyWhenTheyChange(t *testing.T) {
	whole, later := exampleShare(t)
	var stepwise, atOnce state.Share
	must(t, stepwise.Apply(whole))
	before := stepwise.Parsed()
	must(t, stepwise.Apply(follower.Changes{Items: []follower.Item{later}}))
	whole.Items = append(whole.Items, later)
	must(t, atOnce.Apply(whole))

	after := stepwise.Parsed()
	if !reflect.DeepEqual(after, atOnce.Parsed()) || slices.Equal(before, after) {
		t.Error("a share that took the change differs from one that began with it")
	}
	for i := range after {
		if before[i].Ahead != 0 || &before[i].Tracks[0] != &after[i].Tracks[0] {
			t.Errorf("%s was changed in place, or read again", after[i].Name)
		}
	}
}

func TestAShareMissesNoChangeThatNeedsAChannelToBeReadAgain(t *testing.T) {
	for name, edit := range map[string]struct{ key, from, to string }{
		"its keys":     {state.ChannelKey("match-1"), `"slate":false`, `"slate":true`},
		"its ladder":   {state.ChannelKey("match-1"), `"450k"`, `"500k"`},
		"its stage":    {state.ChannelKey("match-1"), `"active"`, `"archived"`},
		"the topology": {state.TopologyKey, `"name":"coralline"`, `"name":"elsewhere"`}, // the channel's order then names no site
	} {
		t.Run(name, func(t *testing.T) {
			whole, _ := exampleShare(t)
			var stepwise, atOnce state.Share
			must(t, stepwise.Apply(whole))
			before := stepwise.Parsed()
			item := &whole.Items[slices.IndexFunc(whole.Items, func(item follower.Item) bool { return item.Key == edit.key })]
			item.Value = bytes.ReplaceAll(item.Value, []byte(edit.from), []byte(edit.to))
			refusal, want := stepwise.Apply(follower.Changes{Items: []follower.Item{*item}}), atOnce.Apply(whole)
			switch {
			case want == nil && reflect.DeepEqual(before, atOnce.Parsed()):
				t.Fatal("the edit changes no channel")
			case fmt.Sprint(refusal) != fmt.Sprint(want):
				t.Errorf("it gives %v, and a share that began with the change gives %v", refusal, want)
			case want == nil && !reflect.DeepEqual(stepwise.Parsed(), atOnce.Parsed()):
				t.Error("a share that took the change differs from one that began with it")
			}
		})
	}
}

func BenchmarkAChangeThatLeavesTheKeys(b *testing.B) {
	whole, later := exampleShare(b)
	var share state.Share
	must(b, share.Apply(whole))
	for b.Loop() {
		must(b, share.Apply(follower.Changes{Items: []follower.Item{later}}))
	}
}
