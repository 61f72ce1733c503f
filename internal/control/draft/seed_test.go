package draft_test

import (
	"os"
	"reflect"
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

func TestASeededStoreFollowsWhatItsFileSays(t *testing.T) {
	text, err := os.ReadFile("../../../deploy/cluster.example.yaml")
	if err != nil {
		t.Fatal(err)
	}
	file, _, err := document.Split(text, "/etc/lockstep")
	if err != nil {
		t.Fatal(err)
	}
	change, err := draft.Seed(file, "format", time.Now())
	if err != nil {
		t.Fatal(err)
	}
	s := state.New()
	for i, want := range []state.Outcome{state.Done, state.Stale} {
		got := state.Outcome(s.Apply(raftlog.Entry{Revision: uint64(i + 1), Generation: 1, Time: time.Now(), Data: change.Encode()}))
		if got != want {
			t.Fatalf("seed %d is %s, want %s", i+1, got, want)
		}
	}
	var share state.Share
	err = share.Apply(s.Changes("ashford-store-1", 0))
	if err != nil {
		t.Fatal(err)
	}
	want, _ := config.Parse(text, "/etc/lockstep")
	want.Edition = 2
	for _, ch := range want.Channels {
		ch.Creation = config.Creation{Edition: 1, Voters: config.VoterSet{"ashford-store-1", "brennan-point-store-1", "coralline-store-1"}}
	}
	want.Place()
	if got := share.Cluster(want); !reflect.DeepEqual(got, want) {
		t.Errorf("the share is\n%s\nand the file\n%s", config.Marshal(got), config.Marshal(want))
	}
}
