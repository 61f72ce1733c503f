package routes

import (
	"testing"

	"lockstep/internal/protocol/anchor"
	"lockstep/internal/store/comparison"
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
	return r, New(encoders, comparison.New(encoders, new(anchor.Voter)))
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

func TestASiteNamesItsInputTheSlowestOnlyAfterAStreakAndFromALaterSlot(t *testing.T) {
	_, ch := newChannel(t)
	for range policy.Comparisons {
		if ch.lagging.Site != 0 {
			t.Fatal("it names itself too soon")
		}
		ch.judgeInput(policy.Lagging)
	}
	if ch.lagging.at(first+1) != 0 || ch.lagging.at(first+2) != 0b001 {
		t.Errorf("it states %+v", ch.Hints().SlowestInput)
	}
}
