package routes

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/comparison"
	"lockstep/internal/store/lease"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots/slotstest"
	"lockstep/internal/store/supply"
)

const first = slotstest.First

// newChannel returns one whose own encoder is delivering.
func newChannel(t *testing.T) (*slotstest.Rig, *Channel) {
	r := slotstest.New(t)
	encoders := supply.New(r.Channel, new(supply.Shared))
	encoders.Follow(r.Track)
	encoders.Hear(supply.ProgressReport{Now: r.Now()})
	return r, New(encoders, comparison.New(encoders, new(anchor.Voter)), lease.New(encoders.Channel))
}

func route(ch *Channel) policy.Route {
	ch.supply.TendStatuses(ch.Hints())
	sites := ch.SitesOf(ch.Lead(), first)
	ch.MarkFetchFailing(&sites, first)
	best, _ := sites.Route(0)
	return best
}

func TestARouteGoesRoundASiteThatDoesNotDeliver(t *testing.T) {
	_, ch := newChannel(t)
	if got := route(ch); got != (policy.Route{Sender: 0, Receiver: 1}) {
		t.Errorf("with all well the route is %v", got)
	}
	ch.Eject(0b010, new(ch.Sites(first)))
	if got := route(ch); got != (policy.Route{Sender: 0, Receiver: 2}) {
		t.Errorf("with b late it is %v", got)
	}
	_, ch = newChannel(t)
	ch.supply.Of(ch.Lead()).MarkIncomplete(first)
	if got := route(ch); got.Sender != 1 {
		t.Errorf("with a's copy incomplete it is %v", got)
	}
}

func TestFailingFetchesCountOnlyWhileTheOtherPeersSucceed(t *testing.T) {
	r, ch := newChannel(t)
	for _, p := range r.Heard {
		p.NoteFetch(true, r.Clock.Running())
		sites := ch.Sites(first)
		ch.MarkFetchFailing(&sites, first)
		if sites.Peers[1].FetchFailing != (p == r.B) || sites.Peers[2].FetchFailing {
			t.Errorf("once %s's have failed too, the sites are %+v", p.Name, sites.Peers)
		}
	}
}

const ms = time.Millisecond

func TestRoutesBecomeSlowOnlyAfterAStreakAndFromALaterSlot(t *testing.T) {
	_, ch := newChannel(t)
	ch.Cfg.First -= policy.Comparisons
	for range policy.Comparisons {
		if ch.slow.Version != 0 {
			t.Fatal("they change too soon")
		}
		ch.judgeRoutes(&measures{behind: [...]time.Duration{0, -60 * ms, -60 * ms}})
	}
	if ch.slow.at(first+1) != (wire.Routes{}) || ch.slow.at(first+2) != (wire.Routes{0b110}) {
		t.Errorf("it states %+v", ch.Hints().Slow)
	}
	for range 2 * policy.Comparisons {
		ch.judgeRoutes(&measures{})
	}
	if ch.slow.Version != 1 {
		t.Error("they change back with no back-off")
	}
}

func TestWhichRoutesAreSlow(t *testing.T) {
	type three = [outcome.Sites]time.Duration
	for name, c := range map[string]struct {
		measures
		before, want wire.Routes
	}{
		"all alike":                  {},
		"a later input may receive":  {measures: measures{behind: three{0, 50 * ms, 140 * ms}}, want: wire.Routes{2: 0b011}},
		"unless its lease holds":     {measures: measures{behind: three{0, 110 * ms, 450 * ms}}, want: wire.Routes{0b100, 0b100, 0b011}},
		"a channel that must move":   {measures: measures{behind: three{0, -450 * ms, -340 * ms}}, want: wire.Routes{0b110, 0b001, 0b011}},
		"one long link":              {measures: measures{delays: [...]wire.Delays{2: {RoundTrips: three{200 * ms}}}}, want: wire.Routes{0b100, 0, 0b001}},
		"one slow disk":              {measures: measures{delays: [...]wire.Delays{{Write: 90 * ms}, {}, {}}}, want: wire.Routes{0b110, 0b001, 0b001}},
		"three busy disks":           {measures: measures{delays: [...]wire.Delays{{Write: 190 * ms}, {Write: 100 * ms}, {Write: 60 * ms}}}},
		"not slow enough to leave":   {measures: measures{behind: three{2: 30 * ms}}},
		"nor quick enough to return": {measures: measures{behind: three{2: 30 * ms}}, before: wire.Routes{2: 0b011}, want: wire.Routes{2: 0b011}},
	} {
		if got := c.slowRoutes(0, c.before); got != c.want {
			t.Errorf("%s: %03b; want %03b", name, got, c.want)
		}
	}
}

func TestANewChannelLeavesASlowRouteAtOnce(t *testing.T) {
	_, ch := newChannel(t)
	ch.judgeRoutes(&measures{behind: [...]time.Duration{0, time.Second, 0}})
	if order := ch.order(first+2, 0); order[2] != 1 {
		t.Errorf("the order is %v", order)
	}
}
