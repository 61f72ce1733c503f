package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

func TestTheOnlyCopyIsWaitedForWhileItCannotBeReadAmongSlotsThatAreLost(t *testing.T) {
	r := afterOneSlot(t)
	all, a, ref := r.hosts, r.hosts[0], Ref{Channel: r.ch, Track: 0, Slot: 104}
	r.hosts = all[:1]
	a.mustOpen() // with no peer, it may not offer the copy
	r.run(6 * time.Second)
	r.supply(ref.Slot, ref.Slot+1, 1, a)
	c, _ := a.Lookup(ref, outcome.Digest{})
	a.Corrupt(ref, c, r.now)
	r.run(time.Minute)

	r.hosts = all
	r.run(30 * time.Second)
	if state := a.Slots(r.ch, ref.Slot-1, ref.Slot)[0].Tracks[0].State; state != "gap" {
		t.Errorf("the slot before it is %s", state)
	}
	for _, held := range a.ToScrub(r.now) {
		a.Intact(held, r.now)
	}
	r.run(5 * time.Second)
	if state := a.Slots(r.ch, ref.Slot, ref.Slot+1)[0].Tracks[0].State; state != "media" {
		t.Errorf("once it can be read, its slot is %s", state)
	}
}

// The third site stays down, so nothing shows the second that its fetches fail through the first one's fault.
func TestAnOfferedCopyThatHasGoneBadBecomesAGapAmongMedia(t *testing.T) {
	for _, garbled := range []bool{true, false} {
		r, a, b := afterOnlyASupplied(t, 116, 1)
		ref := Ref{Channel: r.ch, Track: 0, Slot: 103}
		c, _ := a.Lookup(ref, outcome.Digest{})
		a.Corrupt(ref, c, r.now)
		r.hosts, b.stalled, b.fetched = []*host{a, b}, true, nil
		after := func(d time.Duration) (state string) {
			for range d / (100 * time.Millisecond) {
				r.run(100 * time.Millisecond)
				for _, f := range b.fetched {
					if f.Slot == ref.Slot {
						r.queue = append(r.queue, func() { b.FetchFailed(f, true, r.now) })
					} else {
						b.finishFetch(f)
					}
				}
				b.fetched = nil
				for _, held := range a.scrub.SuspectsToTry(1, 1) {
					if garbled {
						a.Garbled(held, r.now)
					}
				}
			}
			return b.Slots(r.ch, ref.Slot, ref.Slot+1)[0].Tracks[0].State
		}
		wait := r.cluster.WaitForSite
		if garbled {
			wait = policy.GarbledFor
		}
		if state := after(wait - time.Second); state != "open" || !b.holds(ref.Slot-1) || !b.holds(ref.Slot+1) {
			t.Fatalf("garbled: %v; while it may yet be read, the slot is %s", garbled, state)
		}
		if garbled { // the absent site may have a copy, and has the rest of its time
			if after(5*time.Second) != "open" || !b.channels[r.ch.ID()].tracks[0].Open().At(ref.Slot).Val.Lost[0] {
				t.Fatalf("after %v, the slot does not wait for the third site alone", wait)
			}
			after(r.cluster.WaitForSite - wait - 5*time.Second)
		}
		if state := after(5 * time.Second); state != "gap" {
			t.Errorf("garbled: %v; after wait_for_site the slot is %s", garbled, state)
		}
	}
}

// An offer cannot be taken back, so the site cannot offer its second copy itself.
func TestASiteWhoseOfferedCopyHasGoneBadLendsItsOther(t *testing.T) {
	r, a, b := afterOnlyASupplied(t, 116, 1)
	ref := Ref{Channel: r.ch, Track: 0, Slot: 103}
	bad, _ := a.Lookup(ref, outcome.Digest{})
	a.Corrupt(ref, bad, r.now)
	a.upload(ref.Slot, "other bytes")
	r.hosts, b.stalled, b.fetched = []*host{a, b}, true, nil
	for range 100 {
		r.run(100 * time.Millisecond)
		for _, f := range b.fetched {
			if f.Slot == ref.Slot && f.Value == bad.Value {
				r.queue = append(r.queue, func() { b.FetchFailed(f, true, r.now) })
			} else {
				b.finishFetch(f)
			}
		}
		b.fetched = nil
	}
	if state := b.Slots(r.ch, ref.Slot, ref.Slot+1)[0].Tracks[0].State; state != "media" || r.copiesOf(ref.Slot) != 2 {
		t.Errorf("the slot is %s, with %d copies", state, r.copiesOf(ref.Slot))
	}
}

func TestAnUnreadableCopyOfAnEndedChannelExpiresToo(t *testing.T) {
	r := filled(t, 3)
	r.replan(func(c *config.Cluster) { r.ch.End, c.Retention = filledTo+5, time.Minute })
	r.play(filledTo, r.ch.End)
	a, ref := r.hosts[0], Ref{Channel: r.ch, Track: 0, Slot: r.ch.End - 1}
	a.stalled = true
	c, _ := a.Lookup(ref, outcome.Digest{})
	a.Corrupt(ref, c, r.now)
	for range 2 * time.Minute / wire.ReportEvery {
		r.archive("north", r.ch.End, 1)
		r.archive("south", r.ch.End, 2)
		r.run(wire.ReportEvery)
	}
	if a.ToScrub(r.now); a.DiskStatus().Suspects > 0 {
		t.Fatal("it waits for a replacement that no store has")
	}
}

func TestCopiesAtTwoSitesOnlyAreScrubbedAsFastAsTheyAreMade(t *testing.T) {
	const size, slots = 60 << 20, 20
	for sites, want := range map[int]int{2: slots, 3: slots / 3} { // the rest get 8 MiB a second
		r := newTrio(t)
		r.ch.Tracks[0].Bitrate = 8 * size / 2
		r.supply(100, 100+slots, size, r.hosts[:sites]...)
		read := map[timeline.Slot]bool{}
		for range slots * 2 * time.Second / policy.ScrubEvery {
			r.run(policy.ScrubEvery)
			for _, held := range r.hosts[0].ToScrub(r.now) {
				read[held.Slot] = true
			}
		}
		if len(read) != want {
			t.Errorf("of %d copies that are at %d sites it read %d; want %d", slots, sites, len(read), want)
		}
	}
}
