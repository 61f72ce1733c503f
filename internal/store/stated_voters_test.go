package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

func TestAStoreStatesWhoVotesAndNotWhoIsPlannedTo(t *testing.T) {
	r := afterOneSlot(t)
	a, a2 := r.hosts[0], r.moveFirstSite(106)
	r.play(101, 112)
	before, _ := a.Reply(r.ch)
	if want := (config.Tenures{{From: config.Always, To: config.Forever, Store: "a"}}); !slices.Equal(before.Voters.Stores, want) {
		t.Errorf("while the new store is down the voters are %v", before.Voters)
	}
	r.join(a2)
	r.play(112, 120)
	for _, h := range []*host{a, a2} {
		after, _ := h.Reply(r.ch)
		stated := after.Voters.Stores
		if after.Voters.Number <= before.Voters.Number || stated.At(111).Store != "a" || stated.At(119).Store != "a2" {
			t.Errorf("%s states %v", h.name, after.Voters)
		}
	}
}

// The new group is down, and the feed is lost at every site from slot 140.
func TestOutgoingVotersGiveUpOnlyWhatTheEncodersSentNowhereElse(t *testing.T) {
	for onlyFrom, wantGap := range map[timeline.Slot]bool{130: true, 1000: false} {
		r := afterOneSlot(t)
		r.addLateGroup()
		r.play(101, 140)
		for end := r.now.Mono + 20*time.Second; r.now.Mono < end; r.run(StateEvery) {
			for _, h := range r.hosts {
				h.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch), OnlyHereFrom: onlyFrom}, r.now)
			}
		}
		for _, n := range []timeline.Slot{140, 145} {
			if got := r.stateOf(n); (got == "gap") != wantGap {
				t.Errorf("with nothing sent elsewhere from slot %d, slot %d is %s", onlyFrom, n, got)
			}
		}
	}
}
