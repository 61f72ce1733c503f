package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// afterRecoveryWithoutC returns a trio in which a and b have lost their disks and recovered, and c, which alone knows slot 101.
func afterRecoveryWithoutC(t *testing.T) (r *trio, c *host) {
	r = afterOneSlot(t)
	r.play(101, 102)
	c, r.hosts = r.hosts[2], r.hosts[:2]
	for _, h := range r.hosts {
		h.loseDisk()
	}
	r.recoverAll()
	return r, c
}

func (r *trio) recoverAll(without ...string) {
	for _, h := range r.hosts {
		h.Recover(r.now, without...)
	}
	r.run(2 * policy.RecoverAfter)
}

func (r *trio) expectHeld(held bool, n timeline.Slot) {
	r.tb.Helper()
	r.run(config.DefaultWaitForSite + time.Minute)
	for _, h := range r.hosts[:2] {
		if open := h.channels[r.ch.ID()].tracks[0].Ledger().At(n) == nil; open != held || h.Status(r.now).AwaitsWitness != held {
			r.tb.Fatalf("at %s, slot %d is open: %t; it says that it holds back: %t", h.name, n, open, h.Status(r.now).AwaitsWitness)
		}
	}
}

func TestLiveGoesOnWhileOlderSlotsAreHeldThroughARestart(t *testing.T) {
	r, _ := afterRecoveryWithoutC(t)
	n := r.firstUnvoted()
	r.play(n, n+2*r.cluster.Window)
	r.restartAllAfter(time.Second)
	r.expectHeld(true, 101)
	r.recoverAll()
	r.expectHeld(true, 101)
	r.recoverAll("c")
	r.expectHeld(false, 101)
}

func TestHeldSlotsKeepTheOutcomesOfAStoreThatReturns(t *testing.T) {
	r, c := afterRecoveryWithoutC(t)
	r.expectHeld(true, 101)
	was := c.channels[r.ch.ID()].tracks[0].Ledger().At(101).Val.Value
	r.join(c)
	r.run(5 * time.Second)
	r.recoverAll()
	r.expectHeld(false, 102)
	for _, h := range r.hosts {
		if ch := h.channels[r.ch.ID()]; ch.Halted != "" || ch.tracks[0].Ledger().At(101).Val.Value != was {
			t.Errorf("%s has another outcome, or has halted: %s", h.name, ch.Halted)
		}
	}
}

func TestAHoldEndsByItselfIfBothPeersRemember(t *testing.T) {
	r := afterOneSlot(t)
	a, c := r.hosts[0], r.hosts[2]
	r.hosts = r.hosts[:2]
	a.loseDisk()
	a.Recover(r.now)
	if r.run(time.Minute); !a.Status(r.now).AwaitsWitness {
		t.Fatal("it does not hold back")
	}
	r.join(c)
	r.expectHeld(false, 101)
}

// The other two sites carry live alone until the hold has passed. From then on the store counts, though older slots may stay held.
func TestAStoreSaysThatItDoesNotVoteWhileItsHoldCoversLive(t *testing.T) {
	for name, bothPeersRemember := range map[string]bool{"the peers decide the held slots": true, "those stay undecided": false} {
		r := afterOneSlot(t)
		a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
		r.hosts = r.hosts[:2]
		end := r.firstUnvoted()
		a.loseDisk()
		a.putInits()
		r.recoverAll()
		if bothPeersRemember {
			r.join(c)
		}
		expect := func(slot timeline.Slot, held bool) {
			r.feedLive(r.ch.Start(slot).Sub(r.now.Wall), map[*host]feeding{a: {}, b: {}})
			if s := a.Status(r.now); s.Abstains() != held || !s.Channels[0].Voting || s.AwaitsWitness != (held || !bothPeersRemember) {
				t.Errorf("%s: %d slots after the hold's end it says %+v", name, slot-end, s)
			}
		}
		expect(end-10, true)
		expect(end-1, true)
		expect(end+3, false)
	}
}

func TestARecoveryHoldsBackForAPackagerOrArchiveThatCouldNotBeAsked(t *testing.T) {
	r := afterTwoLosses(t)
	for _, h := range r.hosts[1:] {
		h.Recover(r.now)
		h.Recall([]Recorded{{Channel: r.ch.Name, End: config.Forever, Partial: true}})
	}
	r.run(time.Minute)
	b := r.hosts[1].channels[r.ch.ID()]
	if b.tracks[0].Ledger().At(101) != nil {
		t.Fatal("slot 101 is decided")
	}
	r.recoverAll()
	r.expectHeld(false, 101)
}

// Another region may have listed a held slot, so no packager may take an older edge for the newest.
func TestHeldSlotsCountAsVotedOn(t *testing.T) {
	r := afterOneSlot(t)
	r.hosts = r.hosts[:1]
	a := r.hosts[0]
	r.run(10 * time.Second)
	a.loseDisk()
	lostAt := r.ch.SlotAt(r.now.Wall)
	r.recoverAll()
	if answer := a.channels[r.ch.ID()].leases.Testify(wire.Answer{Question: wire.Question{Next: 101}}, a.news().voters.AbstainsUntil()); answer.Clear[0] <= lostAt || answer.Holes != 0 {
		t.Fatalf("its answer is %+v", answer)
	}
}

// Store a loses its disk and its encoder while b is away, so only c can tell it that the source is ahead.
func TestAHoldCoversASourceThatIsAheadOfTheHosts(t *testing.T) {
	const ahead = 40 * time.Second
	for name, fedAtOnce := range map[string]bool{"a peer has input": true, "none has until after the recovery": false} {
		r := afterOneSlot(t)
		a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
		fed := feeding{off: ahead}
		r.feedLive(10*time.Second, map[*host]feeding{a: fed, b: fed, c: fed})
		r.hosts = []*host{a, c}
		a.loseDisk()
		lostAt, wide := r.ch.SlotAt(r.now.Wall.Add(ahead)), r.firstUnvoted()
		encoders := map[*host]feeding{}
		if fedAtOnce {
			encoders[c] = fed
		}
		r.feedLive(5*time.Second, encoders)
		a.Recover(r.now)
		r.feedLive(2*policy.RecoverAfter, encoders)
		ch := a.channels[r.ch.ID()]
		if ch.voters.AbstainsBelow() <= lostAt {
			t.Errorf("%s: it holds back below %d, and may have voted on %d", name, ch.voters.AbstainsBelow(), lostAt)
		}
		r.feedLive(r.cluster.MaxSourceSkew-ahead+10*time.Second, map[*host]feeding{a: fed, c: fed})
		live := r.ch.SlotAt(r.now.Wall.Add(ahead)) - 2
		if e := ch.tracks[0].Ledger().At(live); ch.voters.AbstainsBelow() != wide || e == nil || e.Val.IsGap() {
			t.Errorf("%s: with input it holds back below %d, not %d, and live slot %d is %v", name, ch.voters.AbstainsBelow(), wide, live, e)
		}
	}
}

func TestAStoreThatWasGivenUpHaltsIfItReturnsWithAnotherOutcome(t *testing.T) {
	r, c := afterRecoveryWithoutC(t)
	r.recoverAll("c")
	r.expectHeld(false, 101)
	r.join(c)
	r.run(time.Minute)
	theirs, its := r.hosts[0].channels[r.ch.ID()], c.channels[r.ch.ID()]
	if theirs.tracks[0].Ledger().At(101).Val.Value == its.tracks[0].Ledger().At(101).Val.Value {
		t.Fatal("the outcomes do not differ")
	}
	if its.Halted == "" && theirs.Halted == "" {
		t.Error("slot 101 has two outcomes, and nobody halts")
	}
	if theirs.Halted != "" || r.hosts[1].channels[r.ch.ID()].Halted != "" {
		t.Error("a store that was not given up has halted")
	}
	n := r.ch.SlotAt(r.now.Wall) + 1
	r.supply(n, n+1, 1, r.hosts[:2]...)
	r.run(4 * r.ch.Duration())
	if media, gap := theirs.tracks[0].Ledger().At(n), theirs.tracks[0].Ledger().At(n+1); media == nil || media.Val.IsGap() || gap == nil {
		t.Errorf("the other two have decided %v and %v", media, gap)
	}
}

// firstUnvoted returns where a hold must end if a disk is lost now.
func (r *trio) firstUnvoted() timeline.Slot {
	return r.ch.SlotAt(r.now.Wall.Add(r.cluster.MaxSourceSkew)) + 2
}

// Store a loses its disk while b, which alone knows the last minute, is away. The source may have been ahead in that minute,
// whatever is said of it afterwards, so the hold must not move. Live is back as soon as it has passed.
func TestNoLaterWordOnTheSourcesTimeMovesAHold(t *testing.T) {
	const backlog = 40 * time.Second
	resends := func(from, gain time.Duration) func(r *trio, a, c *host) {
		return func(r *trio, a, _ *host) {
			for i := range time.Duration(20) {
				r.feedLive(time.Second, map[*host]feeding{a: {off: min(from+i*gain, from+backlog)}})
			}
		}
	}
	for name, then := range map[string]func(r *trio, a, c *host){
		"no input":                          func(*trio, *host, *host) {},
		"input that seems on time":          resends(0, 0),
		"a slow backlog of an early source": resends(0, 100*time.Millisecond),
		"a backlog that catches up":         resends(-backlog, 4*time.Second),
		"a backlog that stalls": func(r *trio, a, c *host) {
			r.feedLive(2*time.Second, map[*host]feeding{a: {off: -backlog}, c: {off: -backlog}})
			r.feedLive(20*time.Second, map[*host]feeding{a: {off: -backlog, idle: true}, c: {off: -backlog, idle: true}})
		},
		"a backlog at the peer": func(r *trio, _, c *host) { r.feedLive(20*time.Second, map[*host]feeding{c: {}}) },
		"a source that the plan calls late": func(r *trio, a, c *host) {
			r.ch.Ahead = -backlog
			r.feedLive(20*time.Second, map[*host]feeding{a: {off: -backlog}, c: {off: -backlog}})
		},
		"a source that has jumped back at Lockstep's encoder": func(r *trio, a, _ *host) {
			for range 20 {
				a.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch)}, r.now)
				r.run(time.Second)
			}
		},
		"a restart": func(r *trio, _, _ *host) { r.restartAllAfter(time.Second) },
		"a restart with the clock set forward": func(r *trio, _, _ *host) {
			r.now.Wall = r.now.Wall.Add(backlog)
			r.restartAllAfter(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := afterOneSlot(t)
			a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
			r.hosts = []*host{a, b}
			r.run(time.Minute)
			r.hosts = []*host{a, c}
			want := r.firstUnvoted()
			a.loseDisk()
			a.putInits()
			r.recoverAll()
			then(r, a, c)
			if held := a.news().voters.AbstainsBelow(); held != want {
				t.Fatalf("it holds back below %d, not %d", held, want)
			}
			r.feedLive(r.ch.Start(want+2).Sub(r.now.Wall), map[*host]feeding{a: {}, c: {}})
			ledger := a.news().tracks[0].Ledger()
			if last, live := ledger.At(want-1), ledger.At(want); last != nil || live == nil || live.Val.IsGap() {
				t.Errorf("the last held slot is %v, and the next is %v", last, live)
			}
		})
	}
}
