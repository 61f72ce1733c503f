package store

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/wire"
)

// Each test leaves slot ahead as a source that has jumped back would.
const ahead timeline.Slot = 110

func TestAVoteBeyondTheHorizonIsSeenThrough(t *testing.T) {
	r := newTrio(t)
	r.supply(100, 101, 1, r.hosts...)
	r.hosts = r.hosts[:2]
	a := r.hosts[0]
	a.channels[r.ch.ID()].tracks[0].rangeAt(ahead, ahead+1).Val.Vote(paxos.NewBallot(1, 0), outcome.Decree{})
	if r.run(time.Second); a.channels[r.ch.ID()].tracks[0].Ledger().At(ahead) == nil {
		t.Fatal("the slot is still open")
	}
}

func TestAPeerThatIsAheadIsToldThatThisSiteStillWaits(t *testing.T) {
	r := newTrio(t)
	r.supply(100, 101, 1, r.hosts...)
	b := r.hosts[1]
	r.sent = nil
	b.channels[r.ch.ID()].tracks[0].hearPart(b.peers.Named("a"), &wire.Part{From: ahead, To: ahead + 1, Record: paxos.Record{Stage: paxos.GivenUp}})
	r.run(5 * TickEvery)
	for _, envelope := range r.sent {
		_, items, err := wire.Open(envelope)
		r.check(err)
		if slices.ContainsFunc(items, func(item wire.Item) bool {
			part, ok := item.Message.(*wire.Part)
			return ok && *part == wire.Part{From: ahead, To: ahead + 1}
		}) {
			return
		}
	}
	t.Fatal("it was not told")
}
