package store

import (
	"testing"
	"time"

	"lockstep/internal/cluster/wire"
	"lockstep/test/openbug"
)

// fill sets what the disk takes, and the spans that its last room goes by. One that is not roomy refuses the live slot's upload.
func (h *host) fill(f wire.Fullness) {
	h.trio.cluster.ArchiveSpan = 10
	if h.SetRoom(Room{Fullness: f}); f != wire.Roomy {
		h.Refused(Ref{h.ch, 0, h.ch.SlotAt(h.trio.now.Wall)}, h.trio.now)
	}
}

// keepAtThirdEncoder runs with such disks, while only c's encoder has slot 101.
func (r *trio) keepAtThirdEncoder(d time.Duration, disks ...wire.Fullness) {
	for range d / StateEvery {
		for i, h := range r.hosts {
			st := Statement{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch), Owed: [][]Slots{{{102, 200}}}}
			if i == 2 {
				st.Owed[0][0].From = 101
			}
			h.State(r.ch, st, r.now)
			h.fill(disks[i])
		}
		r.run(StateEvery)
	}
}

func TestAGapNeedsOneDiskThatTakesUploadsAndAnotherThatFetches(t *testing.T) {
	for disks, want := range map[[3]wire.Fullness]string{
		{wire.Pressed, wire.Pressed, wire.Shut}:                "gap",
		{wire.Pressed, wire.FetchesOnly, wire.Shut}:            "gap",
		{wire.Roomy, wire.Shut, wire.FetchesOnly}:              "gap",
		{wire.Roomy, wire.Shut, wire.Shut}:                     "open",
		{wire.FetchesOnly, wire.FetchesOnly, wire.FetchesOnly}: "open",
	} {
		r := afterOneSlot(t)
		if r.keepAtThirdEncoder(7*time.Second, disks[:]...); r.stateOf(101) != want {
			t.Errorf("with disks %v, the slot is %s", disks, r.stateOf(101))
		}
	}
}

func TestADiskThatFailsNowAndThenHoldsUpNoGap(t *testing.T) {
	r := afterOneSlot(t)
	r.hosts = r.hosts[:2]
	for range 4 {
		r.keepAtThirdEncoder(2*StateEvery, wire.Shut, wire.Roomy)
		r.keepAtThirdEncoder(7*StateEvery, wire.Roomy, wire.Roomy)
	}
	if got := r.stateOf(101); got != "gap" {
		t.Errorf("three segments after its end, the slot is %s", got)
	}
}

// The slot leaves the window while all disks are full, and room returns to the holder last.
func TestASlotThatAgedForWantOfRoomWaitsUnlessItHoldsUpTheLastOfIt(t *testing.T) {
	for pair, want := range map[wire.Fullness]string{wire.Roomy: "open", wire.Pressed: "gap"} {
		r := afterOneSlot(t)
		r.keepAtThirdEncoder(30*time.Second, wire.Shut, wire.Shut, wire.Shut)
		if r.keepAtThirdEncoder(5*time.Second, pair, pair, wire.Shut); r.stateOf(101) != want {
			t.Errorf("with two disks at %d, the slot is %s", pair, r.stateOf(101))
		}
	}
}

func TestPressureDoesNotShortenTheWaitForAnOutagesMedia(t *testing.T) {
	r := afterOneSlot(t)
	r.restartAllAfter(40 * time.Second)
	r.keepAtThirdEncoder(15*time.Second, wire.Shut, wire.Shut, wire.Shut)
	if r.keepAtThirdEncoder(15*time.Second, wire.Pressed, wire.Pressed, wire.Shut); r.stateOf(101) != "open" {
		t.Errorf("the slot is %s", r.stateOf(101))
	}
}

// The second store's last file lets it fetch, so it and the first count as a pair.
func TestASlotThatAnEncoderKeptOutlastsRoomAtOneStore(t *testing.T) {
	r := afterOneSlot(t)
	r.keepAtThirdEncoder(30*time.Second, wire.FetchesOnly, wire.FetchesOnly, wire.FetchesOnly)
	if r.keepAtThirdEncoder(6*time.Second, wire.Roomy, wire.FetchesOnly, wire.FetchesOnly); r.stateOf(101) != "open" {
		openbug.Expect(t, "full-stores-agree-on-gaps", "is gap").Errorf("with two disks still full, the slot is %s", r.stateOf(101))
	}
}
