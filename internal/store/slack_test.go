package store

import (
	"testing"
	"time"

	"lockstep/internal/store/policy"
)

const farBehind = 300 * time.Millisecond

// pairAtEndOf108 returns a and b of a trio with differing encoders, whose route is from a to b. Site c has gone.
func pairAtEndOf108(t *testing.T, aBehindBy time.Duration) (r *trio, a, b *host) {
	r = newTrio(t)
	r.encode(100, 104, true)
	r.hosts = r.hosts[:2]
	a, b = r.hosts[0], r.hosts[1]
	r.encode(104, 108, true)
	a.behindBy, a.counters.Ballots = aBehindBy, 0
	r.feedUntil(108, 0)
	_, err := a.Begin(Ref{Channel: r.ch, Slot: 108}, r.now)
	r.check(err)
	b.completeOwn(108)
	return r, a, b
}

func (r *trio) expectWithNoBallot(chosen *host) {
	r.tb.Helper()
	got := r.hosts[0].Slots(r.ch, 108, 109)[0].Tracks[0]
	if ballots := r.hosts[0].counters.Ballots; got.Digest != chosen.ownCopy(108).Digest || ballots != 0 {
		r.tb.Errorf("after %d ballots the slot is %+v; want the copy of %s", ballots, got, chosen.name)
	}
}

func TestTheOnlyPeerIsWaitedForWhileItIsBehind(t *testing.T) {
	r, a, _ := pairAtEndOf108(t, farBehind)
	r.run(2*r.cluster.RepairAfter + farBehind)
	a.completeOwn(108)
	r.run(2 * TickEvery)
	r.expectWithNoBallot(a)
}

func TestTheOnlyPeerKeepsItsRouteThroughASilence(t *testing.T) {
	r, a, _ := pairAtEndOf108(t, 0)
	r.fallSilent(a, 2*policy.Suspect)
	a.losing = false
	a.completeOwn(108)
	r.run(2 * TickEvery)
	r.expectWithNoBallot(a)
}

func TestASenderThatIsBehindTakesTheCopyThatIsOfferedInsteadOfItsOwn(t *testing.T) {
	const behindBy = farBehind / 3
	r, _, b := pairAtEndOf108(t, behindBy)
	r.run(2*r.cluster.RepairAfter + 3*behindBy)
	r.expectWithNoBallot(b)
}

func TestAStoreThatIsBehindLeavesItsSpareCopyUnreadForLonger(t *testing.T) {
	for behindBy, unread := range map[time.Duration]bool{0: false, farBehind: true} {
		r := beforeEndOf104(t, 0)
		c := r.hosts[2]
		c.behindBy = behindBy
		r.run(3 * r.cluster.RepairAfter)
		c.State(r.ch, ProgressReport{From: "encoder", Now: r.now.Wall.Sub(r.ch.Epoch)}, r.now)
		if got := c.MayLeaveUnread(r.ch, 104, r.now); got != unread {
			t.Errorf("%v behind, it may leave its copy unread: %t", behindBy, got)
		}
	}
}
