package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/policy"
)

// encode runs the slots [from, to) with every running site's encoder at work. It returns, for the last
// slot, whose copy was chosen and how long that took, and each site's streams and fetches.
func (r *trio) encode(from, to timeline.Slot, differ bool) (chosen string, took time.Duration, moved []string) {
	copyOf := func(h *host, n timeline.Slot) outcome.Value {
		if differ {
			return outcome.Of(fmt.Append(nil, n, h.name))
		}
		return outcome.Of(fmt.Append(nil, n))
	}
	for n := from; n < to; n++ {
		r.feed(r.ch.Start(n + 1).Add(-StateEvery).Sub(r.now.Wall))
		r.deliver(n)
		for _, h := range slices.Backward(r.hosts) { // the preferred site is the slowest
			_, err := h.Begin(Ref{Channel: r.ch, Track: 0, Slot: n}, r.now)
			r.check(err)
			r.check(h.Complete(Ref{Channel: r.ch, Track: 0, Slot: n}, Copy{Value: copyOf(h, n), At: Location{First: 1, File: 2, Offset: uint32(n)}}, initSegment, r.now))
			r.run(TickEvery)
		}
		for r.stateOf(n) == "open" && r.now.Wall.Before(r.ch.Start(n+2)) {
			r.run(TickEvery)
		}
		took = r.now.Wall.Sub(r.ch.Start(n + 1))
	}
	for _, h := range r.hosts {
		if r.hosts[0].Slots(r.ch, to-1, to)[0].Tracks[0].Digest == copyOf(h, to-1).Digest {
			chosen += h.name
		}
		for _, s := range h.streamed {
			if s.Slot == to-1 {
				moved = append(moved, s.From+" streams to "+h.name)
			}
		}
		for _, f := range h.fetched {
			if f.Slot == to-1 {
				moved = append(moved, h.name+" fetches from "+f.From)
			}
		}
	}
	return chosen, took, moved
}

func (r *trio) expectRoute(from, to timeline.Slot, sender, receiver string) {
	r.tb.Helper()
	r.encode(from, to-1, true)
	before := r.hosts[0].counters.Ballots
	chosen, took, moved := r.encode(to-1, to, true)
	want := []string{sender + " streams to " + receiver, receiver + " fetches from " + sender}
	if ballots := r.hosts[0].counters.Ballots - before; chosen != sender || !slices.Equal(moved, want) || ballots != 0 || took > 4*TickEvery {
		r.tb.Fatalf("slot %d is %q's after %v and %d ballots, and %q; want %q", to-1, chosen, took, ballots, moved, want)
	}
}

func TestDifferingCopiesCrossOnceAndNeedNoBallot(t *testing.T) {
	r := newTrio(t)
	for n := timeline.Slot(100); n < 104; n++ {
		if chosen, _, _ := r.encode(n, n+1, true); chosen != "a" {
			t.Fatalf("slot %d is %q's", n, chosen)
		}
	}
	r.expectRoute(104, 105, "a", "b")
}

func TestMatchingCopiesDoNotCrossThoughTheyOnceDiffered(t *testing.T) {
	r := newTrio(t)
	r.encode(100, 103, true)
	if _, _, moved := r.encode(103, 106, false); len(moved) > 0 {
		t.Fatal(moved)
	}
}

func TestTheRouteMovesSoonAfterADeathAndComesBack(t *testing.T) {
	r := newTrio(t)
	r.encode(100, 103, true)
	all := r.hosts
	r.hosts = all[1:]
	r.run(policy.Suspect + 2*TickEvery)
	if streamed := all[2].streamed; len(streamed) != 1 || streamed[0].From != "b" || streamed[0].Slot != 103 {
		t.Fatalf("the third site streams %+v", streamed)
	}
	r.expectRoute(103, 105, "b", "c")
	r.hosts = all
	all[0].mustOpen()
	r.expectRoute(105, 109, "a", "b")
}

func TestASiteThatDeliversLateIsPassedOverAfterOneSlotAndTriedAgain(t *testing.T) {
	r := newTrio(t)
	r.encode(100, 103, true)
	b := r.hosts[1]
	b.stalled = true
	if chosen, took, _ := r.encode(103, 104, true); chosen != "a" || took > r.ch.Duration()*3/4 {
		t.Fatalf("the slot is %q's after %v", chosen, took)
	}
	r.expectRoute(104, 106, "a", "c")
	b.stalled = false
	r.expectRoute(106, 108+int64(policy.FirstEjection/r.ch.Duration()), "a", "b")
}

func TestASenderWhoseUploadsQueueGivesWayThoughOnlyTwoSitesAreLeft(t *testing.T) {
	r := newTrio(t)
	r.encode(100, 103, true)
	r.hosts = r.hosts[:2]
	a, b := r.hosts[0], r.hosts[1]
	upload := func(h *host, n timeline.Slot) {
		ref := Ref{Channel: r.ch, Track: 0, Slot: n}
		_, err := h.Begin(ref, r.now)
		r.check(err)
		r.check(h.Complete(ref, Copy{Value: outcome.Of(fmt.Append(nil, n, h.name)), At: Location{First: 1, File: 2, Offset: uint32(n)}}, initSegment, r.now))
	}
	for n := timeline.Slot(103); n < 108; n++ {
		r.feed(r.ch.Start(n+1).Add(-StateEvery).Sub(r.now.Wall), Slots{From: n, To: n + 1})
		r.deliver(n)
		upload(b, n)
		if r.run(4 * TickEvery); n >= 105 && r.stateOf(n) != "media" {
			t.Fatalf("slot %d waits for the site whose uploads are late", n)
		}
		r.feed(4*StateEvery, Slots{From: n, To: n + 1})
		upload(a, n)
	}
	r.expectRoute(108, 118, "a", "b")
}

// A voter set may name a store that this one's cluster file lacks, while a stream from its predecessor is open.
func TestAStreamEndsWhenItsSenderLosesItsMembership(t *testing.T) {
	r := newTrio(t)
	receiver, sender := r.hosts[0], r.hosts[1]
	ch := receiver.channels[r.ch.ID()]
	n := ch.Slot() + 1
	ch.tracks[0].transfer.Stream(n, outcome.SiteSet(0).With(1), false)
	ch.MembershipAt(n).Peers[1] = nil
	ch.tracks[0].transfer.Stream(n, 0, false)

	ref := Ref{Channel: ch.Cfg, Track: 0, Slot: n}
	want := []Stream{{Ref: ref, From: sender.name}, {Ref: ref, From: sender.name, Cancel: true}}
	if got := receiver.streamed[max(len(receiver.streamed)-2, 0):]; !slices.Equal(got, want) {
		t.Errorf("the last streams are %v; want %v", got, want)
	}
}
