package store

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
)

func TestACopysEvidenceOutlastsARestart(t *testing.T) {
	r := afterOneSlot(t)
	a, black := r.hosts[0], outcome.Evidence{Measured: true, Fingerprint: 7, Size: 9, Black: 2000}
	r.deliver(101)
	a.losing = true
	a.NoteEvidence(Ref{Channel: r.ch, Track: 0, Slot: 101}, black, r.now)
	a.complete(r.ch, 101, 1)
	r.run(10 * TickEvery)
	a.mustOpen()
	a.losing = false
	r.run(r.ch.Duration())
	heard := r.hosts[1].TimedSlots(r.ch, 101, 102)[0].Evidence
	if len(heard) != 1 || heard[0].Sites[0] != black {
		t.Errorf("its peer has heard %+v", heard)
	}
}

func TestABlackLateCopyRanksLast(t *testing.T) {
	r := withGaps(t)
	r.hosts[0].NoteEvidence(Ref{Channel: r.ch, Track: 0, Slot: 105}, outcome.Evidence{Measured: true, Black: 2000}, r.now)
	r.hosts[0].sendLate(105, "black")
	r.feed(2 * time.Second)
	r.hosts[2].sendLate(105, "good")
	if black, good := r.hosts[0].expectLate(105, "black"), r.hosts[2].expectLate(105, "good"); !black.Flawed || good.Flawed {
		t.Errorf("the archives are offered %+v and %+v", black, good)
	}
}

func TestALoneCopyDoesNotWaitForTheEvidenceOfDeadEncoders(t *testing.T) {
	r := afterOneSlot(t)
	for n := int64(101); n < 107; n++ {
		running := r.hosts
		if n >= 105 {
			running = r.hosts[:1]
		}
		ref := Ref{Channel: r.ch, Track: 0, Slot: n}
		for ; r.now.Wall.Before(r.ch.Start(n + 1)); r.run(StateEvery) {
			for _, h := range running {
				h.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch)}, r.now)
			}
		}
		for _, h := range running {
			_, err := h.Begin(ref, h.now)
			h.check(err)
			h.NoteEvidence(ref, outcome.Evidence{Measured: true, Fingerprint: uint64(n), Size: 1000}, h.now)
			h.check(h.Complete(ref, Copy{Value: outcome.Of([]byte{byte(n)}), At: Location{First: 1, File: 3, Offset: uint32(n)}}, initSegment, h.now))
		}
	}
	r.run(500 * time.Millisecond)
	if state := r.stateOf(106); state != "media" {
		t.Errorf("half a second after its end the slot is %s", state)
	}
}

// An encoder that uploads whole segments shows that its input is back only as the first of them ends.
func TestTheFirstSlotAfterABreakInEveryInputWaitsForEachSitesEvidence(t *testing.T) {
	r := afterOneSlot(t)
	deliver := func(h *host, n int64, size uint32) {
		ref := Ref{Channel: r.ch, Track: 0, Slot: n}
		_, err := h.Begin(ref, h.now)
		h.check(err)
		h.NoteEvidence(ref, outcome.Evidence{Measured: true, Fingerprint: uint64(size), Size: size}, h.now)
		h.check(h.Complete(ref, Copy{Value: outcome.Of([]byte{byte(n), byte(size)}), At: Location{First: 1, File: 3, Offset: uint32(n)}}, initSegment, h.now))
	}
	const whole, damaged, resumed = 1000, 999, 110
	for n := int64(101); n <= resumed; n++ {
		r.run(r.ch.Start(n + 1).Sub(r.now.Wall))
		for _, h := range r.hosts {
			if n < 104 {
				deliver(h, n, whole)
			}
		}
	}
	deliver(r.hosts[0], resumed, damaged)
	r.run(time.Second)
	if state := r.stateOf(resumed); state != "open" {
		t.Fatalf("the slot is %s before two sites have said what they have", state)
	}
	deliver(r.hosts[1], resumed, whole)
	deliver(r.hosts[2], resumed, whole)
	r.run(500 * time.Millisecond)
	if state := r.stateOf(resumed); state != "media" {
		t.Errorf("once they have, the slot is %s", state)
	}
}

// On starved processors an encoder can fall silent, and still be about to deliver. Damage need not change a payload's size.
func TestTwoPayloadsOfOneSizeAwaitASiteWhoseEncoderHasFallenSilent(t *testing.T) {
	r := afterOneSlot(t)
	runTo := func(n int64, running []*host) {
		for ; r.now.Wall.Before(r.ch.Start(n)); r.run(StateEvery) {
			for _, h := range running {
				h.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch)}, r.now)
			}
		}
	}
	deliver := func(h *host, n int64, fingerprint uint64) {
		ref := Ref{Channel: r.ch, Track: 0, Slot: n}
		_, err := h.Begin(ref, h.now)
		h.check(err)
		h.NoteEvidence(ref, outcome.Evidence{Measured: true, Fingerprint: fingerprint, Size: 1000}, h.now)
		h.check(h.Complete(ref, Copy{Value: outcome.Of([]byte{byte(n), byte(fingerprint)}), At: Location{First: 1, File: 3, Offset: uint32(n)}}, initSegment, h.now))
	}
	const whole, damaged = 1, 2
	for n := int64(101); n < 106; n++ {
		runTo(n+1, r.hosts)
		for _, h := range r.hosts {
			deliver(h, n, whole)
		}
	}
	runTo(107, r.hosts[:2])
	deliver(r.hosts[0], 106, damaged)
	deliver(r.hosts[1], 106, whole)
	r.run(time.Second)
	if state := r.stateOf(106); state != "open" {
		t.Fatalf("the slot is %s before the third site has said which payload is whole", state)
	}
	deliver(r.hosts[2], 106, whole)
	r.run(500 * time.Millisecond)
	if state := r.stateOf(106); state != "media" {
		t.Errorf("once it has, the slot is %s", state)
	}
}

func TestAGoodCopyThatComesByTheDeadlineBeatsTwoBlackOnes(t *testing.T) {
	for _, late := range []time.Duration{1500 * time.Millisecond, 2600 * time.Millisecond} {
		r := afterOneSlot(t)
		runTo := func(end time.Time) {
			for ; r.now.Wall.Before(end); r.run(StateEvery) {
				for _, h := range r.hosts {
					h.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch)}, r.now)
				}
			}
		}
		deliver := func(n int64, e outcome.Evidence, hosts ...*host) outcome.Value {
			ref, v := Ref{Channel: r.ch, Slot: n}, outcome.Of([]byte{byte(n), byte(e.Fingerprint)})
			for _, h := range hosts {
				_, err := h.Begin(ref, r.now)
				r.check(err)
				h.NoteEvidence(ref, e, r.now)
				r.check(h.Complete(ref, Copy{Value: v, At: Location{First: 1, File: 3, Offset: uint32(n)}}, initSegment, r.now))
			}
			return v
		}
		programme := outcome.Evidence{Measured: true, Fingerprint: 1, Size: 1000}
		for n := int64(101); n < 106; n++ {
			runTo(r.ch.Start(n + 1))
			deliver(n, programme, r.hosts...)
		}
		runTo(r.ch.Start(107))
		deliver(106, outcome.Evidence{Measured: true, Fingerprint: 2, Size: 9, Black: 2000}, r.hosts[:2]...)
		runTo(r.ch.Start(107).Add(late))
		good := deliver(106, programme, r.hosts[2])
		r.run(time.Second)
		if r.hosts[0].Slots(r.ch, 106, 107)[0].Tracks[0].Digest != good.Digest {
			t.Errorf("a good copy that is %v late is not published", late)
		}
	}
}
