package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// feed runs for d while each site's progress source states the time, and owes the given slots.
func (r *trio) feed(d time.Duration, pending ...Slots) {
	for end := r.now.Mono + d; r.now.Mono < end; r.run(StateEvery) {
		for _, h := range r.hosts {
			h.State(r.ch, ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch), Pending: [][]Slots{pending}}, r.now)
		}
	}
}

// stateOf returns what the first store knows of a slot.
func (r *trio) stateOf(n timeline.Slot) string {
	return r.hosts[0].Slots(r.ch, n, n+1)[0].Tracks[0].State
}

// starve runs for d with a tick only every so often.
func (r *trio) starve(d, every time.Duration) {
	for end := r.now.Mono + d; r.now.Mono < end; r.run(TickEvery) {
		r.now = timeline.Instant{Mono: r.now.Mono + every, Wall: r.now.Wall.Add(every)}
	}
}

func TestAPendingSlotWaitsAndHoldsUpNoOther(t *testing.T) {
	r := afterOneSlot(t)
	r.feed(time.Minute, Slots{From: 101, To: 102})
	if pending, lost := r.stateOf(101), r.stateOf(127); pending != "open" || lost != "gap" {
		t.Fatalf("the owed slot is %s, and a lost one is %s", pending, lost)
	}
	r.hosts[1].complete(r.ch, 101, 1)
	r.feed(time.Second)
	r.hosts[0].expectMedia(101, 102)
}

func TestAnUnowedSlotIsAGapAtItsDeadline(t *testing.T) {
	r := afterOneSlot(t)
	deadline := r.ch.Start(102).Add(policy.Deadline(r.ch.Duration()))
	for _, step := range []struct {
		until time.Duration
		want  string
	}{{-2 * StateEvery, "open"}, {StateEvery, "gap"}} {
		if r.feed(deadline.Add(step.until).Sub(r.now.Wall)); r.stateOf(101) != step.want {
			t.Fatalf("%v from the deadline the slot is %s", step.until, r.stateOf(101))
		}
	}
}

func TestAProgressSourcesSilenceCountsOnlyInRunningTime(t *testing.T) {
	for name, c := range map[string]struct {
		tickEvery time.Duration
		want      string
	}{"running": {0, "gap"}, "starved": {900 * time.Millisecond, "open"}, "paused": {10 * time.Second, "open"}} {
		r := afterOneSlot(t)
		r.feed(StateEvery)
		if r.starve(10*time.Second, c.tickEvery); r.stateOf(102) != c.want {
			t.Errorf("%s: after 10 s without a statement the slot is %s", name, r.stateOf(102))
		}
	}
}

func TestRefusedCopiesThatAreStillPendingAreNoGap(t *testing.T) {
	r := afterOneSlot(t)
	for range 10 {
		for _, h := range r.hosts {
			h.Refused(Ref{Channel: r.ch, Track: 0, Slot: 101}, r.now)
		}
		r.feed(time.Second, Slots{From: 101, To: 102})
	}
	if got := r.stateOf(101); got != "open" {
		t.Fatalf("the slot is %s", got)
	}
}

func TestTheClockFollowsProgressReportsAndNotUploads(t *testing.T) {
	r := newTrio(t)
	r.deliver(119)
	a := r.hosts[0]
	ch := a.channels[r.ch.ID()]
	for n := timeline.Slot(112); n < 116; n++ {
		a.Progress(Ref{Channel: r.ch, Track: 0, Slot: n}, r.now)
		a.Refused(Ref{Channel: r.ch, Track: 0, Slot: n}, r.now)
		r.run(r.ch.Duration())
	}
	if want := r.ch.SlotAt(r.now.Wall); ch.Slot() != want {
		t.Fatalf("resends moved the store to slot %d from %d", ch.Slot(), want)
	}
	for _, n := range []timeline.Slot{112, 140} {
		if a.State(r.ch, ProgressReport{Now: r.ch.Segment.Times(n)}, r.now); ch.Slot() != n {
			t.Errorf("told of slot %d, the store is at %d", n, ch.Slot())
		}
	}
}

func TestAStoreSaysThatItIsOverworkedOnlyWhileItsTicksComeLate(t *testing.T) {
	r := afterOneSlot(t)
	a := r.hosts[0]
	r.now.Mono += 200 * time.Millisecond
	if a.Tick(r.now); !a.Overworked(r.now) {
		t.Error("with a tick 200 ms late, it says that it has time to spare")
	}
	if r.run(2 * TickEvery); a.Overworked(r.now) {
		t.Error("it holds its encoder back though its ticks are on time again")
	}
}

func TestAStoreThatKeepsRestartingLendsItsCopy(t *testing.T) {
	r := afterOneSlot(t)
	a := r.hosts[0]
	r.deliver(101)
	a.mustOpen()
	a.complete(r.ch, 101, 1)
	for _, h := range r.hosts[1:] {
		h.Short(Ref{Channel: r.ch, Track: 0, Slot: 101}, r.now)
	}
	for range 4 {
		r.run(policy.MaxLease * 3 / 4)
		a.mustOpen()
	}
	r.hosts[1].expectMedia(101, 102)
}

func TestAHungEncoderHoldsUpNoSlotThatAPunctualOneLacks(t *testing.T) {
	for punctual, want := range map[bool]string{true: "gap", false: "open"} {
		r := waitingAfterOneSlot(t)
		hung, other := r.hosts[1], r.hosts[2]
		r.hosts[0].losing, r.hosts = true, r.hosts[1:]
		hung.State(r.ch, ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch), From: "encoder", Pending: [][]Slots{{{From: 101, To: 102}}}}, r.now)
		r.deliver(101)
		other.Short(Ref{Channel: r.ch, Track: 0, Slot: 101}, r.now)
		for range 5 * time.Second / StateEvery {
			if r.run(StateEvery); punctual {
				other.State(r.ch, ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch)}, r.now)
				_, err := other.Begin(Ref{Channel: r.ch, Track: 0, Slot: r.ch.Segment.Into(r.now.Wall.Sub(r.ch.Epoch))}, r.now)
				r.check(err)
			}
		}
		if got := r.stateOf(101); got != want {
			t.Errorf("with the other encoder punctual: %t, the slot is %s", punctual, got)
		}
	}
}

// The third site is down, and the punctual encoder has been away for over three segments.
func TestAHungEncoderHoldsUpNoLiveSlotOnceAPunctualOneIsBack(t *testing.T) {
	r := afterOneSlot(t)
	hung, other := r.hosts[1], r.hosts[2]
	r.hosts[0].losing, r.hosts = true, r.hosts[1:]
	hung.State(r.ch, ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch), From: "encoder", Pending: [][]Slots{{{From: 101, To: 102}}}}, r.now)
	r.run(9 * time.Second)
	for range 5 * time.Second / StateEvery {
		r.run(StateEvery)
		other.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch)}, r.now)
		_, err := other.Begin(Ref{Channel: r.ch, Track: 0, Slot: r.ch.Segment.Into(r.now.Wall.Sub(r.ch.Epoch))}, r.now)
		r.check(err)
	}
	if got := r.stateOf(101); got != "gap" {
		t.Errorf("5 s after its return, the slot is %s", got)
	}
}

// Both encoders were away, and the one that is back first has nothing of that time.
func TestASilentEncoderKeepsLateSlotsWhileItMayFollowOrTheyHoldUpNoWindow(t *testing.T) {
	for name, c := range map[string]struct{ away, back time.Duration }{
		"it may follow": {9 * time.Second, 1600 * time.Millisecond}, "the slot has left the window": {time.Minute, 20 * time.Second},
		"it may follow 4 s later": {9 * time.Second, 4 * time.Second},
	} {
		r := waitingAfterOneSlot(t)
		silent, other := r.hosts[1], r.hosts[2]
		r.hosts[0].losing, r.hosts = true, r.hosts[1:]
		silent.State(r.ch, ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch), From: "encoder", Pending: [][]Slots{{{From: 101, To: 102}}}}, r.now)
		r.run(c.away)
		for range c.back / StateEvery {
			other.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch)}, r.now)
			r.run(StateEvery)
		}
		if got := r.stateOf(101); got != "open" {
			t.Errorf("%s, and the slot is %s", name, got)
		}
	}
}

func TestTwoSilentEncodersKeepTheirLateSlots(t *testing.T) {
	r := waitingAfterOneSlot(t)
	for _, silent := range r.hosts[:2] {
		silent.State(r.ch, ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch), From: "encoder", Pending: [][]Slots{{{From: 101, To: 102}}}}, r.now)
	}
	r.run(9 * time.Second)
	for range 8 * time.Second / StateEvery {
		r.hosts[2].State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch)}, r.now)
		r.run(StateEvery)
	}
	if got := r.stateOf(101); got != "open" {
		t.Errorf("the slot is %s", got)
	}
}

// It dies with the fetches under way, and is back only after the deadline, in time for promise 5.
func TestAHolderThatIsDownAtTheDeadlineIsWaitedFor(t *testing.T) {
	r := afterOneSlot(t)
	all, a := r.hosts, r.hosts[0]
	all[1].stalled, all[2].stalled = true, true
	r.deliver(101)
	a.mustOpen()
	a.complete(r.ch, 101, 1)
	for _, h := range all[1:] {
		h.Short(Ref{Channel: r.ch, Track: 0, Slot: 101}, r.now)
	}
	r.run(1800 * time.Millisecond)
	r.hosts = all[1:]
	for _, h := range r.hosts {
		for _, f := range h.fetched {
			h.FetchFailed(f, true, r.now)
		}
	}
	all[0].losing = true
	r.run(1800 * time.Millisecond)
	for _, h := range r.hosts {
		h.stalled = false
	}
	r.hosts, a.losing = all, false
	a.mustOpen()
	r.run(time.Second)
	all[1].expectMedia(101, 102)
}

// The others' encoders made nothing of the slot, so they do not say "no copy" before its deadline.
func TestALoanIsTakenBeforeTheDeadline(t *testing.T) {
	r := afterOneSlot(t)
	a := r.hosts[0]
	r.deliver(101)
	a.mustOpen()
	a.complete(r.ch, 101, 1)
	r.run(policy.MaxLease * 3 / 4)
	r.hosts = r.hosts[1:]
	r.feed(10 * time.Second)
	r.hosts[0].expectMedia(101, 102)
}

func TestAHungEncoderHoldsUpNoGapWhenThePeersEncoderHasNoInput(t *testing.T) {
	r := waitingAfterOneSlot(t)
	hung, punctual := r.hosts[0], r.hosts[1]
	r.hosts = r.hosts[:2]
	hung.State(r.ch, ProgressReport{From: "hung", Now: r.now.Wall.Sub(r.ch.Epoch)}, r.now)
	for range 30 * time.Second / StateEvery {
		punctual.State(r.ch, ProgressReport{From: "punctual", Now: r.now.Wall.Sub(r.ch.Epoch)}, r.now)
		r.run(StateEvery)
		if n := r.ch.SlotAt(r.now.Wall) - 4; n > 100 && r.stateOf(n) != "gap" {
			t.Fatalf("three segments after its end, slot %d is %s", n, r.stateOf(n))
		}
	}
}

// Two sites' copies are short, and the third's encoder keeps a whole one that its store has not taken.
func TestTimeWinsOnlyIfTwoStoresTakeWrites(t *testing.T) {
	for full, want := range map[int]string{1: "gap", 2: "open", 3: "open"} {
		r := afterOneSlot(t)
		holder := r.hosts[2]
		run := func(d time.Duration, full int) {
			for range d / StateEvery {
				for i, h := range r.hosts {
					st := ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch), Pending: [][]Slots{{{From: 102, To: 200}}}}
					if h == holder {
						st.Pending[0][0].From = 101
					}
					if h.State(r.ch, st, r.now); i >= len(r.hosts)-full {
						h.fill(wire.Shut)
					} else {
						h.fill(wire.Roomy)
					}
				}
				r.run(StateEvery)
			}
		}
		if run(7*time.Second, full); r.stateOf(101) != want {
			t.Fatalf("with %d stores full, the slot is %s", full, r.stateOf(101))
		}
		if run(6*time.Second, min(full, 1)); r.stateOf(101) != "gap" {
			t.Errorf("once two of %d have room again, the slot is %s", full, r.stateOf(101))
		}
	}
}

// The third store says that it is full. Then it cannot even write its votes, so it is absent.
func TestFullStoresDoNotPresumeAnAbsentOneEmpty(t *testing.T) {
	r := afterOneSlot(t)
	r.hosts[2].fill(wire.FetchesOnly)
	r.feed(2*StateEvery, Slots{From: 101, To: 200})
	r.hosts = r.hosts[:2]
	for range 25 * time.Second / StateEvery {
		for _, h := range r.hosts {
			h.fill(wire.FetchesOnly)
		}
		r.feed(StateEvery, Slots{From: 101, To: 110}, Slots{From: 111, To: 200})
	}
	if got := r.stateOf(110); got != "open" {
		t.Errorf("the slot is %s", got)
	}
	for _, h := range r.hosts {
		h.fill(wire.Roomy)
	}
	if r.feed(5*time.Second, Slots{From: 111, To: 200}); r.stateOf(110) != "gap" {
		t.Errorf("once they have room, the slot is %s", r.stateOf(110))
	}
}

// One of the pair refuses uploads, but has room to fetch the other's copies.
func TestAPairThatStillSavesSlotsIsNotOutOfRoom(t *testing.T) {
	t.Run("a run of gaps", func(t *testing.T) {
		r := afterOneSlot(t)
		r.hosts = r.hosts[:2]
		for range 20 * time.Second / StateEvery {
			r.hosts[0].fill(wire.FetchesOnly)
			r.feed(StateEvery, Slots{From: 200, To: 201})
		}
		if got := r.stateOf(r.ch.SlotAt(r.now.Wall) - 4); got != "gap" {
			t.Errorf("a slot that ended three segments ago is %s", got)
		}
	})
	r := afterOneSlot(t)
	r.hosts = r.hosts[:2]
	for n := timeline.Slot(102); n < 107; n++ {
		for r.ch.SlotAt(r.now.Wall) <= n {
			r.hosts[0].fill(wire.FetchesOnly)
			r.feed(StateEvery, Slots{From: n, To: 200})
		}
		r.supply(n, n+1, 1, r.hosts[1])
	}
	if got, next := r.stateOf(101), r.stateOf(102); got != "gap" || next == "gap" || next == "open" {
		t.Errorf("the lost slot is %s, and the next %s", got, next)
	}
}

// Room returns, and the slot after the one that the third site's encoder keeps is saved first.
func TestASlotThatAnEncoderKeptThroughFullDisksOutlastsTheNextOne(t *testing.T) {
	r := afterOneSlot(t)
	run := func(d time.Duration, full bool) {
		for range d / StateEvery {
			for i, h := range r.hosts {
				st := ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch), Pending: [][]Slots{{{From: 102, To: 200}}}}
				if i == 2 {
					st.Pending[0][0].From = 101
				}
				if h.State(r.ch, st, r.now); full {
					h.fill(wire.FetchesOnly)
				} else {
					h.fill(wire.Roomy)
				}
			}
			r.run(StateEvery)
		}
	}
	run(7*time.Second, true)
	for _, h := range r.hosts {
		h.complete(r.ch, 102, 1)
	}
	if run(time.Second, false); r.stateOf(101) != "open" {
		t.Error("the slot was given up a second after room returned")
	}
}
