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

func TestASlowMemberIsReplacedAheadOfItsBacklogAndKeepsNoSlotBeyondTheSeal(t *testing.T) {
	r, a, b := withSlowA(t, true)
	r.lagOn(a, b, time.Second)
	r.assignStore(config.Assignment{From: r.now.Wall, Store: "a2"})
	a.Reconfigure(r.cluster, r.now)
	voters := b.channels[r.ch.ID()].voters
	before, sealedBy := voters.VoterSets().Last(), r.ch.SlotAt(r.now.Wall.Add(3*time.Second))+1
	for range 2 {
		r.lagOn(a, b, 3*time.Second) // in which neither may outbid the ballot that is on its way
		for _, sealed := range r.sent[:len(r.sent)/2] {
			e, err := OpenEnvelope("b", sealed)
			r.check(err)
			a.HearAhead(e, r.now)
		}
		r.sent = nil
		a.Flush(r.now)
	}
	r.run(TickEvery)
	next := voters.VoterSets().Last()
	if next.Number != before.Number+1 || next.Members[0].Store != config.NameID("a2") || next.From > sealedBy {
		t.Errorf("the voters are %+v; a sealed by slot %d", next, sealedBy)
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
