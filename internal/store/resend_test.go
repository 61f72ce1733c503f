package store

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/timeline"
)

// restarted returns a store that has just started after missing slots 100 to 119 of some channels.
func restarted(t *testing.T, channels int) (*host, []*config.Channel) {
	r := newTrio(t)
	for i := 1; i < channels; i++ {
		ch := *r.ch
		ch.Name = fmt.Sprint("more", i)
		r.cluster.Channels = append(r.cluster.Channels, &ch)
	}
	a := r.hosts[0]
	r.hosts = nil
	r.deliver(119)
	r.hosts = []*host{a}
	a.mustOpen()
	for _, ch := range r.cluster.Channels {
		r.check(a.PutInit(ch, 0, initSegment, r.now))
	}
	return a, r.cluster.Channels
}

func (h *host) resend(ch *config.Channel, n timeline.Slot, after time.Duration) {
	h.run(after)
	_, err := h.Begin(Ref{ch, 0, n}, h.trio.now)
	h.check(err)
}

func (h *host) awaits(cfg *config.Channel, n timeline.Slot) bool {
	ch := h.channels[cfg.ID()]
	_, expired := ch.tracks[0].expiry(ch.late(n), false)
	return !expired
}

func TestASlowEncoderIsAwaitedOnlyOnTheTracksThatItResends(t *testing.T) {
	a, channels := restarted(t, 5)
	resent, idle := channels[:4], channels[4]
	for n := timeline.Slot(117); n > 111; n-- {
		for _, ch := range resent {
			a.resend(ch, n, resendGrace/2) // so a track's own turns are two seconds apart
			for _, other := range resent {
				if !a.awaits(other, 111) {
					t.Fatalf("%s gave up while %s resent slot %d", other.Name, ch.Name, n)
				}
			}
		}
		if want := 117-n <= idleRounds; a.awaits(idle, 111) != want {
			t.Fatalf("after slot %d, waiting for the idle track is %t", n, !want)
		}
	}
	if a.run(resendGrace); a.awaits(resent[3], 111) {
		t.Fatal("it waits on after the last resend")
	}
}

func TestAStragglerHoldsUpOnlyItsOwnTrack(t *testing.T) {
	a, channels := restarted(t, 2)
	a.resend(channels[0], 117, startDelay+resendGrace)
	if !a.awaits(channels[0], 116) || a.awaits(channels[1], 116) {
		t.Fatalf("it waits for its track: %t; for another: %t", a.awaits(channels[0], 116), a.awaits(channels[1], 116))
	}
}

func TestAClockInDoubtHoldsUpOnlySlotsThatMayBeLive(t *testing.T) {
	a, channels := restarted(t, 1)
	a.run(TickEvery)
	a.Progress(Ref{channels[0], 0, 110}, channels[0].Segment.Times(111), a.trio.now)
	a.run(startDelay)
	if !a.awaits(channels[0], 111) || a.awaits(channels[0], 109) {
		t.Fatalf("it waits for a later slot: %t; for an earlier one: %t", a.awaits(channels[0], 111), a.awaits(channels[0], 109))
	}
}
