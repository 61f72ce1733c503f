package store

import (
	"testing"
	"time"

	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// silenceBorne has a fall silent, and returns how long it takes b to suspect it. a is then heard again.
func (r *trio) silenceBorne() time.Duration {
	a, began := r.hosts[0], r.now.Mono
	r.fallSilent(a, TickEvery)
	for r.hosts[1].peers.Named("a").Standing() == health.Ready {
		r.run(TickEvery)
	}
	took := r.now.Mono - began
	a.losing = false
	r.run(2 * TickEvery)
	return took
}

func TestOnlyAPunctualStoreIsSuspectedEarly(t *testing.T) {
	hiccup := func(r *trio) {
		r.fallSilent(r.hosts[0], policy.SuspectPunctual-TickEvery/2)
		r.hosts[0].losing = false
		r.hosts[0].beat(r.hosts[0].peers.Named("b"), 0)
		r.run(2 * TickEvery)
	}
	for name, test := range map[string]struct {
		then  func(*trio)
		early bool
	}{
		"nothing":                {func(*trio) {}, true},
		"it has just come back":  {func(r *trio) { r.fallSilent(r.hosts[0], time.Second); r.hosts[0].losing = false; r.run(time.Second) }, false},
		"it is overloaded":       {func(r *trio) { r.hosts[0].SetSaturated(policy.Saturated); r.run(time.Second) }, false},
		"this one is overloaded": {func(r *trio) { r.hosts[1].SetSaturated(policy.Saturated); r.run(time.Second) }, false},
		"the third is silent":    {func(r *trio) { r.hosts[2].losing = true }, false},
		"it was held up":         {hiccup, false},
		"that was a while ago":   {func(r *trio) { hiccup(r); r.run(2*policy.SilenceMemory + time.Second) }, true},
		"a suspicion was wrong":  {func(r *trio) { r.silenceBorne(); r.run(2*policy.SilenceMemory + time.Second) }, false},
	} {
		r := newTrio(t)
		r.run(3 * policy.SilenceMemory)
		test.then(r)
		took := r.silenceBorne()
		if early := took <= policy.SuspectPunctual+2*TickEvery; early != test.early || took > policy.Suspect+2*TickEvery {
			t.Errorf("%s: it was suspected after %v", name, took)
		}
		if test.early && r.hosts[1].peers.Named("a").Ejection.Applies(r.now.Mono) {
			t.Errorf("%s: an early suspicion ejected it", name)
		}
	}
}

func TestAStoreWhoseConnectionHasEndedIsRoutedRoundAtOnce(t *testing.T) {
	r := beforeEndOf104(t, time.Second)
	r.hosts = r.hosts[1:]
	for _, h := range r.hosts {
		h.Unlinked("a")
	}
	r.run(TickEvery)
	if got := r.hosts[1].streamOrders(104); got != "+b" {
		t.Errorf("c's streams were %q; want one from b", got)
	}
}
