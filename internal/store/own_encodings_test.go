package store

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
)

// Each site has an encoding of its own, so no marks show that the three are one time base.
func TestSitesWithTheirOwnEncodingsAndDelaysSettleOnOneAnchor(t *testing.T) {
	for _, apart := range []time.Duration{1200 * time.Millisecond, 1600 * time.Millisecond} {
		r, encoders := newFedTrio(t)
		r.hosts[0].OpenGate(outcome.Corrected)
		r.ch.Feed.Delays = [outcome.Sites]time.Duration{0, apart, 2 * apart}
		r.feedAt(4*time.Second, encoders, apart, 0, -apart)
		if placed := placedSites(encoders); placed != "abc" {
			t.Errorf("with delays %v apart, only %q are placed at once", apart, placed)
		}
		r.feedAt(26*time.Second, encoders, apart, 0, -apart)
		for site, e := range encoders {
			if got := e.Anchors(anchor.Primary); len(got) != 1 || e.Decided() != 1 {
				t.Errorf("with delays %v apart, site %d has the anchors %v after %d decisions", apart, site, got, e.Decided())
			}
		}
	}
}

// The first site has another programme, whose timestamps are an hour from the other two's.
func TestTwoSitesWithTheirOwnEncodingsOutvoteAnotherTimeBase(t *testing.T) {
	for _, apart := range []time.Duration{1200 * time.Millisecond, 1600 * time.Millisecond} {
		r, encoders := newFedTrio(t)
		r.hosts[0].OpenGate(outcome.Corrected)
		r.feedAt(20*time.Second, encoders, time.Hour)
		wrong := encoders[0].Anchors(anchor.Primary)
		r.feedAt(30*time.Second, encoders, time.Hour, 0, -apart)
		got := encoders[1].Anchors(anchor.Primary)
		if len(wrong) != 1 || len(got) == 0 || got[len(got)-1].Offset == wrong[0].Offset || encoders[1].Decided() != 2 {
			t.Errorf("with delays %v apart, the anchors went from %v to %v in %d decisions", apart, wrong, got, encoders[1].Decided())
		}
	}
}

// placedSites has a letter for each encoder that has an anchor, and so makes slots.
func placedSites(encoders []*anchor.Follower) (letters string) {
	for site, e := range encoders {
		if len(e.Anchors(anchor.Primary)) > 0 {
			letters += "abc"[site:][:1]
		}
	}
	return letters
}

// A refused site is given no anchor at any moment, so it has no copy to confirm.
func TestAnOwnEncodingThatIsFarFromTheOthersIsPlacedOnlyWhileItsDelayIsDeclared(t *testing.T) {
	for _, delay := range []time.Duration{1600 * time.Millisecond, 7 * time.Second, -3 * time.Second} {
		r, encoders := newFedTrio(t)
		play := func(lasts time.Duration) { r.feedAt(lasts, encoders, 0, 0, -delay) }
		for range 30 * time.Second / StateEvery {
			if play(StateEvery); len(encoders[2].Anchors(anchor.Primary)) > 0 {
				t.Fatalf("a delay of %v is taken on trust", delay)
			}
		}
		said := r.hosts[2].news().feedsStatus().Standings[0]
		if !said.Differs || said.Declare == nil || *said.Declare != delay {
			t.Fatalf("with a delay of %v, status says %+v", delay, said)
		}
		for _, step := range []struct {
			declared time.Duration
			placed   string
		}{{delay, "abc"}, {0, "ab"}, {delay + 1500*time.Millisecond, "ab"}, {delay, "abc"}} {
			r.ch.Feed.Delays[2] = step.declared
			play(4 * time.Second)
			before := placedSites(encoders)
			r.hosts[2].mustOpen()
			if play(15 * time.Second); before != step.placed || placedSites(encoders) != step.placed || encoders[0].Decided() != 1 {
				t.Errorf("with %v declared as %v, %q are placed, and %q after a restart, by decision %d", delay, step.declared, before, placedSites(encoders), encoders[0].Decided())
			}
		}
	}
}

// The sites' delays count from each other, so it does not matter whose feed comes first.
func TestSitesWithDeclaredDelaysJoinInAnyOrderAndThroughAJump(t *testing.T) {
	for _, delays := range [][outcome.Sites]time.Duration{{0, 3 * time.Second, 6 * time.Second}, {6 * time.Second, 0, 3 * time.Second}, {3 * time.Second, 0, 0}} {
		r, encoders := newFedTrio(t)
		r.ch.Feed.Delays = delays
		ahead := []time.Duration{-delays[0], -delays[1], -delays[2]}
		for fed := range outcome.Sites {
			r.feedAt(10*time.Second, encoders, ahead[:fed+1]...)
		}
		if placed := placedSites(encoders); placed != "abc" || encoders[0].Decided() > 2 || encoders[0].Anchors(anchor.Primary)[0].Series != encoders[2].Anchors(anchor.Primary)[0].Series {
			t.Errorf("with the delays %v, %q are placed by decision %d", delays, placed, encoders[0].Decided())
		}
		for since := time.Duration(0); since < 15*time.Second; since += time.Second {
			for site, delay := range delays {
				if delay == since {
					ahead[site] += time.Hour
				}
			}
			r.feedAt(time.Second, encoders, ahead...)
		}
		if placed := placedSites(encoders); placed != "abc" {
			t.Errorf("with the delays %v, %q are placed after a jump", delays, placed)
		}
	}
}

// Each site has its own encoding, and the first site's feed ends. It may be of a still picture, since none is compared.
func TestASiteWithItsOwnEncodingAirsOnceTheFeedOnAirHasEnded(t *testing.T) {
	for _, declared := range []bool{false, true} {
		r, encoders := newFedTrio(t)
		ahead := []time.Duration{0, 1600 * time.Millisecond, 3200 * time.Millisecond}
		want := "a"
		if declared {
			r.ch.Feed.Delays, want = [outcome.Sites]time.Duration{0, -ahead[1], -ahead[2]}, "abc"
		}
		r.feedAt(10*time.Second, encoders, 0)
		r.feedAt(30*time.Second, encoders, ahead...)
		if placed := placedSites(encoders); placed != want {
			t.Errorf("%q are placed, want %q", placed, want)
		}
		if r.feedFrom(1, 4*time.Second, encoders, ahead...); placedSites(encoders[1:]) == "" {
			t.Errorf("with delays declared %v, no site is placed two segments after the feed on air ended", declared)
		}
	}
}
