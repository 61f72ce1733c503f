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
		if open := h.channels[r.ch.ID()].tracks[0].Ledger().At(n) == nil; open != held || h.Status(r.now).HoldsBack != held {
			r.tb.Fatalf("at %s, slot %d is open: %t; it says that it holds back: %t", h.name, n, open, h.Status(r.now).HoldsBack)
		}
	}
}

func TestLiveGoesOnWhileOlderSlotsAreHeldThroughARestart(t *testing.T) {
	r, _ := afterRecoveryWithoutC(t)
	n := r.ch.SlotAt(r.now.Wall) + 1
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
	if r.run(time.Minute); !a.Status(r.now).HoldsBack {
		t.Fatal("it does not hold back")
	}
	r.join(c)
	r.expectHeld(false, 101)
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
	if answer := a.channels[r.ch.ID()].leases.Testify(wire.Answer{Question: wire.Question{Next: 101}}, a.news().voters.HeldUntil()); answer.Clear[0] <= lostAt || answer.Holes != 0 {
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
		lostAt := r.ch.SlotAt(r.now.Wall.Add(ahead))
		encoders := map[*host]feeding{}
		if fedAtOnce {
			encoders[c] = fed
		}
		r.feedLive(5*time.Second, encoders)
		a.Recover(r.now)
		r.feedLive(2*policy.RecoverAfter, encoders)
		ch := a.channels[r.ch.ID()]
		if ch.voters.HeldBelow() <= lostAt {
			t.Errorf("%s: it holds back below %d, and may have voted on %d", name, ch.voters.HeldBelow(), lostAt)
		}
		r.feedLive(10*time.Second, map[*host]feeding{a: fed, c: fed})
		live := r.ch.SlotAt(r.now.Wall.Add(ahead)) - 2
		if e := ch.tracks[0].Ledger().At(live); ch.voters.HeldBelow() != lostAt+2 || e == nil || e.Val.IsGap() {
			t.Errorf("%s: with input it holds back below %d, not %d, and live slot %d is %v", name, ch.voters.HeldBelow(), lostAt+2, live, e)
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

// Store a loses its disk while b is away, and recovers while no encoder runs.
func TestAGuessedHoldNarrowsWhenInputReturns(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		r := afterOneSlot(t)
		a, c := r.hosts[0], r.hosts[2]
		r.hosts = []*host{a, c}
		r.run(30 * time.Second)
		a.loseDisk()
		a.Recover(r.now)
		r.run(2 * policy.RecoverAfter)
		if restarts {
			r.restartAllAfter(time.Second)
		}
		r.feedLive(10*time.Second, map[*host]feeding{a: {}, c: {}})
		if live := r.ch.SlotAt(r.now.Wall) - 2; live < a.channels[r.ch.ID()].voters.HeldBelow() {
			t.Errorf("restarts: %t; live slot %d is still held", restarts, live)
		}
	}
}

// The source is ahead, which nobody says until store a has recovered and restarted with its host's clock set forward.
func TestAGuessedHoldStillCoversWhatWasVotedOnAfterARestart(t *testing.T) {
	const ahead = 40 * time.Second
	r := afterOneSlot(t)
	a, c := r.hosts[0], r.hosts[2]
	r.hosts = []*host{a, c}
	r.run(30 * time.Second)
	a.loseDisk()
	lostAt := r.ch.SlotAt(r.now.Wall.Add(ahead))
	r.recoverAll()
	r.now.Wall = r.now.Wall.Add(ahead)
	r.restartAllAfter(time.Second)
	r.feedLive(10*time.Second, map[*host]feeding{a: {}, c: {}})
	if held, live := a.channels[r.ch.ID()].voters.HeldBelow(), r.ch.SlotAt(r.now.Wall)-2; held < lostAt+2 || held > live {
		t.Errorf("it holds back below %d, may have voted on %d, and live is at %d", held, lostAt, live)
	}
}

// Store a loses its disk while b is away. Its encoder then resends a backlog, oldest first, and ingest states the time of those frames.
func TestAHoldDoesNotTakeABacklogForTheSourcesTime(t *testing.T) {
	for name, c := range map[string]struct {
		ahead  time.Duration
		stalls bool
	}{"it catches up": {}, "the source is ahead": {ahead: 40 * time.Second}, "it stalls": {stalls: true}, "both": {40 * time.Second, true}} {
		r := afterOneSlot(t)
		a := r.hosts[0]
		r.hosts = []*host{a, r.hosts[2]}
		r.run(time.Minute)
		a.loseDisk()
		a.putInits()
		lostAt := r.ch.SlotAt(r.now.Wall.Add(c.ahead))
		r.recoverAll()
		for off := -40 * time.Second; off <= c.ahead; off += 4 * time.Second {
			if r.feedLive(time.Second, map[*host]feeding{a: {off: off}}); c.stalls && off == -40*time.Second {
				r.feedLive(20*time.Second, map[*host]feeding{a: {off: off, idle: true}})
				r.feedLive(2*time.Second, map[*host]feeding{a: {off: off}}) // on its way, the backlog passes the stated time
			}
			if held := a.channels[r.ch.ID()].voters.HeldBelow(); held < lostAt+2 {
				t.Fatalf("%s: with the backlog at %v, it holds back %d slots too few", name, off, lostAt+2-held)
			}
		}
		r.feedLive(10*time.Second, map[*host]feeding{a: {off: c.ahead}})
		if held := a.channels[r.ch.ID()].voters.HeldBelow(); held != lostAt+2 {
			t.Errorf("%s: it holds back below %d, not %d", name, held, lostAt+2)
		}
	}
}

func TestAHoldIsNoWiderForASourceThatIsBehindTheHosts(t *testing.T) {
	const overloaded = 40 * time.Second
	r := afterOneSlot(t)
	r.ch.Ahead = -overloaded
	a := r.hosts[0]
	r.hosts = []*host{a, r.hosts[2]}
	r.feedLive(overloaded, map[*host]feeding{a: {off: -overloaded, idle: true}, r.hosts[1]: {off: -overloaded, idle: true}})
	r.feedLive(10*time.Second, map[*host]feeding{a: {off: -overloaded}, r.hosts[1]: {off: -overloaded}})
	a.loseDisk()
	a.putInits()
	lostAt := r.ch.SlotAt(r.now.Wall.Add(-overloaded))
	a.Recover(r.now)
	r.feedLive(10*time.Second, map[*host]feeding{a: {off: -overloaded}})
	if held := a.channels[r.ch.ID()].voters.HeldBelow(); held != lostAt+2 {
		t.Errorf("it holds back below %d, not %d", held, lostAt+2)
	}
}

// heldAfterSlowBacklog has store a lose its disk while b, which alone knows the last minute, is away, and then get a backlog that barely gains on real time.
// It returns by how many slots the hold passes the source's time at the loss. record gives the plan what it knows of that.
func heldAfterSlowBacklog(t *testing.T, ahead time.Duration, record func(ch *config.Channel, lostAt time.Time)) timeline.Slot {
	const backlog = 40 * time.Second
	r := afterOneSlot(t)
	a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
	r.hosts = []*host{a, b}
	r.run(time.Minute)
	r.hosts = []*host{a, c}
	lostAt := r.now.Wall.Add(ahead)
	record(r.ch, lostAt)
	a.loseDisk()
	a.putInits()
	r.recoverAll()
	for gained := time.Duration(0); gained < 2*time.Second; gained += 100 * time.Millisecond {
		r.feedLive(time.Second, map[*host]feeding{a: {off: ahead + gained - backlog}})
	}
	return a.channels[r.ch.ID()].voters.HeldBelow() - r.ch.SlotAt(lostAt)
}

func TestAHoldDoesNotTakeASlowBacklogForTheSourcesTime(t *testing.T) {
	for _, ahead := range []time.Duration{0, 40 * time.Second, -10 * time.Second} {
		for name, record := range map[string]func(*config.Channel, time.Time){
			"has the source's time":    func(ch *config.Channel, _ time.Time) { ch.Ahead = ahead },
			"has followed the backlog": func(ch *config.Channel, lostAt time.Time) { ch.Ahead, ch.Reached = ahead-40*time.Second, lostAt },
		} {
			if beyond := heldAfterSlowBacklog(t, ahead, record); beyond != 2 {
				t.Errorf("the source is %v ahead, and the plan %s: the hold ends %d slots after the loss, not 2", ahead, name, beyond)
			}
		}
	}
}
