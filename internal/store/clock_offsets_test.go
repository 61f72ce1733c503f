package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// feeding is how a site's encoder behaves in feedLive.
type feeding struct {
	off     time.Duration // how far its time is from the hosts'
	idle    bool          // it states that time, but has no input
	content string        // of its copies, after the slot's number
}

func contentOf(n timeline.Slot, content string) string { return string(rune(n)) + content }

// feedLive runs for d. Each encoder states its time, and uploads each slot as that ends by its time.
func (r *trio) feedLive(d time.Duration, encoders map[*host]feeding) {
	for range d / StateEvery {
		r.run(StateEvery)
		for _, h := range r.hosts {
			e, runs := encoders[h]
			if !runs {
				continue
			}
			now := r.now.Wall.Sub(r.ch.Epoch) + e.off
			h.State(r.ch, ProgressReport{Now: now}, r.now)
			if n := r.ch.Segment.Into(now) - 1; !e.idle && r.ch.Segment.Into(now-StateEvery) == n {
				h.upload(n, e.content)
			}
		}
	}
}

func (h *host) upload(n timeline.Slot, content string) {
	ref := Ref{Channel: h.ch, Track: 0, Slot: n}
	keep, err := h.Begin(ref, h.now)
	if h.check(err); keep {
		c := Copy{Value: outcome.Of([]byte(contentOf(n, content))), At: Location{First: 1, File: 2, Offset: uint32(n)}}
		h.check(h.Complete(ref, c, initSegment, h.now))
	}
}

func (h *host) sourceOffset() time.Duration { return h.Status(h.now).Channels[0].SourceOffset }

func TestASiteWithNoInputTakesTheTimeFromThoseThatHaveSome(t *testing.T) {
	const wrong = 40 * time.Second
	for name, c := range map[string]struct {
		source, stale time.Duration
		thirdIsDown   bool
	}{
		"its encoder died behind":            {0, -wrong, false},
		"its encoder died ahead":             {0, wrong, false},
		"behind, with one peer":              {0, -wrong, true},
		"the source has since jumped ahead":  {wrong, 0, false},
		"the source has since jumped behind": {-wrong, 0, false},
	} {
		r := newTrio(t)
		r.run(2 * wrong)
		a, b, unfed := r.hosts[0], r.hosts[1], r.hosts[2]
		encoders := map[*host]feeding{a: {off: c.source}, b: {off: c.source}, unfed: {off: c.stale, idle: true}}
		if c.thirdIsDown {
			r.hosts = []*host{a, unfed}
		}
		r.feedLive(10*time.Second, encoders)
		r.hosts = []*host{a, unfed}
		r.feedLive(wrong, encoders)
		n := r.ch.SlotAt(r.now.Wall.Add(c.source)) - 2
		if off := unfed.sourceOffset(); (off-c.source).Abs() > time.Second || r.stateOf(n) != "media" {
			t.Errorf("%s: it takes the source to be %v ahead, and the slot before last is %s", name, off, r.stateOf(n))
		}
	}
}

func TestALateSourceThatOneSiteHasMakesNoGaps(t *testing.T) {
	for _, late := range []time.Duration{8 * time.Second, 40 * time.Second} {
		r := newTrio(t)
		r.run(time.Minute)
		from := r.ch.SlotAt(r.now.Wall) + 3
		r.feedLive(late+40*time.Second, map[*host]feeding{r.hosts[0]: {off: -late}})
		r.hosts[0].expectMedia(from, from+10)
	}
}

func TestNewVotersGoByThePlansWordOnALateSource(t *testing.T) {
	r := afterOneSlot(t)
	r.ch = r.create("match", 120)
	r.ch.Ahead = -20 * time.Second
	r.follow(r.hosts...)
	r.run(r.ch.Start(120).Add(20 * time.Second).Sub(r.now.Wall))
	if r.stateOf(120) == "gap" {
		t.Error("the first slot is a gap before the source has reached it")
	}
}

func TestALoneSiteThatIsBehindHoldsTheOthersBackNoFurtherThanItIsOrMayBe(t *testing.T) {
	for _, behind := range []time.Duration{40 * time.Second, 150 * time.Second} {
		r := newTrio(t)
		r.run(time.Minute)
		r.feedLive(20*time.Second, map[*host]feeding{r.hosts[0]: {off: -behind}})
		if off := r.hosts[2].sourceOffset(); off > 0 || off < -min(behind, r.cluster.MaxSourceSkew)-StateEvery {
			t.Errorf("with one site %v behind, another takes the source to be %v ahead", behind, off)
		}
	}
}

func TestOneWrongSiteDoesNotSetTheTimeOfOneWithNoInput(t *testing.T) {
	for _, wrong := range []time.Duration{-40 * time.Second, 40 * time.Second} {
		r := newTrio(t)
		r.run(time.Minute)
		encoders := map[*host]feeding{r.hosts[0]: {off: wrong}}
		if wrong < 0 {
			encoders[r.hosts[1]] = feeding{} // alone, it would only be a late source
		}
		r.feedLive(20*time.Second, encoders)
		if off := r.hosts[2].sourceOffset(); off != 0 {
			t.Errorf("it takes the source to be %v ahead", off)
		}
	}
}

func TestTwoSitesWithNoInputAndTheWrongTimeMakeNoGapsForTheThird(t *testing.T) {
	r := newTrio(t)
	a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
	r.feedLive(10*time.Second, map[*host]feeding{a: {}, b: {}, c: {}})
	r.feedLive(time.Minute, map[*host]feeding{a: {}, b: {off: 10 * time.Second, idle: true}, c: {off: 10 * time.Second, idle: true}})
	n := r.ch.SlotAt(r.now.Wall)
	a.expectMedia(n-15, n-1)
}

func TestSitesWithNoInputComeBackFromTheWrongTimeOfTheOnlyOneThatHasSome(t *testing.T) {
	for _, source := range []time.Duration{-10 * time.Second, 10 * time.Second} {
		for _, mistake := range []time.Duration{4 * time.Second, 30 * time.Second} {
			r := newTrio(t)
			a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
			right, idle := feeding{off: source}, feeding{off: source, idle: true}
			r.run(time.Minute)
			r.feedLive(30*time.Second, map[*host]feeding{a: right, b: right, c: right})
			r.feedLive(20*time.Second, map[*host]feeding{a: right, b: idle, c: idle})
			r.feedLive(mistake, map[*host]feeding{a: {}, b: idle, c: idle})
			from := r.ch.SlotAt(r.now.Wall.Add(source))
			r.feedLive(30*time.Second, map[*host]feeding{a: right, b: idle, c: idle})
			if off := b.sourceOffset(); (off - source).Abs() > time.Second {
				t.Errorf("after a mistake of %v, a source that is %v ahead is taken to be %v ahead", mistake, source, off)
			}
			a.expectMedia(from, from+10)
		}
	}
}

func TestSitesThatRestartWhileTheyFollowAWrongTimeComeBackFromIt(t *testing.T) {
	for _, source := range []time.Duration{-10 * time.Second, 10 * time.Second} {
		r := newTrio(t)
		a, right := r.hosts[0], feeding{off: source}
		r.run(time.Minute)
		r.feedLive(30*time.Second, map[*host]feeding{a: right, r.hosts[1]: right, r.hosts[2]: right})
		r.feedLive(20*time.Second, map[*host]feeding{a: right})
		r.feedLive(40*time.Second, map[*host]feeding{a: {}})
		for _, h := range r.hosts[1:] {
			h.mustOpen()
			r.feedLive(6*time.Second, map[*host]feeding{a: {}})
		}
		from := r.ch.SlotAt(r.now.Wall.Add(source))
		r.feedLive(80*time.Second, map[*host]feeding{a: right})
		a.expectMedia(from, from+38)
	}
}

func TestCopiesFromTheFutureDisplaceNoLiveOnes(t *testing.T) {
	const lead = 30 * time.Second
	for runaway := range 3 {
		for name, c := range map[string]struct{ putRight, differ, oneIsDown, oneIsUnfed bool }{
			"it runs on": {}, "it is put right": {putRight: true},
			"encoders differ": {differ: true}, "they differ, and it is put right": {putRight: true, differ: true},
			"a good site is down": {oneIsDown: true}, "a good site has no input": {oneIsUnfed: true},
		} {
			r := newTrio(t)
			bad, good, other := r.hosts[runaway], r.hosts[(runaway+1)%3], r.hosts[(runaway+2)%3]
			encoders := map[*host]feeding{bad: {content: "live"}, good: {content: "live"}, other: {content: "live"}}
			if c.differ {
				encoders[other] = feeding{content: "also live"}
			}
			r.feedLive(10*time.Second, encoders)
			from := r.ch.SlotAt(r.now.Wall) + 1
			bad.State(r.ch, ProgressReport{Now: r.now.Wall.Sub(r.ch.Epoch) + lead}, r.now)
			for n := from; n < from+15; n++ {
				bad.upload(n, "test pattern")
			}
			switch {
			case c.oneIsDown:
				r.hosts = []*host{bad, good}
			case c.oneIsUnfed:
				delete(encoders, other)
			}
			if !c.putRight {
				encoders[bad] = feeding{off: lead, content: "test pattern"}
			}
			r.feedLive(2*lead, encoders)
			for n, ledger := from, good.channels[r.ch.ID()].tracks[0].Ledger(); n < r.ch.SlotAt(r.now.Wall)-2; n++ {
				if e := ledger.At(n); e == nil || e.Val.Value != valueOf(contentOf(n, "live")) && e.Val.Value != valueOf(contentOf(n, "also live")) {
					t.Errorf("site %d runs away, and %s: slot %d is not a live copy", runaway, name, n)
					break
				}
			}
		}
	}
}

func TestACopyFromTheFutureIsStillBetterThanAGap(t *testing.T) {
	r := newTrio(t)
	r.feedLive(30*time.Second, map[*host]feeding{r.hosts[0]: {off: 10 * time.Second}})
	r.hosts[1].expectMedia(104, 110)
}

func TestASiteWhoseInputGoesBackToExpiredSlotsStillHasInput(t *testing.T) {
	const back = -40 * time.Second
	r := newTrio(t)
	a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
	r.feedLive(10*time.Second, map[*host]feeding{a: {}, b: {}, c: {}})
	// A jump reaches an adapter's progress reports only once later uploads bear it out.
	for range 4 {
		for _, h := range r.hosts {
			h.upload(r.ch.SlotAt(r.now.Wall.Add(back)), "")
		}
		r.feedLive(r.ch.Duration(), map[*host]feeding{a: {idle: true}, b: {idle: true}, c: {idle: true}})
	}
	for _, h := range r.hosts {
		if !h.channelList[0].supply.HasInput() {
			t.Errorf("%s would take its peers' time, and not its encoder's", h.name)
		}
	}
}

func TestLiveWaitsNoLongerThanTheJumpOfTheOnlyFedSitesSource(t *testing.T) {
	for _, jump := range []time.Duration{10 * time.Second, 20 * time.Second, 50 * time.Second} {
		r := newTrio(t)
		a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
		fed, idle := feeding{off: -jump}, feeding{off: -jump, idle: true}
		r.run(time.Minute)
		r.feedLive(jump+10*time.Second, map[*host]feeding{a: fed, b: fed, c: fed})
		r.feedLive(20*time.Second, map[*host]feeding{a: fed, b: idle, c: idle})
		n, jumped := r.ch.SlotAt(r.now.Wall), map[*host]feeding{a: {}, b: idle, c: idle}
		r.feedLive(outcome.PauseSlots*r.ch.Duration(), jumped)
		said := b.Status(r.now).Channels[0].UnconfirmedJump
		if said.Round(time.Second) != jump {
			t.Errorf("b tells of a jump of %v, not %v", said, jump)
		}
		r.feedLive(jump, jumped)
		a.expectMedia(n, r.ch.SlotAt(r.now.Wall)-1)
		if r.stateOf(n-2) != "gap" || b.Status(r.now).Channels[0].UnconfirmedJump != 0 {
			t.Errorf("after a jump of %v, b still waits for the skipped slots", jump)
		}
	}
}

func TestAnEarlySourceThatOneSiteHasIsPublishedOnTime(t *testing.T) {
	const ahead = 20 * time.Second
	r := newTrio(t)
	a := r.hosts[0]
	r.feedLive(ahead+10*time.Second, map[*host]feeding{a: {off: ahead}})
	n := r.ch.SlotAt(r.now.Wall.Add(ahead))
	a.expectMedia(n-12, n-1)

	r.feedLive(time.Minute, map[*host]feeding{a: {}})
	a.expectMedia(n-1, r.ch.SlotAt(r.now.Wall)-1)
}

func TestALoneEarlyEncoderThatStopsLeavesNoGapsForThoseThatComeOnTime(t *testing.T) {
	const ahead = 40 * time.Second
	for _, siteDies := range []bool{false, true} {
		r := newTrio(t)
		a, b, c := r.hosts[0], r.hosts[1], r.hosts[2]
		r.feedLive(ahead+10*time.Second, map[*host]feeding{a: {off: ahead}})
		if siteDies {
			r.hosts = r.hosts[1:]
		}
		r.feedLive(2*time.Minute, nil)
		n := r.ch.SlotAt(r.now.Wall)
		r.feedLive(2*ahead, map[*host]feeding{b: {}, c: {}})
		b.expectMedia(n, n+36)
	}
}

func TestTheGapsOfAnEarlySourceThatOneSiteHasAreLateByNoMoreThanItsLead(t *testing.T) {
	const lead = 20 * time.Second
	waitForGap := func(ahead time.Duration) (waited time.Duration) {
		r := newTrio(t)
		a := r.hosts[0]
		r.feedLive(lead+10*time.Second, map[*host]feeding{a: {off: ahead}})
		for n := r.ch.SlotAt(r.now.Wall.Add(ahead)) + 10; r.stateOf(n) != "gap"; waited += StateEvery {
			if waited > 2*time.Minute {
				t.Fatalf("with a lead of %v, slot %d stays %s", ahead, n, r.stateOf(n))
			}
			r.feedLive(StateEvery, map[*host]feeding{a: {off: ahead, idle: true}})
		}
		return waited
	}
	if late := waitForGap(lead) - waitForGap(0); late > lead+time.Second {
		t.Errorf("the gap is %v late, which is more than the source's lead", late)
	}
}
