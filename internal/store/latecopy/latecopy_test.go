package latecopy

import (
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/store/comparison"
	"lockstep/internal/store/gate"
	"lockstep/internal/store/loans"
	"lockstep/internal/store/retention"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/slots/slotstest"
	"lockstep/internal/store/supply"
)

const first = slotstest.First

// withGap returns a track whose first slot is a gap, and a copy of that slot. Its init segment is not here yet.
func withGap(t *testing.T) (*slotstest.Rig, *Track, slots.Copy) {
	r := slotstest.New(t)
	disk, encoders := retention.NewDisk(r.Book), supply.New(r.Channel, new(supply.Shared))
	ch := NewKeeper(r.Book, new(gate.Gate), new(loans.Book)).Add(encoders, disk.Add(r.Channel))
	r.Track.Enter(first, first+1, outcome.Choice{}, false)
	r.Sync()
	c := slotstest.Copy("late", 1)
	c.Init = outcome.DigestOf([]byte("moov"))
	return r, ch.Follow(r.Track, comparison.New(encoders, new(anchor.Voter))), c
}

func TestALateCopyIsKeptOnlyWithItsInitSegment(t *testing.T) {
	r, track, c := withGap(t)
	for _, playable := range []bool{false, true} {
		track.Keep(first, c, true)
		held, retained := track.HasCopy(first, c), len(r.Media.Slots(1)) > 0
		if held != playable || retained != playable {
			t.Errorf("playable: %v; held: %v; its file is retained: %v", playable, held, retained)
		}
		track.KeepNamed(c.Init, []byte("moov"))
	}
}

func TestAGapTakesLateCopiesAtAnyAge(t *testing.T) {
	r, track, _ := withGap(t)
	gap, undecided := track.Takes(first), track.Takes(first+1)
	r.Run(r.Cluster.Retention + r.Segment)
	if !gap || undecided || !track.Takes(first) {
		t.Errorf("a gap: %v; an undecided slot: %v; an expired gap: %v", gap, undecided, track.Takes(first))
	}
}
