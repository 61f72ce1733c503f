package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/loans"
)

// fill sets what the disk takes, and the spans that its last room goes by. One that is not roomy refuses the live slot's upload.
func (h *host) fill(f wire.Fullness) {
	h.trio.cluster.ArchiveSpan = 10
	if h.SetRoom(Room{Fullness: f}); f != wire.Roomy && !h.unfed {
		h.Refused(Ref{Channel: h.ch, Track: 0, Slot: h.ch.SlotAt(h.now.Wall)}, h.now)
	}
}

// keepAtThirdEncoder runs with such disks, while only c's encoder has slot 101.
func (r *trio) keepAtThirdEncoder(d time.Duration, disks ...wire.Fullness) {
	for range d / StateEvery {
		for i, h := range r.hosts {
			st := ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch), Pending: [][]Slots{{{From: 102, To: 200}}}}
			if i == 2 {
				st.Pending[0][0].From = 101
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
		r.hosts[2].unfed = true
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
		t.Errorf("with two disks still full, the slot is %s", r.stateOf(101))
	}
}

// The third store's disk fills and stops its votes before it can say so.
func TestFullStoresWaitForOneThatFellSilentAtOnce(t *testing.T) {
	r := afterOneSlot(t)
	r.hosts = r.hosts[:2]
	if r.keepAtThirdEncoder(25*time.Second, wire.FetchesOnly, wire.FetchesOnly); r.stateOf(101) != "open" {
		t.Errorf("the slot is %s", r.stateOf(101))
	}
}

func TestASiteThatWentWithRoomIsNotWaitedFor(t *testing.T) {
	r, pending := afterOneSlot(t), []Slots{{From: 101, To: 109}, {From: 110, To: 200}}
	r.hosts = r.hosts[:2]
	r.loseAtThePair(12*time.Second, wire.Roomy, pending...)
	if r.loseAtThePair(12*time.Second, wire.Shut, pending...); r.stateOf(109) != "gap" {
		t.Errorf("the slot is %s", r.stateOf(109))
	}
}

// Both stores of the pair restart after the slot has left the window. The slots of their outage get the long wait, and it does not.
func TestASlotThatWaitedForRoomIsNoOutageAfterARestart(t *testing.T) {
	for name, c := range map[string]struct {
		hosts      int
		pair       wire.Fullness
		checkpoint bool
	}{
		"the third is up and full": {3, wire.Pressed, false},
		"from a checkpoint":        {3, wire.Pressed, true},
		"the third has gone":       {2, wire.Pressed, false},
		"and the pair has room":    {2, wire.Roomy, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := afterOneSlot(t)
			r.hosts[2].unfed = true
			r.keepAtThirdEncoder(30*time.Second, wire.Shut, wire.Shut, wire.Shut)
			for _, h := range r.hosts {
				h.commits.CheckpointDue = c.checkpoint
			}
			if r.keepAtThirdEncoder(time.Second, wire.Shut, wire.Shut, wire.Shut); r.stateOf(101) != "open" {
				t.Fatalf("before the restart, the slot is %s", r.stateOf(101))
			}
			r.hosts = r.hosts[:c.hosts]
			r.restartAllAfter(2 * time.Second)
			if r.keepAtThirdEncoder(15*time.Second, c.pair, c.pair, wire.Shut); r.stateOf(101) != "gap" {
				t.Errorf("the slot is %s", r.stateOf(101))
			}
		})
	}
}

func TestASlotThatWaitedForRoomDoesNotHoldUpAPressedPairThoughItsSiteHasRoom(t *testing.T) {
	r := afterOneSlot(t)
	if r.keepAtThirdEncoder(30*time.Second, wire.Shut, wire.Shut, wire.Shut); r.stateOf(101) != "open" {
		t.Fatalf("while the disks are full, the slot is %s", r.stateOf(101))
	}
	if r.keepAtThirdEncoder(15*time.Second, wire.Pressed, wire.Pressed, wire.Roomy); r.stateOf(101) != "gap" {
		t.Errorf("the slot is %s", r.stateOf(101))
	}
}

// loseAtThePair runs with c's disk shut. Its encoder has every slot from 101, and the others only those pending.
func (r *trio) loseAtThePair(d time.Duration, pair wire.Fullness, pending ...Slots) {
	for range d / StateEvery {
		for i, h := range r.hosts {
			st := ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch), Pending: [][]Slots{pending}}
			if h.fill(pair); i == 2 {
				st.Pending[0] = []Slots{{From: 101, To: 200}}
				h.fill(wire.Shut)
			}
			h.State(r.ch, st, r.now)
		}
		r.run(StateEvery)
	}
}

// The slots before and after the restart stand alike in all else.
func TestSlotsThatWaitedForRoomAreNotJoinedWithAnOutages(t *testing.T) {
	r, pending := afterOneSlot(t), []Slots{{From: 102, To: 103}, {From: 200, To: 201}}
	r.hosts[2].unfed = true
	r.loseAtThePair(20*time.Second, wire.Shut, pending...)
	r.restartAllAfter(60 * time.Second)
	r.loseAtThePair(10*time.Second, wire.Shut, pending...)
	if r.loseAtThePair(15*time.Second, wire.Pressed, pending...); r.stateOf(106) != "gap" || r.stateOf(120) != "open" {
		t.Errorf("the slot that waited is %s, and the outage's is %s", r.stateOf(106), r.stateOf(120))
	}
}

// The span ends before slot 110, and nothing of it can be freed before it is decided.
func TestGapsDoNotWaitForRoomThatOnlyTheyWouldFree(t *testing.T) {
	for pendingFrom, want := range map[timeline.Slot]string{109: "open", 110: "gap"} {
		r := afterOneSlot(t)
		r.hosts[2].unfed = true
		if r.loseAtThePair(26*time.Second, wire.FetchesOnly, Slots{From: pendingFrom, To: 200}); r.stateOf(101) != want || r.stateOf(103) != want {
			t.Errorf("with slots owed from %d, the lost ones are %s and %s", pendingFrom, r.stateOf(101), r.stateOf(103))
		}
	}
}

// Its votes could not be written for a long time, so it starts again when room returns.
func TestAFullSiteThatIsStartingAgainIsStillWaitedFor(t *testing.T) {
	r := afterOneSlot(t)
	all := r.hosts
	r.keepAtThirdEncoder(time.Second, wire.Shut, wire.Shut, wire.Shut)
	r.hosts = all[:2]
	r.keepAtThirdEncoder(13*time.Second, wire.Shut, wire.Shut)
	r.hosts = all
	all[2].mustOpen()
	if r.keepAtThirdEncoder(3*time.Second, wire.Roomy, wire.Roomy, wire.Roomy); r.stateOf(101) != "open" {
		t.Errorf("the slot is %s", r.stateOf(101))
	}
}

// sendToFullStore is an upload that the disk refuses. It reports whether the store had a use for it.
func (h *host) sendToFullStore(n timeline.Slot, bytes string) bool {
	ref := Ref{Channel: h.ch, Slot: n}
	wanted := h.MayLend(ref)
	if wanted {
		_ = h.Lend(ref, Loan{Value: outcome.Of([]byte(bytes)), Body: []byte(bytes)}, initSegment, h.now)
	}
	return wanted
}

func TestASlotThatOnlyAFullStoresEncoderHasIsNotGivenUp(t *testing.T) {
	for name, lose := range map[string]func(*trio){
		"the other two have room":   func(r *trio) { r.keepAtThirdEncoder(7*time.Second, wire.Roomy, wire.Roomy, wire.Shut) },
		"its span lacks no others":  func(r *trio) { r.loseAtThePair(26*time.Second, wire.FetchesOnly, Slots{From: 110, To: 200}) },
		"its encoder has let it go": func(r *trio) { r.feed(7 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			r := afterOneSlot(t)
			c := r.hosts[2]
			c.stalled = true
			r.deliver(101)
			c.sendToFullStore(101, "only copy")
			lose(r)
			_, stillLent := c.Lent(Ref{Channel: r.ch, Slot: 101}, outcome.Of([]byte("only copy")).Digest)
			if r.stateOf(101) != "media" || r.copiesOf(101) != 2 || c.holds(101) || stillLent {
				t.Errorf("the slot is %s at %d sites, and still in memory: %t", r.stateOf(101), r.copiesOf(101), stillLent)
			}
		})
	}
}

func TestASlotThatEveryDiskRefusedIsSavedWhenRoomReturns(t *testing.T) {
	r := afterOneSlot(t)
	r.deliver(101)
	for _, h := range r.hosts {
		h.sendToFullStore(101, "sent once, to "+h.name)
	}
	r.feed(3 * time.Second)
	if r.stateOf(101) != "media" {
		t.Errorf("the slot is %s", r.stateOf(101))
	}
}

func TestTheLastOfTheMemoryGoesToSlotsThatTheOthersLack(t *testing.T) {
	r := afterOneSlot(t)
	c := r.hosts[2]
	r.loseAtThePair(8*time.Second, wire.Shut, Slots{From: 103, To: 200})
	lend := func(n timeline.Slot, size uint32) bool {
		ref := Ref{Channel: r.ch, Slot: n}
		wanted, v := c.MayLend(ref), outcome.Of([]byte{byte(n)})
		v.Size = size
		_ = c.Lend(ref, Loan{Value: v}, initSegment, r.now)
		return wanted
	}
	got := []bool{lend(104, loans.MaxBytes*3/4), lend(103, 1), lend(101, loans.MaxBytes/4), lend(102, 1)}
	if !slices.Equal(got, []bool{true, false, true, false}) {
		t.Errorf("of two live slots and then two that are lacked, it keeps %v", got)
	}
}

func TestAFullStoreThatHasRestartedAsksItsEncoderForTheSlotThatTheOthersLack(t *testing.T) {
	r := afterOneSlot(t)
	c := r.hosts[2]
	r.keepAtThirdEncoder(30*time.Second, wire.Shut, wire.Shut, wire.Shut)
	c.mustOpen()
	r.keepAtThirdEncoder(15*time.Second, wire.Pressed, wire.Pressed, wire.Shut)
	reply, _ := c.Reply(r.ch)
	if !slices.Equal(reply.Urgent[0], []wire.Pending{{From: 101, To: 102}}) || c.sendToFullStore(102, "all have this") {
		t.Fatalf("it asks for %v", reply.Urgent)
	}
	c.sendToFullStore(101, "only copy")
	r.keepAtThirdEncoder(3*time.Second, wire.Pressed, wire.Pressed, wire.Shut)
	if r.stateOf(101) != "media" {
		t.Errorf("the slot is %s", r.stateOf(101))
	}
}

// Disks fill at different moments, so the last one with room takes slots that no other site can. Those lie at one site until room returns.
func TestASlotAtOnlyTheLastDiskWithRoomIsUndecidedThroughACrash(t *testing.T) {
	r := afterOneSlot(t)
	full, roomy := r.hosts[:2], r.hosts[2]
	for _, h := range full {
		h.stalled = true // their disks take no fetch
		h.fill(wire.Shut)
	}
	r.supply(101, 102, 1, roomy)
	r.keepAtThirdEncoder(16*time.Second, wire.Shut, wire.Shut, wire.Roomy)
	r.restartAllAfter(time.Second)
	r.keepAtThirdEncoder(10*time.Second, wire.Shut, wire.Shut, wire.Shut)
	for _, h := range r.hosts {
		_, held := h.Lookup(Ref{Channel: r.ch, Slot: 101}, outcome.Digest{})
		if state := h.Slots(r.ch, 101, 102)[0].Tracks[0].State; state != "open" || held != (h == roomy) || slices.Contains(r.listed, 101) {
			t.Fatalf("at %s the slot is %s, and held: %t; listed are %d", h.name, state, held, r.listed)
		}
	}

	for _, h := range full {
		h.stalled = false
	}
	r.restartAllAfter(time.Second) // which ends the fetches that hung
	r.keepAtThirdEncoder(6*time.Second, wire.Roomy, wire.Roomy, wire.Roomy)
	if got := roomy.Slots(r.ch, 101, 102)[0].Tracks[0]; got.State != "media" || len(got.Holders) < 2 {
		t.Errorf("with room again, the slot is %s at %v", got.State, got.Holders)
	}
}
