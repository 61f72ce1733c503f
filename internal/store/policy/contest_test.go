package policy

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/store/gaprule"
)

const (
	segment     = 2 * time.Second
	waitForSite = 5 * time.Minute
	step        = 20 * time.Millisecond
)

var (
	x   = outcome.Decree{Value: outcome.Of([]byte("x"))}
	y   = outcome.Decree{Value: outcome.Of([]byte("y"))}
	gap outcome.Decree
)

// site is what a test says of one site; the zero site is up, and its encoder delivers nothing.
type site struct {
	copy              outcome.Decree
	short, down, mute bool // a mute site offers, but its bytes cannot be fetched
	paused            bool // it does not know of the outcomes just before
	lostState         bool // it abstains, and can only lend its copy
}

// settle runs one slot from its end, with a step for each message and fetch, until a site decides.
func settle(sites [outcome.Sites]site) (v outcome.Decree, took time.Duration, fetches int, ok bool) {
	var contests [outcome.Sites]Contest
	var scenes [outcome.Sites]Scene
	for i, s := range sites {
		contests[i].Me = outcome.Site(i)
		scenes[i] = Scene{Segment: segment, RepairAfter: 250 * time.Millisecond, Sites: Sites{Order: [...]outcome.Site{0, 1, 2}}, Paused: s.paused}
		if scenes[i].Held[0] = s.copy.Value; s.lostState {
			contests[i].Records[i].Stage = paxos.Abstains
		}
	}
	for ; took < 10*segment; took += step {
		sent := contests
		for i := range contests {
			if sites[i].down || sites[i].lostState {
				continue
			}
			c, sc := &contests[i], &scenes[i]
			sc.Now, sc.Late, sc.Overdue = time.Hour+took, took, took > segment*3/2
			if sc.Peers[i] = (Peer{Live: true, Prompt: true}); sc.Overdue || sites[i].short {
				sc.Own = Missing
			}
			for _, peer := range c.Others() {
				if sc.Peers[peer].Silent, sc.Peers[peer].Unheard = took, took; !sites[peer].down {
					sc.Peers[peer] = Peer{Live: true, Prompt: true}
					c.Hear(peer, sent[peer].Mine())
				}
				if sites[peer].lostState {
					c.Lent[peer], sc.Peers[peer].Lends = sites[peer].copy.Value, true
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
	marked := outcome.Decree{Value: x.Value, Marks: outcome.Paused}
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
		"one copy, at a site that forgot": {[...]site{{short: true}, {short: true}, {copy: x, lostState: true}}, x, 2, 0, soon},
		"a lent copy is not served":       {[...]site{{short: true}, {short: true}, {copy: x, lostState: true, mute: true}}, gap, 0, segment * 3 / 2, segment*3/2 + soon},
		"two that have paused":            {[...]site{{down: true}, {copy: x, paused: true}, {short: true, paused: true}}, marked, 1, 0, soon},
		"one of two has paused":           {[...]site{{down: true}, {copy: x, paused: true}, {copy: x}}, x, 0, 0, soon},
		"the best copy's site has paused": {[...]site{{copy: x, paused: true}, {copy: y}, {copy: z}}, x, 1, 0, soon},
		"all short":                       {[...]site{{short: true}, {short: true}, {short: true}}, gap, 0, segment * 3 / 2, segment*3/2 + soon},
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
	sc := Scene{Now: time.Hour, Segment: segment, Sites: Sites{Order: [...]outcome.Site{0, 1, 2}}, Own: Missing, Slot: gaprule.Slot{Overdue: true}}
	c.Step(&sc)

	sc.Now += 5 * segment // the slot expired long ago, in a partition
	healed := sc.Now
	sc.Peers[1], sc.Peers[2] = Peer{Live: true, Since: healed}, Peer{Live: true, Since: healed}
	c.Hear(1, paxos.Record{Stage: paxos.NoCopy})
	for c.Step(&sc); c.Mine().Stage != paxos.GivenUp && sc.Now < healed+3*segment; c.Step(&sc) {
		sc.Now += step
	}
	const want = 3500 * time.Millisecond // its gap must still be listed within 5 s
	if waited := sc.Now - healed; waited != want {
		t.Errorf("gave up on a peer %v after it came back, not %v", waited, want)
	}
}

func TestALeaderThatMissedAnOfferGetsItWithThePromise(t *testing.T) {
	c := Contest{Slot: paxos.Slot{Me: 1}}
	sc := Scene{Now: time.Hour, Segment: segment, Sites: Sites{Order: [...]outcome.Site{0, 1, 2}}, Own: Missing}
	sc.Peers[0].Live, sc.Peers[2].Live = true, true
	ballot := paxos.NewBallot(1, 2)
	c.Hear(0, paxos.Record{Offer: x, Stage: paxos.NoCopy, Promised: ballot})
	c.Hear(2, paxos.Record{Stage: paxos.NoCopy, Promised: ballot})
	if c.Step(&sc); c.Mine().Promised != 0 {
		t.Fatal("it promised a ballot that could only end in a gap")
	}
	sc.Overdue = true
	if c.Step(&sc); c.Mine().Promised != 0 {
		t.Fatal("it promised at the deadline, with the copy still to be had")
	}
	resigned := c
	resigned.Hear(1, paxos.Record{Stage: paxos.GivenUp})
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
	sc := Scene{Now: time.Hour, Segment: segment, Sites: Sites{Order: [...]outcome.Site{0, 1, 2}}, Own: Missing, Slot: gaprule.Slot{Overdue: true}}
	c.Prepare()
	for _, peer := range c.Others() {
		c.Hear(peer, paxos.Record{Stage: paxos.NoCopy, Promised: c.Mine().Promised})
	}
	for _, live := range []bool{false, true} {
		sc.Peers[1].Live = live
		if c.Step(&sc); c.Mine().Voted != live {
			t.Errorf("a peer is live: %t; the record is %+v", live, c.Mine())
		}
	}
}

func TestTheMarkOfASiteThatIsCutOffIsNeitherCopiedNorContested(t *testing.T) {
	c := Contest{}
	sc := Scene{Now: time.Hour, Segment: segment, Sites: Sites{Order: [...]outcome.Site{0, 1, 2}}, Slot: gaprule.Slot{Late: 4 * segment}}
	sc.Held[0], sc.Peers[1].Live = x.Value, true
	c.Hear(2, paxos.Record{Offer: outcome.Decree{Value: x.Value, Marks: outcome.Paused}})
	if c.Step(&sc); c.Mine() != (paxos.Record{Offer: x}) {
		t.Fatalf("its record is %+v", c.Mine())
	}
}

func TestALateSlotFollowsThePeersMarkAndNeedsNoBallot(t *testing.T) {
	c, marked := Contest{}, outcome.Decree{Value: x.Value, Marks: outcome.Paused}
	sc := Scene{Now: time.Hour, Segment: segment, Sites: Sites{Order: [...]outcome.Site{0, 1, 2}}, Slot: gaprule.Slot{Late: 4 * segment}}
	sc.Held[0], sc.Peers[1].Live = x.Value, true
	c.Hear(1, paxos.Record{Offer: marked})
	if c.Step(&sc); c.Mine() != (paxos.Record{Offer: marked, Voted: true, Vote: marked}) {
		t.Fatalf("its record is %+v", c.Mine())
	}
	prompt, overdue := Contest{}, sc
	overdue.Late, overdue.Overdue = 2*segment, true
	prompt.Hear(1, paxos.Record{Offer: marked})
	if prompt.Step(&overdue); prompt.Mine().Offer != x {
		t.Errorf("for a slot that is only overdue, its record is %+v", prompt.Mine())
	}
	for _, plain := range c.Others() {
		c = Contest{}
		sc.Peers[2].Live = true
		c.Hear(plain, paxos.Record{Offer: x})
		c.Hear(c.Third(plain), paxos.Record{Offer: marked})
		if c.Step(&sc); c.Mine().Offer != x {
			t.Errorf("site %d saw no pause, and the record is %+v", plain, c.Mine())
		}
	}
}

func TestTheBacklogWaitsLongOnlyForASiteThatMayBeStartingWithTheOthers(t *testing.T) {
	for name, c := range map[string]struct {
		missedBefore time.Duration // the two met
		reprieved    bool
		peer         paxos.Stage
		want         time.Duration
	}{
		"both have just started":               {0, true, paxos.NoCopy, PresumedDown},
		"this site has long missed it":         {time.Minute, true, paxos.NoCopy, 2 * RejoinSpread},
		"but the slot has not waited for room": {time.Minute, false, paxos.NoCopy, waitForSite},
		"the peer has given up on it":          {0, false, paxos.GivenUp, 2 * RejoinSpread},
		"it left shortly before":               {4 * time.Second, true, paxos.NoCopy, PresumedDown - 4*time.Second},
	} {
		var contest Contest
		sc := Scene{Now: time.Hour, Segment: segment, Sites: Sites{Order: [...]outcome.Site{0, 1, 2}}, Own: Missing, Old: true, WaitForSite: waitForSite, Slot: gaprule.Slot{Overdue: true, Aged: true}}
		if c.reprieved {
			contest.Reprieved = contest.Reprieved.With(2)
		}
		sc.Peers[1].Live, sc.Peers[2].Missed = true, c.missedBefore
		contest.Hear(1, paxos.Record{Stage: c.peer})
		third := &sc.Peers[2]
		for contest.Step(&sc); contest.Mine().Stage != paxos.GivenUp && third.Silent < time.Hour; contest.Step(&sc) {
			sc.Now, third.Silent, third.Missed = sc.Now+step, third.Silent+step, third.Missed+step
		}
		if third.Silent != c.want {
			t.Errorf("%s: gave up after %v, not %v", name, third.Silent, c.want)
		}
	}
}

func TestTheWaitForAQueuedCopyRunsFromAnOfferHeardWhileStarting(t *testing.T) {
	var c Contest
	sc := Scene{Now: time.Hour, Segment: segment, Sites: Sites{Order: [...]outcome.Site{0, 1, 2}}, Own: Arriving, Slot: gaprule.Slot{Late: 4 * segment}}
	sc.Peers[1].Live = true
	c.Hear(1, paxos.Record{Offer: x})
	c.StepAhead(&sc)
	sc.Now += segment + step
	if _, fetches := c.Step(&sc); !fetches {
		t.Fatal("it waits another segment from when it could first vote")
	}
}

func TestASilentSenderHoldsUpNoGap(t *testing.T) {
	c := Contest{Slot: paxos.Slot{Me: 1}}
	sc := Scene{Now: time.Hour, Segment: segment, Sites: Sites{Order: [...]outcome.Site{0, 1, 2}}, Own: Missing, Unmatched: true, Slot: gaprule.Slot{Overdue: true}}
	for site := range sc.Peers {
		sc.Peers[site] = Peer{Live: true, Prompt: true}
	}
	c.Hear(2, paxos.Record{Stage: paxos.GivenUp})
	c.Step(&sc)
	sc.Now += segment / 2
	if c.Step(&sc); !c.Leading() {
		t.Fatalf("its record is %+v", c.Mine())
	}
}

func TestASiteThatIsLeasedWaitsToJoinAnOpenBallot(t *testing.T) {
	c, ballot := Contest{Slot: paxos.Slot{Me: 1}}, paxos.NewBallot(1, 0)
	sc := Scene{Now: time.Hour, Segment: segment, Sites: Sites{Order: [...]outcome.Site{0, 1, 2}}, Leased: true}
	sc.Held[0], sc.Peers[0].Live = x.Value, true
	c.Hear(0, paxos.Record{Offer: x, Promised: ballot, Voted: true, VotedIn: ballot, Vote: x})
	for range 2 {
		c.Step(&sc)
		sc.Now += segment
	}
	sc.Leased = false
	if c.Step(&sc); c.Mine().VotedIn != ballot {
		t.Fatalf("its record is %+v", c.Mine())
	}
}

func TestASiteThatGaveUpLongAgoForcesNoGapBesideOneThatAbstains(t *testing.T) {
	var c Contest
	sc := Scene{Now: time.Hour, Segment: segment, Sites: Sites{Order: [...]outcome.Site{0, 1, 2}}, Own: Missing, Old: true, WaitForSite: waitForSite, Slot: gaprule.Slot{Overdue: true, Aged: true}}
	sc.Peers[1].Live, sc.Peers[2].Live = true, true
	c.Hear(0, paxos.Record{Stage: paxos.GivenUp})
	c.Hear(1, paxos.Record{Stage: paxos.Abstains})
	for _, waited := range []time.Duration{0, time.Minute, waitForSite, waitForSite + time.Minute} {
		sc.Now = time.Hour + waited
		if c.Step(&sc); c.gapAgreed(&sc) != (waited >= waitForSite) {
			t.Errorf("after %v for the third site, a gap is agreed: %v", waited, c.gapAgreed(&sc))
		}
	}
}
