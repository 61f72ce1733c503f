package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/timeline"
)

// restarted returns a store that has just started after missing slots 100 to 119 of some channels.
func restarted(t *testing.T, channels int) (*host, []*config.Channel) {
	r := newTrio(t)
	r.addChannels(channels - 1)
	a := r.hosts[0]
	r.hosts = nil
	r.deliver(119)
	r.hosts = []*host{a}
	a.mustOpen()
	a.putInits()
	return a, r.cluster.Channels
}

func (r *trio) addChannels(count int) []*config.Channel {
	for i := range count {
		ch := *r.ch
		ch.Name = fmt.Sprint("more", i)
		r.cluster.Channels = append(r.cluster.Channels, &ch)
	}
	return r.cluster.Channels[1:]
}

func (h *host) putInits() {
	for _, ch := range h.trio.cluster.Channels {
		h.check(h.PutInit(ch, 0, initSegment, h.trio.now))
	}
}

func (h *host) resend(ch *config.Channel, n timeline.Slot, after time.Duration) {
	h.run(after)
	_, err := h.Begin(Ref{ch, 0, n}, h.trio.now)
	h.check(err)
}

func (h *host) awaits(cfg *config.Channel, n timeline.Slot) bool {
	ch := h.channels[cfg.ID()]
	_, expired := ch.tracks[0].expiry(ch.late(n), ch.tracks[0].awaitsResend(n))
	return !expired
}

func TestResendsAreAwaitedThoughSomeTracksRaceAhead(t *testing.T) {
	a, channels := restarted(t, 6)
	for pair := range slices.Chunk(channels, 2) { // their whole window, before the next pair's first slot
		for n := timeline.Slot(117); n > 111; n-- {
			for _, ch := range pair {
				a.resend(ch, n, resendGrace/2)
				for _, other := range channels {
					if !a.awaits(other, 111) {
						t.Fatalf("%s gave up while %s resent slot %d", other.Name, ch.Name, n)
					}
				}
			}
		}
	}
	if a.run(resendGrace); a.awaits(channels[5], 111) {
		t.Fatal("it waits on after the last resend")
	}
}

func TestNeitherOneSlowChannelNorRetriesKeepAnIdleOneWaiting(t *testing.T) {
	for name, upload := range map[string]func(i int) (channel int, n timeline.Slot){
		"one channel": func(i int) (int, timeline.Slot) { return 0, 117 - int64(i) },
		"retries":     func(i int) (int, timeline.Slot) { return i % 2, 117 },
	} {
		a, channels := restarted(t, 3)
		for i := range 7 {
			ch, n := upload(i)
			a.resend(channels[ch], n, resendGrace/2)
		}
		if !a.awaits(channels[0], 110) || a.awaits(channels[2], 110) {
			t.Errorf("%s: it waits for its track: %t; for an idle one: %t", name, a.awaits(channels[0], 110), a.awaits(channels[2], 110))
		}
	}
}

func TestAStragglerHoldsUpOnlyItsOwnTrack(t *testing.T) {
	a, channels := restarted(t, 2)
	a.resend(channels[0], 117, startDelay+resendGrace)
	if !a.awaits(channels[0], 116) || a.awaits(channels[1], 116) {
		t.Fatalf("it waits for its track: %t; for another: %t", a.awaits(channels[0], 116), a.awaits(channels[1], 116))
	}
}

// Site b alone has a copy of slot 110, and nobody has 111. Every site gets 200 late uploads a second
// on other channels, which take turns. With under 400 of them, the same slots come again.
func TestAQueueOfLateTracksPutsOffFetchesAndGapsButRetriesDoNot(t *testing.T) {
	for tracks, putOff := range map[int]bool{16: false, 30: false, 400: true} {
		r, others := crowded(t, tracks)
		r.deliver(110)
		r.hosts[1].complete(r.ch, 110, 1)
		turn := 0
		crowdUntil := func(end timeline.Slot) {
			for ; r.now.Wall.Before(r.ch.Start(end)); turn++ {
				for _, h := range r.hosts {
					h.resend(others[turn%tracks], r.lateSlot(), 0)
				}
				if turn%4 == 3 {
					r.run(TickEvery)
				}
			}
		}
		isGap := func(n timeline.Slot) bool {
			e := r.hosts[0].channels[r.ch.ID()].tracks[0].ledger.At(n)
			return e != nil && e.Val.IsGap()
		}
		if crowdUntil(112); (len(r.hosts[0].fetched) == 0) != putOff {
			t.Errorf("%d late tracks: fetched %v", tracks, r.hosts[0].fetchedSlots())
		}
		if crowdUntil(115); isGap(111) == putOff {
			t.Errorf("%d late tracks: three segments on, slot 111 is a gap: %t", tracks, putOff)
		}
		if crowdUntil(116 + r.cluster.Window); isGap(110) || !isGap(111) {
			t.Errorf("%d late tracks: past the live window, slots 110 and 111 are gaps: %t, %t", tracks, isGap(110), isGap(111))
		}
	}
}

// putsOffAFetch gives site b alone a copy of slot n, and reports whether site a has still not fetched
// it a segment later. From the slot's start, upload is called 200 times a second.
func (r *trio) putsOffAFetch(n timeline.Slot, upload func(turn int)) bool {
	turn := 0
	crowdUntil := func(end timeline.Slot) {
		for ; r.now.Wall.Before(r.ch.Start(end)); turn++ {
			if upload(turn); turn%4 == 3 {
				r.run(TickEvery)
			}
		}
	}
	r.deliver(n - 1)
	crowdUntil(n + 1)
	r.hosts[1].complete(r.ch, n, 1)
	crowdUntil(n + 2)
	return !slices.Contains(r.hosts[0].fetchedSlots(), n)
}

// crowded returns stores at the end of slot 109, and more channels, which have had no uploads.
func crowded(t *testing.T, channels int) (*trio, []*config.Channel) {
	r := newTrio(t)
	others := r.addChannels(channels)
	for _, h := range r.hosts {
		h.Reconfigure(r.cluster, r.now)
		h.putInits()
	}
	r.supply(100, 110, 1, r.hosts...)
	return r, others
}

// lateSlot returns the newest slot that is well past RepairAfter. It is not yet overdue.
func (r *trio) lateSlot() timeline.Slot {
	return r.ch.SlotAt(r.now.Wall.Add(-2*r.cluster.RepairAfter)) - 1
}

func TestOneTrackWithALongBacklogIsNoQueue(t *testing.T) {
	for tracks, want := range map[int]bool{1: false, 50: true} {
		r, others := crowded(t, tracks)
		hosts := r.hosts
		r.hosts = nil
		r.deliver(1999)
		r.hosts = hosts
		for _, h := range hosts {
			h.mustOpen()
			h.putInits()
		}
		got := r.putsOffAFetch(2000, func(turn int) {
			for _, h := range hosts {
				h.resend(others[turn%tracks], 1998-timeline.Slot(turn/tracks), 0)
			}
		})
		if got != want {
			t.Errorf("%d tracks resend what the stores missed: a fetch is put off: %t", tracks, got)
		}
	}
}

func TestUploadsOfDecidedSlotsAreNoQueue(t *testing.T) {
	for _, decided := range []bool{false, true} {
		r, others := crowded(t, 400)
		got := r.putsOffAFetch(110, func(turn int) {
			n := r.lateSlot()
			if decided {
				n -= 3 // a gap by now
			}
			r.hosts[0].resend(others[turn%len(others)], n, 0)
		})
		if got == decided {
			t.Errorf("the late slots are decided: %t; a fetch is put off: %t", decided, got)
		}
	}
}

// The other sites still expect their own copies, so the slots stay undecided.
func TestSecondTriesAtShortSlotsAreNoQueue(t *testing.T) {
	for _, short := range []bool{false, true} {
		r, others := crowded(t, 400)
		a := r.hosts[0]
		got := r.putsOffAFetch(110, func(turn int) {
			ch, n := others[turn%len(others)], r.lateSlot()
			if short {
				a.Short(Ref{ch, 0, n}, r.now)
			}
			a.resend(ch, n, 0)
		})
		if got == short {
			t.Errorf("the late slots were closed short: %t; a fetch is put off: %t", short, got)
		}
	}
}

func TestALiveSlotBetweenRetriesIsNoRetry(t *testing.T) {
	r := newTrio(t)
	track := r.hosts[0].channels[r.ch.ID()].tracks[0]
	track.turnAway(110) // and then the source jumps back
	track.turnAway(104)
	for n, want := range map[timeline.Slot]bool{103: true, 104: true, 105: false, 110: true, 111: false} {
		if track.isRetry(n) != want {
			t.Errorf("slot %d is a retry: %t", n, !want)
		}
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
