package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// test/anchorsim has the rest of what stores do about anchors.
func TestAnAnchorIsDecidedWhileAnOlderReleaseRuns(t *testing.T) {
	const offset = 90_000
	r := newTrio(t)
	r.ch.Feed = &config.Feed{Offsets: []config.FeedOffset{{Ticks: offset}}}
	r.outdate()
	encoders := []*anchor.Follower{anchor.NewFollower(1), anchor.NewFollower(2)}
	play := func(ahead time.Duration) []anchor.Anchor {
		for range 50 {
			r.run(StateEvery)
			stamp := timeline.PTSOf(r.now.Wall.Sub(r.ch.Epoch)+ahead) - offset
			for i, f := range encoders {
				h := r.hosts[i]
				h.outdated = false
				f.Picture(anchor.Primary, stamp, stamp, r.now.Mono)
				h.State(r.ch, ProgressReport{Feeds: f.Report(r.now.Mono)}, r.now)
				reply, _ := h.Reply(r.ch)
				f.Hear(reply.Anchors, r.now.Mono)
			}
		}
		return encoders[0].Anchors(anchor.Primary)
	}
	if got := play(0); len(got) != 1 || got[0].Offset != offset {
		t.Errorf("the plan's offset fits, and the encoder is given %v", got)
	}
	if got := play(time.Hour); len(got) != 1 {
		t.Errorf("with the gate shut, a jump gets %v", got)
	}
}

// feedAt has each running host's encoder report a feed whose timestamps are so far ahead of the time.
func (r *trio) feedAt(lasts time.Duration, encoders []*anchor.Follower, ahead ...time.Duration) {
	r.feedFrom(0, lasts, encoders, ahead...)
}

// feedFrom leaves the hosts before the first with no feed.
func (r *trio) feedFrom(first int, lasts time.Duration, encoders []*anchor.Follower, ahead ...time.Duration) {
	for range lasts / StateEvery {
		r.run(StateEvery)
		for i, h := range r.hosts {
			f := encoders[i]
			if first <= i && i < len(ahead) {
				stamp := timeline.PTSOf(r.now.Wall.Sub(r.ch.Epoch) + ahead[i])
				f.Picture(anchor.Primary, stamp, stamp, r.now.Mono)
			}
			h.State(r.ch, ProgressReport{Feeds: f.Report(r.now.Mono), Pending: [][]Slots{nil}}, r.now)
			reply, _ := h.Reply(r.ch)
			f.Hear(reply.Anchors, r.now.Mono)
		}
	}
}

func newFedTrio(t *testing.T) (*trio, []*anchor.Follower) {
	r := newTrio(t)
	r.ch.Feed = &config.Feed{FindOffset: true}
	return r, []*anchor.Follower{anchor.NewFollower(1), anchor.NewFollower(2), anchor.NewFollower(3)}
}

func TestSlotsWhoseFramesWaitForAnAnchorAreNotGivenUpAsTheOtherSitesReturn(t *testing.T) {
	r, encoders := newFedTrio(t)
	all := r.hosts
	r.feedAt(10*time.Second, encoders, 0)
	r.hosts = all[:1]
	r.feedAt(6*time.Second, encoders, 0)
	first := r.ch.SlotAt(r.now.Wall) + 1
	r.feedAt(40*time.Second, encoders, time.Hour)
	r.hosts = all
	for i := 0; i < 50 && encoders[0].Anchors(anchor.Primary) == nil; i++ {
		r.feedAt(StateEvery, encoders, time.Hour)
	}
	if got := encoders[0].Anchors(anchor.Primary); len(got) != 1 || got[0].From != first {
		t.Errorf("its anchors are %v, want one from slot %d", got, first)
	}
	if gaps := all[0].news().lead().Ledger().Within(first, config.Forever); len(gaps) > 0 {
		t.Errorf("slot %d is given up", gaps[0].From)
	}
}

func TestSlotsWhoseFramesWaitForAnAnchorAreNotGivenUpAsAllStoresReturn(t *testing.T) {
	r, encoders := newFedTrio(t)
	all := r.hosts
	r.feedAt(10*time.Second, encoders, 0)
	r.hosts = nil
	first := r.ch.SlotAt(r.now.Wall) + 1
	for range 40 * time.Second / StateEvery {
		r.run(StateEvery)
		stamp := timeline.PTSOf(r.now.Wall.Sub(r.ch.Epoch) + time.Hour)
		encoders[0].Picture(anchor.Primary, stamp, stamp, r.now.Mono)
	}
	r.hosts = all
	r.run(2 * StateEvery)
	for i := 0; i < 50 && encoders[0].Anchors(anchor.Primary) == nil; i++ {
		r.feedAt(StateEvery, encoders, time.Hour)
	}
	if got := encoders[0].Anchors(anchor.Primary); len(got) != 1 || got[0].From != first {
		t.Errorf("its anchors are %v, want one from slot %d", got, first)
	}
	if gaps := all[0].news().lead().Ledger().Within(first, config.Forever); len(gaps) > 0 {
		t.Errorf("slot %d is given up", gaps[0].From)
	}
}
