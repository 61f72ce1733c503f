package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

const longWait = 3 * time.Minute

// waitingAfterOneSlot is afterOneSlot for a channel that waits for silent encoders.
func waitingAfterOneSlot(t *testing.T) *trio {
	r := afterOneSlot(t)
	r.ch.WaitForEncoder = longWait
	return r
}

// cutOff has each site's encoder make its last progress report on such a channel, and returns the trio once slot 101 is being made.
func cutOff(t *testing.T) *trio {
	r := waitingAfterOneSlot(t)
	for _, h := range r.hosts {
		h.State(r.ch, ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch), Pending: [][]Slots{{{From: 101, To: 103}}}, From: "encoder"}, r.now)
	}
	return r
}

func TestALongSilenceLosesOnlyTheSlotsThatHaveHadTheirWait(t *testing.T) {
	for _, wait := range []time.Duration{20 * time.Second, longWait, 5 * time.Minute} {
		r := cutOff(t)
		r.ch.WaitForEncoder = wait
		r.run(6 * time.Minute)
		now := r.ch.SlotAt(r.now.Wall)
		oldest := now - timeline.Slot(wait/r.ch.Duration())
		for n := timeline.Slot(101); n < now; n++ {
			if isGap := r.stateOf(n) == "gap"; isGap && n >= oldest || !isGap && n < oldest-3 {
				t.Fatalf("slots are waited for from %d, and slot %d is %s", oldest, n, r.stateOf(n))
			}
		}
		r.feed(StateEvery, Slots{From: oldest, To: now})
		for _, h := range r.hosts {
			h.complete(r.ch, oldest, 1)
		}
		r.feed(time.Second, Slots{From: oldest + 1, To: now})
		r.hosts[0].expectMedia(oldest, oldest+1)
		if r.feed(10 * time.Second); r.stateOf(now) != "gap" {
			t.Errorf("a slot that the encoders no longer owe is %s", r.stateOf(now))
		}
	}
}

func TestEncodersThatHaveGoneForGoodHoldUpNoSlotOnceAnotherIsOnTime(t *testing.T) {
	r := cutOff(t)
	r.run(6 * time.Minute)
	back := r.ch.SlotAt(r.now.Wall)
	for range 30 * time.Second / StateEvery {
		r.hosts[0].State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch)}, r.now)
		r.run(StateEvery)
		if n := r.ch.SlotAt(r.now.Wall) - 4; n > back+1 && r.stateOf(n) != "gap" {
			t.Fatalf("three segments after its end, slot %d is %s", n, r.stateOf(n))
		}
	}
}

// listEncoders has the cluster file name each site's encoder.
func (r *trio) listEncoders() {
	for i := range r.cluster.Sites {
		r.cluster.Sites[i].Encoders = []config.Encoder{{Name: "encoder"}}
	}
}

// expectGapsOnlyBelow fails unless the slots from 101 are gaps up to about the given one, and no later one is.
func (r *trio) expectGapsOnlyBelow(kept timeline.Slot) {
	r.tb.Helper()
	for n := timeline.Slot(101); n < r.ch.SlotAt(r.now.Wall); n++ {
		if isGap := r.stateOf(n) == "gap"; isGap && n >= kept || !isGap && n < kept-3 {
			r.tb.Fatalf("expected gaps only below slot %d, and slot %d is %s", kept, n, r.stateOf(n))
		}
	}
}

func TestAProgressReportMadeBeforeAnyFrameSpeaksOnlyOfItsPast(t *testing.T) {
	r := waitingAfterOneSlot(t)
	for range 20 * time.Second / StateEvery {
		r.run(StateEvery)
		for _, h := range r.hosts {
			h.State(r.ch, ProgressReport{From: "encoder"}, r.now)
		}
	}
	last := r.ch.SlotAt(r.now.Wall)
	r.expectGapsOnlyBelow(last)
	r.run(45 * time.Second)
	r.expectGapsOnlyBelow(last)
}

func TestAProgressReportThatWaitedThroughAPauseDoesNotSpeakOfIt(t *testing.T) {
	r := cutOff(t)
	r.now = timeline.Instant{Mono: r.now.Mono + 20*time.Second, Wall: r.now.Wall.Add(20 * time.Second)}
	for _, h := range r.hosts {
		h.State(r.ch, ProgressReport{From: "encoder"}, r.now)
	}
	r.run(10 * time.Second)
	r.expectGapsOnlyBelow(101)
}

func TestStoresThatRestartInASilenceBeginTheWaitAgain(t *testing.T) {
	r := cutOff(t)
	r.listEncoders()
	for range 3 {
		r.run(20 * time.Second)
		r.restartAllAfter(time.Second)
	}
	r.run(100 * time.Second)
	r.expectGapsOnlyBelow(101)
	r.restartAllAfter(time.Second)
	r.run(longWait - time.Second)
	r.expectGapsOnlyBelow(101)
	r.run(time.Minute)
	r.expectGapsOnlyBelow(r.ch.SlotAt(r.now.Wall.Add(-longWait)))
}

func TestUploadsThatComeBeforeProgressReportsDisownNothingAfterARestart(t *testing.T) {
	r := cutOff(t)
	r.listEncoders()
	r.run(time.Minute)
	r.restartAllAfter(time.Second)
	r.run(10 * time.Second)
	r.feed(FirstProgressReport - time.Second)
	r.expectGapsOnlyBelow(101)
	r.feed(10 * time.Second) // so it is an encoder that makes none
	r.expectGapsOnlyBelow(r.ch.SlotAt(r.now.Wall))
}

// By default time wins. The media is kept all the same.
func TestSilentEncodersLeaveLateCopies(t *testing.T) {
	for _, lose := range []func(*host){
		func(*host) {},
		func(h *host) { h.mustOpen() }, // the stores restart as the cut begins
	} {
		r := cutOff(t)
		r.ch.WaitForEncoder = 0
		r.listEncoders()
		for _, h := range r.hosts {
			lose(h)
		}
		r.run(30 * time.Second)
		for n := timeline.Slot(101); n < 112; n++ {
			for _, h := range r.hosts {
				h.sendLate(n, "from "+h.name)
			}
		}
		r.feed(2 * time.Second)
		for n := timeline.Slot(101); n < 112; n++ {
			r.expectLate(n, "from a")
		}
	}
}

// Every encoder is silent, so none is on time at any moment.
func TestAStoreThatReturnsDoesNotPassForHavingAPunctualEncoder(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		for away := 2 * time.Second; away < 6*time.Second; away += 260 * time.Millisecond {
			r := cutOff(t)
			all, a := r.hosts, r.hosts[0]
			r.run(14 * time.Second)
			r.hosts = all[1:]
			if r.run(away); restarts {
				a.mustOpen()
			}
			r.hosts, a.losing = all, true // until its links are up
			r.run(200 * time.Millisecond)
			a.losing = false
			r.run(8 * time.Second)
			for n := timeline.Slot(101); n < r.ch.SlotAt(r.now.Wall); n++ {
				if r.stateOf(n) == "gap" {
					t.Errorf("away for %v, with a restart: %t; slot %d is a gap", away, restarts, n)
				}
			}
		}
	}
}

// runOnTime runs for d while the first sites' encoders are on time with no input. Each owes what is given for it.
func (r *trio) runOnTime(d time.Duration, pending ...[]Slots) {
	for end := r.now.Mono + d; r.now.Mono < end; r.run(StateEvery) {
		for i, slots := range pending {
			r.hosts[i].State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch), Pending: [][]Slots{slots}}, r.now)
		}
	}
}

func TestStoresThatStartBeforeTheirEncodersAwaitTheSpoolsOldSlots(t *testing.T) {
	for _, returns := range []bool{true, false} {
		r := afterOneSlot(t)
		for i := range r.cluster.Sites {
			r.cluster.Sites[i].Encoders = []config.Encoder{{Name: "encoder"}}
		}
		r.restartAllAfter(time.Minute)
		window := r.ch.SlotAt(r.now.Wall) - r.cluster.Window
		r.run(35 * time.Second)
		if old, live := r.stateOf(window-1), r.stateOf(r.ch.SlotAt(r.now.Wall)-3); old != "open" || live != "gap" {
			t.Fatalf("a slot from before the window is %s, and a live one is %s", old, live)
		}
		if !returns {
			if r.run(r.cluster.WaitForSite); r.stateOf(101) != "gap" || r.stateOf(window-1) != "gap" {
				t.Errorf("after wait_for_site, the first slot is %s", r.stateOf(101))
			}
			continue
		}
		r.feed(StateEvery, Slots{From: 101, To: window})
		for n := timeline.Slot(101); n < window; n++ {
			r.hosts[0].complete(r.ch, n, 1)
		}
		r.feed(10 * time.Second)
		r.hosts[0].expectMedia(101, window)
	}
}

func TestStoresAwaitNoSpoolOfAnEncoderThatHasNothingToSay(t *testing.T) {
	for name, c := range map[string]struct {
		habits config.Habits
		posts  bool
		want   string
	}{
		"it posts no report":     {posts: true, want: "gap"},
		"it never makes reports": {habits: config.Habits{NoProgressReports: true}, want: "gap"},
	} {
		r := afterOneSlot(t)
		for i := range r.cluster.Sites {
			r.cluster.Sites[i].Encoders = []config.Encoder{{Name: "encoder", Habits: c.habits}}
		}
		r.restartAllAfter(time.Minute)
		for _, h := range r.hosts {
			if c.posts {
				h.BeginPost("encoder")
			}
		}
		if r.run(35 * time.Second); r.stateOf(101) != c.want {
			t.Errorf("%s: the outage's first slot is %s; want %s", name, r.stateOf(101), c.want)
		}
	}
}

func TestAChannelThatIsAddedInASilenceWaitsOnlyIfItChoosesTo(t *testing.T) {
	for _, isExternal := range []bool{false, true} {
		for wait, want := range map[time.Duration]string{0: "gap", longWait: "open"} {
			r := cutOff(t)
			r.listEncoders()
			r.run(2 * time.Second)
			r.addChannels(1)
			r.ch = r.cluster.Channels[1]
			r.ch.First, r.ch.External, r.ch.WaitForEncoder = 105, isExternal, wait
			for _, h := range r.hosts {
				h.Reconfigure(r.cluster, r.now)
			}
			if r.run(30 * time.Second); r.stateOf(106) != want {
				t.Errorf("external: %t; with a wait of %v, the slot is %s", isExternal, wait, r.stateOf(106))
			}
		}
	}
}

// Its last post speaks only of the slots that were over by then.
func TestAnEncoderThatLeavesAChannelOutIsNotWaitedFor(t *testing.T) {
	r := cutOff(t)
	r.listEncoders()
	for range 20 * time.Second / StateEvery {
		r.run(StateEvery)
		for _, h := range r.hosts {
			h.BeginPost("encoder")
		}
	}
	last := r.ch.SlotAt(r.now.Wall)
	r.run(30 * time.Second)
	r.expectGapsOnlyBelow(last)
}

// One encoder is back with nothing of the silence, and the other two stay away for longer than a site is waited for.
func TestAWaitThatIsLongerThanWaitForSiteHolds(t *testing.T) {
	r := cutOff(t)
	r.ch.WaitForEncoder = 2 * r.cluster.WaitForSite
	r.run(time.Minute)
	r.runOnTime(time.Second, nil, nil)
	if r.runOnTime(r.cluster.WaitForSite+time.Minute, nil, nil); r.stateOf(102) != "open" {
		t.Errorf("within the wait, the slot is %s", r.stateOf(102))
	}
	if r.runOnTime(r.cluster.WaitForSite, nil, nil); r.stateOf(102) != "gap" {
		t.Errorf("after the wait, the slot is %s", r.stateOf(102))
	}
}

// By default the live window is listed on time, and only older slots wait for the spool.
func TestStoresThatStartBeforeTheirEncodersAwaitLiveSlotsOnlyByChoice(t *testing.T) {
	for _, wait := range []time.Duration{0, longWait} {
		r, window := afterAnOutage(t, "new")
		r.ch.WaitForEncoder = wait
		spooledTo := r.ch.SlotAt(r.now.Wall) - 1
		r.run(6 * time.Second)
		r.post(time.Second, map[string][]Slots{"new": {{From: 101, To: spooledTo}}})
		r.expectStates("open", 101, window-1)
		if wait == 0 {
			r.expectStates("gap", window+1, spooledTo)
		} else {
			r.expectStates("open", window-1, spooledTo)
		}
	}
}
