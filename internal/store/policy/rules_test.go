package policy

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/store/evidence"
)

// Each test here fails without one rule of timing that random faults seldom need.

const repairAfter = 250 * time.Millisecond

// stage is one site at the end of a slot, with two live peers whose records stand still.
type stage struct {
	Contest
	Scene
}

func newStage(me outcome.Site, records ...paxos.Record) *stage {
	s := &stage{Scene: Scene{Now: time.Hour, Segment: segment, RepairAfter: repairAfter, WaitForSite: waitForSite, Own: Missing}}
	s.Me, s.Order = me, [...]outcome.Site{0, 1, 2}
	for site, r := range records {
		s.Hear(outcome.Site(site), r)
		s.Peers[site].Live = true
	}
	return s
}

// until steps the site until done, which is told whether it wants a fetch, and returns how long that took.
func (s *stage) until(done func(fetches bool) bool) (took time.Duration) {
	for ; took < 10*segment; took += step {
		if _, fetches := s.Step(&s.Scene); done(fetches) {
			break
		}
		s.Now, s.Late = s.Now+step, s.Late+step
	}
	return took
}

func (s *stage) untilFetch() time.Duration {
	return s.until(func(fetches bool) bool { return fetches })
}

func (s *stage) untilBallot() time.Duration {
	return s.until(func(bool) bool { return s.Leading() })
}

func expectWait(t *testing.T, what string, got, want time.Duration) {
	t.Helper()
	if got < want || got > want+step {
		t.Errorf("%s after %v; expected %v", what, got, want)
	}
}

var (
	silent  paxos.Record
	noCopy  = paxos.Record{Stage: paxos.NoCopy}
	offersX = paxos.Record{Offer: x}
	offersY = paxos.Record{Offer: y}
)

func TestSitesLeadOneAfterAnother(t *testing.T) {
	for site, want := range []time.Duration{0, time.Second + repairAfter, time.Second + 2*repairAfter} {
		expectWait(t, "it leads for media", newStage(outcome.Site(site), offersX, offersY, offersY).leading(), want)
		empty := newStage(outcome.Site(site), noCopy, noCopy, noCopy)
		empty.Overdue = true
		expectWait(t, "it leads for a gap", empty.untilBallot(), want/4)
	}
}

// leading is untilBallot for a site that holds its offer, where no two offers match.
func (s *stage) leading() time.Duration {
	s.Records[2].Offer.Value = outcome.Of([]byte("z"))
	s.Held[0] = s.Mine().Offer.Value
	return s.untilBallot()
}

func TestALeaderThatIsOutbidWaitsLongerEachTime(t *testing.T) {
	s := newStage(0, offersX, offersY, offersY)
	s.leading()
	for _, want := range []time.Duration{1, 2, 3, 4, 4} {
		s.Hear(1, paxos.Record{Promised: paxos.NewBallot(s.Mine().Promised.Round()+1, 1)})
		s.Step(&s.Scene)
		expectWait(t, "it leads again", s.untilBallot(), want*time.Second)
	}
}

func TestAFetchWaitsForACopyThatMayMatch(t *testing.T) {
	expectWait(t, "with no other copy to come, it fetches", newStage(1, offersX, noCopy, noCopy).untilFetch(), 0)
	expectWait(t, "with a peer's to come, it fetches", newStage(1, offersX, noCopy, silent).untilFetch(), repairAfter)

	s := newStage(1, offersX, silent, noCopy)
	s.Own = Arriving
	expectWait(t, "with its own to come, it fetches", s.untilFetch(), segment)
}

func TestAnOverdueLiveSlotWaitsForNoOwnCopy(t *testing.T) {
	for old, want := range map[bool]time.Duration{false: 0, true: segment} {
		s := newStage(1, offersX, silent, noCopy)
		s.Own, s.Overdue, s.Overloaded, s.Old = Arriving, true, true, old
		expectWait(t, "past the deadline, it fetches", s.untilFetch(), want)
	}
}

func TestAnOverdueSlotIsFetchedOutOfTurn(t *testing.T) {
	expectWait(t, "in its turn, it fetches", newStage(2, offersX, noCopy, noCopy).untilFetch(), time.Second)

	s := newStage(2, offersX, noCopy, noCopy)
	s.Overdue = true
	expectWait(t, "past the deadline, it fetches", s.untilFetch(), 0)
}

func TestASiteThatFailedToDeliverIsTriedAgainAndThenForgiven(t *testing.T) {
	s := newStage(1, offersX, noCopy, noCopy)
	s.FetchEnded(0, time.Second, s.Now)
	expectWait(t, "it tries again", s.untilFetch(), time.Second)
	expectWait(t, "it forgives", s.until(func(bool) bool { return !s.failing(&s.Scene, 0) }), 2*time.Second)
}

func TestFailuresWhileTheThirdSiteWasOutOfReachDoNotCount(t *testing.T) {
	s := newStage(1, offersX, noCopy, noCopy)
	s.Peers[2].Live = false
	s.FetchEnded(0, time.Second, s.Now)
	s.Step(&s.Scene)
	if s.Peers[2].Live = true; s.failing(&s.Scene, 0) {
		t.Error("it blames the only holder for what may have been its own link")
	}
}

func TestAGapDoesNotWaitForASiteThatIsPresumedDown(t *testing.T) {
	s := newStage(0, noCopy, noCopy)
	s.Peers[2].Silent, s.Peers[2].Unheard = PresumedDown, PresumedDown
	if s.Step(&s.Scene); s.Mine().Stage != paxos.GivenUp {
		t.Error("it waits for the deadline")
	}
}

func TestALeaderThatHasVotedStartsNoNewBallot(t *testing.T) {
	ballot := paxos.NewBallot(1, 0)
	s := newStage(0, paxos.Record{Offer: x, Promised: ballot, Voted: true, VotedIn: ballot, Vote: x}, paxos.Record{Offer: y, Promised: ballot}, noCopy)
	s.Held[0] = x.Value
	if took := s.until(func(bool) bool { return s.Mine().Promised != ballot }); took < 10*segment {
		t.Errorf("after %v it leads again, though its peer has only to fetch the bytes", took)
	}
}

func TestASiteThatWasHeardAfterTheSlotHasAllTheTimeThatAGapLeaves(t *testing.T) {
	deadline, patience := Deadline(segment), Patience(segment, false)
	left := 4750*time.Millisecond - deadline // its gap should still be listed within 5 s
	for name, c := range map[string]struct {
		third Peer
		want  time.Duration
	}{
		"it keeps restarting, and is down": {Peer{Silent: 2 * PresumedDown, Unheard: patience / 2}, left},
		"it keeps restarting, and is up":   {Peer{Live: true, Starting: true, Silent: 2 * PresumedDown}, left},
		"it is up, and slow":               {Peer{Live: true}, left},
		"it went as the slot ended":        {Peer{Silent: deadline + step, Unheard: deadline + step}, 0},
	} {
		s := newStage(0, noCopy, noCopy)
		s.Late, s.Overdue, s.Peers[2] = deadline, true, c.third
		expectWait(t, name+": gave up", s.until(func(bool) bool {
			s.Peers[2].Unheard += step
			return s.Mine().Stage == paxos.GivenUp
		}), c.want)
	}
}

func TestTheLastDeadlineLeavesALongGapItsTimeAndEndsWithThePeers(t *testing.T) {
	giveUp := func(length time.Duration, peer paxos.Stage) time.Duration {
		s := newStage(0, noCopy, paxos.Record{Stage: peer})
		s.Segment, s.Late, s.Overdue, s.Peers[2] = length, Deadline(length), true, Peer{Silent: 2 * PresumedDown}
		return s.until(func(bool) bool { return s.Mine().Stage == paxos.GivenUp })
	}
	expectWait(t, "with segments twice as long, it gave up", giveUp(2*segment, paxos.NoCopy), giveUp(segment, paxos.NoCopy))
	expectWait(t, "once a peer whose input is earlier had, it gave up", giveUp(segment, paxos.GivenUp), Patience(segment, false))
}

// Site 1 was away at the deadline, is back after the last call, and leads a ballot.
func TestASiteThatMissedTheLastCallGetsItsPromiseIfNothingElseWillDo(t *testing.T) {
	ballot := paxos.NewBallot(1, 1)
	for name, c := range map[string]struct {
		back, third paxos.Record
		thirdAway   bool
		promises    bool
	}{
		"the third site can do without it": {back: offersX, third: noCopy},
		"it has no copy":                   {back: noCopy, third: noCopy, promises: true},
		"the third site abstains":          {back: offersX, third: paxos.Record{Stage: paxos.Abstains}, promises: true},
		"the third site was away too":      {back: offersX, third: silent, thirdAway: true, promises: true},
	} {
		s := newStage(0, noCopy, silent, c.third)
		s.Late, s.Overdue, s.Peers[1].Live, s.Peers[2].Live = Deadline(segment), true, false, !c.thirdAway
		s.Step(&s.Scene)
		s.Now += s.lastCall() - s.Late
		s.Late, s.Peers[1].Live, s.Peers[2].Live, c.back.Promised = s.lastCall(), true, true, ballot
		s.Hear(1, c.back)
		if s.Step(&s.Scene); (s.Mine().Promised == ballot) != c.promises {
			t.Errorf("%s: it has promised %v", name, s.Mine().Promised)
		}
	}
}

// The leader is another store of the lender's site, and so hears nothing of the loan.
func TestALeaderThatMissedALoanGetsItWithThePromise(t *testing.T) {
	ballot := paxos.NewBallot(1, 2)
	s := newStage(0, noCopy, noCopy, paxos.Record{Stage: paxos.NoCopy, Promised: ballot})
	s.Overdue, s.Lent[2], s.Peers[2].Lends = true, x.Value, true
	if _, fetches := s.Step(&s.Scene); !fetches || s.Mine().Promised != 0 {
		t.Fatalf("it fetches: %t, and has promised %v", fetches, s.Mine().Promised)
	}
	failed := *s
	failed.FetchEnded(2, Patience(segment, false), s.Now)
	failed.Hear(1, paxos.Record{Promised: ballot})
	if failed.Step(&failed.Scene); failed.Mine().Promised != ballot {
		t.Error("it holds the ballot up for a loan that does not come")
	}
	s.Held[0] = x.Value
	if s.Step(&s.Scene); s.Mine().Promised != ballot || !s.Mine().Holds(x.Value) {
		t.Errorf("with the copy, its record is %+v", s.Mine())
	}
}

func TestALenderThatFailedIsAskedAgain(t *testing.T) {
	s := newStage(0, noCopy, noCopy, silent)
	s.Lent[2], s.Peers[2].Lends = x.Value, true
	s.FetchEnded(2, Patience(segment, false), s.Now)
	expectWait(t, "asked again", s.untilFetch(), s.deliveries[2].pause())
}

func TestFailuresThatASitesDeathExplainsDoNotCountWhenItIsBack(t *testing.T) {
	s := newStage(0, noCopy, noCopy, offersX)
	s.FetchEnded(2, Patience(segment, false), s.Now)
	s.Peers[2].Live = false
	s.Step(&s.Scene)
	if s.Peers[2].Live = true; s.failing(&s.Scene, 2) {
		t.Error("it is taken for failing before it has been asked")
	}
}

// following is site 1 with a copy of its own, once it has promised site 0's ballot.
func following(leader paxos.Record) *stage {
	leader.Promised = paxos.NewBallot(1, 0)
	s := newStage(1, leader, offersY, paxos.Record{Stage: paxos.NoCopy, Promised: leader.Promised})
	s.Held[0] = y.Value
	return s
}

func TestABallotIsTakenOverAsItsLeaderGoes(t *testing.T) {
	s := following(offersX)
	s.Step(&s.Scene)
	s.Peers[0].Live = false
	expectWait(t, "having heard the leader, it leads", s.untilBallot(), 0)

	s = following(offersX)
	s.Peers[0].Live = false
	expectWait(t, "having only heard of the leader, it leads", s.untilBallot(), time.Second)
}

func TestAFetchFailingSiteIsPassedOverButNotWrittenOff(t *testing.T) {
	s := following(paxos.Record{Offer: x, Voted: true, VotedIn: paxos.NewBallot(1, 0), Vote: x})
	s.Step(&s.Scene)
	s.Peers[0].FetchFailing = true
	s.Rank()
	expectWait(t, "it leads", s.untilBallot(), 0)
	s.Hear(0, paxos.Record{Promised: s.Mine().Promised})
	s.Hear(2, paxos.Record{Promised: s.Mine().Promised})
	if s.Step(&s.Scene); s.Mine().Vote != y {
		t.Errorf("it votes for %v, and not for the copy that it has", s.Mine().Vote)
	}

	s = newStage(1, offersX, noCopy, noCopy)
	s.Peers[0].FetchFailing, s.Overdue = true, true
	if expectWait(t, "it fetches the only copy", s.untilFetch(), 0); s.Mine().Stage == paxos.GivenUp {
		t.Error("it gives up a copy that it has not tried to get")
	}
}

func TestATurnBehindFailingFetchesCountsAsAnAttempt(t *testing.T) {
	givesUp := func(deliveredAfter time.Duration) time.Duration {
		s := newStage(1, offersX, noCopy, noCopy)
		s.Overdue, s.InLine = true, outcome.SiteSet(0).With(0)
		s.Peers[0].FetchFailing, s.Peers[0].FetchFailingSince = true, s.Now+deliveredAfter
		return s.until(func(bool) bool { return s.Mine().Stage == paxos.GivenUp })
	}
	expectWait(t, "it gives up", givesUp(-time.Minute), time.Second)
	expectWait(t, "if some bytes came meanwhile, it gives up", givesUp(time.Second/2), 3*time.Second/2)
}

func TestAFetchFailingSiteGetsItsPromiseIfTheThirdCannotVote(t *testing.T) {
	ballot := paxos.NewBallot(1, 0)
	s := newStage(1, paxos.Record{Offer: x, Promised: ballot}, offersY, paxos.Record{Stage: paxos.Abstains})
	s.Held[0], s.Peers[0].FetchFailing = y.Value, true
	if s.Step(&s.Scene); s.Mine().Promised != ballot {
		t.Errorf("it has promised %v; expected %v", s.Mine().Promised, ballot)
	}
}

func TestStoresThatAreAllBehindGiveUpNoSiteThatIsStillThere(t *testing.T) {
	for name, third := range map[string]Peer{"slow": {Live: true}, "restarting": {Silent: time.Minute, Unheard: time.Second}} {
		s := newStage(0, noCopy, noCopy, silent)
		s.Peers[2], s.Late, s.Overdue, s.Overloaded = third, Deadline(segment), true, true
		gaveUp := func(bool) bool { return s.Mine().Stage == paxos.GivenUp }
		if took := s.until(gaveUp); gaveUp(false) {
			t.Errorf("it gave up a site that is %s after %v", name, took)
		}
		s.Overloaded = false
		expectWait(t, "once they have caught up, it gives that site up", s.until(gaveUp), 0)
	}
}

// The route is from site 0 to site 1, which cannot hear it.
func TestARouteDoesNotWaitForAReceiverThatHasGivenTheSlotUp(t *testing.T) {
	for stage, wait := range map[paxos.Stage]time.Duration{paxos.NoCopy: 2 * repairAfter, paxos.GivenUp: 0, paxos.Abstains: 0} {
		s := newStage(2, offersX, paxos.Record{Stage: stage}, noCopy)
		s.Overdue, s.Unmatched, s.Late = true, true, 3*segment/2
		for site := range s.Peers {
			s.Peers[site].Prompt = true
		}
		expectWait(t, "the third site fetches", s.untilFetch(), wait)
	}
}

func TestAWinnerGivesAMissedOutcomeTimeToComeBeforeItMarksAPause(t *testing.T) {
	black := outcome.Evidence{Measured: true, Fingerprint: 1, Black: 2000}
	set := evidence.Set{black, black, {Measured: true}}
	for paused, wait := range map[bool]time.Duration{true: repairAfter, false: 0} {
		s := newStage(2, silent, silent, silent)
		s.Paused, s.Held[0], s.OwnCopy = paused, x.Value, x.Value
		s.Evidence = &evidence.Case{Set: set, Ranking: evidence.Rank(set, 0)}
		expectWait(t, "it offers", s.until(func(bool) bool { return s.Mine().Offered() }), wait)
	}
}

// Site 2 is heard by one of the two, so each ranks the other first.
func TestTwoSitesThatHaveGivenUpAgreeWhoLeadsTheGap(t *testing.T) {
	givenUp := paxos.Record{Stage: paxos.GivenUp}
	var waits []time.Duration
	for me, order := range [][outcome.Sites]outcome.Site{{2, 1, 0}, {0, 1, 2}} {
		s := newStage(outcome.Site(me), givenUp, givenUp, silent)
		s.Overdue, s.Order = true, order
		waits = append(waits, s.untilBallot())
	}
	if (waits[0] == 0) == (waits[1] == 0) {
		t.Errorf("they lead after %v; expected just one to at once", waits)
	}
}

// With an eighth of a segment between sites, the leader's vote came just after its follower had begun a ballot of its own.
func TestAPromiseForAGapHasTimeToReachItsLeaderAndBeAnswered(t *testing.T) {
	const roundTrip = segment / 8
	leader := paxos.Record{Stage: paxos.NoCopy, Promised: paxos.NewBallot(1, 1)}
	s := newStage(0, noCopy, leader, noCopy)
	s.Overdue, s.Peers[1].RoundTrip = true, roundTrip
	expectWait(t, "it leads", s.untilBallot(), 2*roundTrip)
}
