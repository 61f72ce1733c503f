package agreement

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
)

const (
	segment = 2 * time.Second
	step    = 20 * time.Millisecond
)

// site is what a test says of one site; the zero site is up, and its encoder delivers nothing.
type site struct {
	copy              outcome.Decree
	short, down, mute bool // a mute site offers, but its bytes cannot be fetched
	paused            bool // it does not know of the outcomes just before
	forgot            bool // it abstains, and can only lend its copy
}

// settle runs one slot from its end, with a step for each message and fetch, until a site decides.
func settle(sites [outcome.Sites]site) (v outcome.Decree, took time.Duration, fetches int, ok bool) {
	var contests [outcome.Sites]Contest
	var scenes [outcome.Sites]Scene
	for i, s := range sites {
		contests[i].Me = outcome.Site(i)
		scenes[i] = Scene{Segment: segment, RepairAfter: 250 * time.Millisecond, Order: [...]outcome.Site{0, 1, 2}, Short: s.short, Paused: s.paused}
		if scenes[i].Held[0] = s.copy.Value; s.forgot {
			contests[i].Records[i].Stage = Abstains
		}
	}
	for ; took < 10*segment; took += step {
		sent := contests
		for i := range contests {
			if sites[i].down || sites[i].forgot {
				continue
			}
			c, sc := &contests[i], &scenes[i]
			sc.Now, sc.Late, sc.Expired = time.Hour+took, took, took > segment*3/2
			sc.Overdue = sc.Expired
			for _, peer := range c.Others() {
				if sc.Peers[peer].Silent = took; !sites[peer].down {
					sc.Peers[peer] = Peer{Live: true}
					c.Hear(peer, sent[peer].Mine())
				}
				if sites[peer].forgot {
					c.Lent[peer] = sites[peer].copy.Value
				}
			}
			if choice, ok := c.Decided(); ok {
				return choice.Decree(), took, fetches, true
			}
			switch fetch, wanted := c.Step(sc); {
			case !wanted:
			case sites[fetch.From].mute:
				c.FetchEnded(fetch.From, step, sc.Now)
			case sc.Held[0].IsGap():
				sc.Held[0], fetches = fetch.Value, fetches+1
			default:
				sc.Held[1], fetches = fetch.Value, fetches+1
			}
		}
	}
	return gap, took, fetches, false
}

func TestContestEndsInTimeAndMovesNoNeedlessBytes(t *testing.T) {
	z := outcome.Decree{Value: outcome.Of([]byte("z"))}
	marked := outcome.Decree{Value: x.Value, Paused: true}
	const soon = 10 * step
	for name, c := range map[string]struct {
		sites     [outcome.Sites]site
		want      outcome.Decree
		fetches   int
		from, til time.Duration
	}{
		"all match":                       {[...]site{{copy: x}, {copy: x}, {copy: x}}, x, 0, 0, soon},
		"two match, one is down":          {[...]site{{down: true}, {copy: x}, {copy: x}}, x, 0, 0, soon},
		"two match, one is short":         {[...]site{{short: true}, {copy: x}, {copy: x}}, x, 0, 0, soon},
		"one copy":                        {[...]site{{short: true}, {short: true}, {copy: x}}, x, 1, 0, soon},
		"all differ":                      {[...]site{{copy: x}, {copy: y}, {copy: z}}, x, 1, 0, soon},
		"two differ, the best is down":    {[...]site{{down: true}, {copy: y}, {copy: z}}, y, 1, 0, soon},
		"one copy, at a site that forgot": {[...]site{{short: true}, {short: true}, {copy: x, forgot: true}}, x, 2, 0, soon},
		"a lent copy is not served":       {[...]site{{short: true}, {short: true}, {copy: x, forgot: true, mute: true}}, gap, 0, 0, segment},
		"two that have paused":            {[...]site{{down: true}, {copy: x, paused: true}, {short: true, paused: true}}, marked, 1, 0, soon},
		"one of two has paused":           {[...]site{{down: true}, {copy: x, paused: true}, {copy: x}}, x, 0, 0, soon},
		"the best copy's site has paused": {[...]site{{copy: x, paused: true}, {copy: y}, {copy: z}}, x, 1, 0, soon},
		"all short":                       {[...]site{{short: true}, {short: true}, {short: true}}, gap, 0, 0, soon},
		"a silent source":                 {[...]site{{}, {}, {}}, gap, 0, segment * 3 / 2, segment*3/2 + soon},
		"two short, one is down":          {[...]site{{short: true}, {down: true}, {short: true}}, gap, 0, segment * 3 / 2, segment*3/2 + soon},
		"the only copy is not served":     {[...]site{{copy: x, mute: true}, {short: true}, {short: true}}, gap, 0, segment * 3 / 2, segment*3/2 + soon},
	} {
		v, took, fetches, ok := settle(c.sites)
		if !ok || v != c.want || fetches != c.fetches || took < c.from || took > c.til {
			t.Errorf("%s: decided %t, for %v, after %v and %d fetches", name, ok, v, took, fetches)
		}
	}
}

func TestOneSiteAloneDecidesNothing(t *testing.T) {
	for _, alone := range []site{{copy: x}, {short: true}, {}} {
		if v, _, _, ok := settle([...]site{alone, {down: true}, {down: true}}); ok {
			t.Errorf("%+v decided for %v", alone, v)
		}
	}
}

func TestAPeerThatHasJustComeBackGetsTimeToSpeak(t *testing.T) {
	c := Contest{}
	sc := Scene{Now: time.Hour, Segment: segment, Order: [...]outcome.Site{0, 1, 2}, Short: true, Overdue: true, Expired: true}
	c.Step(&sc)

	sc.Now += 5 * segment // the slot expired long ago, in a partition
	healed := sc.Now
	sc.Peers[1], sc.Peers[2] = Peer{Live: true, Since: healed}, Peer{Live: true, Since: healed}
	c.Hear(1, Record{Stage: NoCopy})
	for c.Step(&sc); c.Mine().Stage != GivenUp && sc.Now < healed+segment; c.Step(&sc) {
		sc.Now += step
	}
	if waited := sc.Now - healed; waited != segment/2 {
		t.Errorf("gave up on a peer %v after it came back, not %v", waited, segment/2)
	}
}

func TestALeaderThatMissedAnOfferGetsItWithThePromise(t *testing.T) {
	c := Contest{Slot: Slot{Me: 1}}
	sc := Scene{Now: time.Hour, Segment: segment, Order: [...]outcome.Site{0, 1, 2}, Short: true}
	sc.Peers[0].Live, sc.Peers[2].Live = true, true
	ballot := NewBallot(1, 2)
	c.Hear(0, Record{Offer: x, Stage: NoCopy, Promised: ballot})
	c.Hear(2, Record{Stage: NoCopy, Promised: ballot})
	if c.Step(&sc); c.Mine().Promised != 0 {
		t.Fatal("it promised a ballot that could only end in a gap")
	}
	sc.Overdue, sc.Expired = true, true
	if c.Step(&sc); c.Mine().Promised != 0 {
		t.Fatal("it promised at the deadline, with the copy still to be had")
	}
	resigned := c
	resigned.Hear(1, Record{Stage: GivenUp})
	if resigned.Step(&sc); resigned.Mine().Promised != ballot {
		t.Fatal("it holds the ballot up for a site that it has given up on")
	}
	sc.Held[0] = x.Value
	if c.Step(&sc); c.Mine().Promised != ballot || c.Mine().Offer != x {
		t.Fatalf("with the copy, its record is %+v", c.Mine())
	}
}

func TestNoGapIsProposedOnTheWordOfPeersThatAreOutOfTouch(t *testing.T) {
	var c Contest
	sc := Scene{Now: time.Hour, Segment: segment, Order: [...]outcome.Site{0, 1, 2}, Short: true}
	c.Prepare()
	for _, peer := range c.Others() {
		c.Hear(peer, Record{Stage: NoCopy, Promised: c.Mine().Promised})
	}
	for _, live := range []bool{false, true} {
		sc.Peers[1].Live = live
		if c.Step(&sc); c.Mine().Voted != live {
			t.Errorf("a peer is live: %t; the record is %+v", live, c.Mine())
		}
	}
}

func TestPrefetchedBytesAreTakenAtOnceButOnlyIfOffered(t *testing.T) {
	for _, c := range []struct {
		prefetched, offered outcome.Decree
		taken               bool
	}{{x, x, true}, {y, x, false}, {x, gap, false}, {gap, x, false}} {
		var contest Contest
		sc := Scene{Now: time.Hour, Segment: segment, RepairAfter: 250 * time.Millisecond, Order: [...]outcome.Site{0, 1, 2}, Arriving: true}
		sc.Peers[1].Live = true
		contest.Hear(1, Record{Offer: c.offered})
		contest.Prefetched(1, c.prefetched.Value)
		if fetch, taken := contest.Step(&sc); taken != c.taken || taken && fetch != (Fetch{x.Value, 1}) {
			t.Errorf("%+v: got %+v, %t", c, fetch, taken)
		}
	}
}

func TestTheMarkOfASiteThatIsCutOffIsNeitherCopiedNorContested(t *testing.T) {
	c := Contest{}
	sc := Scene{Now: time.Hour, Segment: segment, Order: [...]outcome.Site{0, 1, 2}, Late: 4 * segment}
	sc.Held[0], sc.Peers[1].Live = x.Value, true
	c.Hear(2, Record{Offer: outcome.Decree{Value: x.Value, Paused: true}})
	if c.Step(&sc); c.Mine() != (Record{Offer: x}) {
		t.Fatalf("its record is %+v", c.Mine())
	}
}

func TestALateSlotFollowsThePeersMarkAndNeedsNoBallot(t *testing.T) {
	c, marked := Contest{}, outcome.Decree{Value: x.Value, Paused: true}
	sc := Scene{Now: time.Hour, Segment: segment, Order: [...]outcome.Site{0, 1, 2}, Late: 4 * segment}
	sc.Held[0], sc.Peers[1].Live = x.Value, true
	c.Hear(1, Record{Offer: marked})
	if c.Step(&sc); c.Mine() != (Record{Offer: marked, Voted: true, Vote: marked}) {
		t.Fatalf("its record is %+v", c.Mine())
	}
	prompt, overdue := Contest{}, sc
	overdue.Late, overdue.Overdue = 2*segment, true
	prompt.Hear(1, Record{Offer: marked})
	if prompt.Step(&overdue); prompt.Mine().Offer != x {
		t.Errorf("for a slot that is only overdue, its record is %+v", prompt.Mine())
	}
	for _, plain := range c.Others() {
		c = Contest{}
		sc.Peers[2].Live = true
		c.Hear(plain, Record{Offer: x})
		c.Hear(c.third(plain), Record{Offer: marked})
		if c.Step(&sc); c.Mine().Offer != x {
			t.Errorf("site %d saw no pause, and the record is %+v", plain, c.Mine())
		}
	}
}

func TestASiteWaitsASegmentForItsOwnEncoderFromWhenAPeersDelivered(t *testing.T) {
	for trailing, want := range map[time.Duration]bool{segment - step: false, segment + step: true} {
		var c Contest
		sc := Scene{Now: time.Hour, Segment: segment, Order: [...]outcome.Site{0, 1, 2}, Trailing: trailing}
		sc.Peers[1].Live = true
		c.Hear(1, Record{Offer: x})
		if _, fetches := c.Step(&sc); fetches != want {
			t.Errorf("%v behind its peer, it fetches: %t", trailing, fetches)
		}
	}
}

func TestTheBacklogWaitsLongOnlyForASiteThatMayBeStartingWithTheOthers(t *testing.T) {
	for name, c := range map[string]struct {
		missedBefore time.Duration // the two met
		dropOut      bool
		peer         Stage
		want         time.Duration
	}{
		"both have just started":               {0, true, NoCopy, LongPatience},
		"this site has long missed it":         {time.Minute, true, NoCopy, rejoinPatience},
		"but more than a drop-out is at stake": {time.Minute, false, NoCopy, LongPatience},
		"the peer has given up on it":          {0, false, GivenUp, rejoinPatience},
		"it left shortly before":               {4 * time.Second, true, NoCopy, LongPatience - 4*time.Second},
	} {
		var contest Contest
		sc := Scene{Now: time.Hour, Segment: segment, Order: [...]outcome.Site{0, 1, 2}, Overdue: true, Expired: true, Backlog: true, DropOut: c.dropOut}
		sc.Peers[1].Live, sc.Peers[2].Missed = true, c.missedBefore
		contest.Hear(1, Record{Stage: c.peer})
		third := &sc.Peers[2]
		for contest.Step(&sc); contest.Mine().Stage != GivenUp && third.Silent < time.Minute; contest.Step(&sc) {
			sc.Now, third.Silent, third.Missed = sc.Now+step, third.Silent+step, third.Missed+step
		}
		if third.Silent != c.want {
			t.Errorf("%s: gave up after %v, not %v", name, third.Silent, c.want)
		}
	}
}

func TestTheWaitForAQueuedCopyRunsFromAnOfferHeardWhileStarting(t *testing.T) {
	var c Contest
	sc := Scene{Now: time.Hour, Segment: segment, Order: [...]outcome.Site{0, 1, 2}, Late: 4 * segment, Arriving: true}
	sc.Peers[1].Live = true
	c.Hear(1, Record{Offer: x})
	c.FetchAhead(&sc)
	sc.Now += segment + step
	if _, fetches := c.Step(&sc); !fetches {
		t.Fatal("it waits another segment from when it could first vote")
	}
}
