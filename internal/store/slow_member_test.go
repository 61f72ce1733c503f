package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// withSlowA returns a trio with spares whose store a is no longer among the hosts. What b sends it waits in r.sent.
func withSlowA(t *testing.T, isAway bool) (r *trio, a, b *host) {
	r = withSpares(t)
	for _, h := range r.hosts {
		h.OpenGate(outcome.Newest)
	}
	a, b = r.hosts[0], r.hosts[1]
	encoders := map[*host]feeding{a: {}, b: {}, r.hosts[2]: {}}
	r.feedLive(10*time.Second, encoders)
	if isAway {
		r.hosts = slices.Delete(r.hosts, 2, 3)
		r.feedLive(4*time.Second, encoders)
	}
	r.hosts, r.sent = r.hosts[1:], nil
	return r, a, b
}

// lagOn runs a's timers, and has it read nothing. It returns how often b has had news of holdups.
func (r *trio) lagOn(a, b *host, d time.Duration) (news int) {
	for range d / policy.HoldupEvery {
		r.run(policy.HoldupEvery)
		if a != nil {
			a.Tick(r.now)
		}
		if b.LookForHoldups(r.now) {
			news++
		}
	}
	return news
}

func TestASlowMemberIsReplacedWithOneWriteAheadOfItsBacklogAndItsPlan(t *testing.T) {
	r, a, b := withSlowA(t, true)
	r.lagOn(a, b, time.Second)
	r.assignStore(config.Assignment{From: r.now.Wall, Store: "a2"})
	r.lagOn(a, b, time.Second)
	sealedBy, voters := r.ch.SlotAt(r.now.Wall)+1, b.channels[r.ch.ID()].voters
	r.lagOn(a, b, 4*time.Second) // in which b must not outbid the ballot that is on its way
	before, writes := voters.VoterSets().Last(), a.counters.Writes
	for _, sealed := range r.sent[:len(r.sent)/2] {
		e, err := OpenEnvelope("b", sealed)
		r.check(err)
		a.HearAhead(e, r.now)
	}
	a.Flush(r.now)
	r.run(TickEvery)
	next := voters.VoterSets().Last()
	if next.Number != before.Number+1 || next.Members[0].Store != config.NameID("a2") || a.counters.Writes != writes+1 {
		t.Fatalf("after %d writes of a's, the voters are %+v", a.counters.Writes-writes, next)
	}
	if next.From > sealedBy {
		t.Errorf("a keeps the slots below %d, though b sealed by %d", next.From, sealedBy)
	}
}

func TestNoMemberSealsAloneForAMoveThatIsNotPressing(t *testing.T) {
	for name, c := range map[string]struct {
		notice time.Duration
		story  func(r *trio, a *host)
	}{
		"it has notice":                    {4 * time.Second, func(*trio, *host) {}},
		"the slow member has a later plan": {0, func(r *trio, a *host) { a.Store.cluster = &config.Cluster{Edition: r.cluster.Edition + 9} }},
	} {
		r, a, b := withSlowA(t, true)
		r.lagOn(a, b, time.Second)
		c.story(r, a)
		r.lagOn(a, b, policy.HoldupEvery)
		r.assignStore(config.Assignment{From: r.now.Wall.Add(c.notice), Store: "a2"})
		if r.lagOn(a, b, 1500*time.Millisecond); !b.channels[r.ch.ID()].voters.Stays() {
			t.Errorf("b has sealed, though %s", name)
		}
	}
}

func TestAStoreNamesAPeerOnlyWhileItRunsAndSlotsAreLateForIt(t *testing.T) {
	for name, c := range map[string]struct{ isAway, runs, named bool }{
		"it crawls while a site is away": {true, true, true},
		"the third site stands in":       {false, true, false},
		"it has stopped, and may resume": {true, false, false},
	} {
		r, a, b := withSlowA(t, c.isAway)
		if !c.runs {
			a = nil
		}
		n := r.ch.SlotAt(r.now.Wall)
		news := r.lagOn(a, b, r.ch.Start(n+1).Sub(r.now.Wall))
		for _, h := range r.hosts {
			if h.name == "b" || h.name == "c" {
				h.complete(r.ch, n, 1)
			}
		}
		if news += r.lagOn(a, b, policy.LateSlot); news > 0 {
			t.Errorf("if %s, it is named before a slot is late", name)
		}
		news = r.lagOn(a, b, time.Second)
		if named := b.Holdups()["a"] == (health.Holdup{Late: 1, Channels: 1}); named != c.named || (news == 1) != c.named {
			t.Errorf("if %s, b has news %d times, and says %v", name, news, b.Holdups())
		}
	}
}
