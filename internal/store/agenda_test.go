package store

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/agenda"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// crowd returns b, which has missed a minute of so many more channels. Its peers lack those, so it can decide nothing.
func crowd(r *trio, channels int) *host {
	b := r.hosts[1]
	r.addChannels(channels)
	b.Reconfigure(r.cluster, r.now)
	r.run(policy.MaxLease)
	r.now.Mono, r.now.Wall = r.now.Mono+time.Minute, r.now.Wall.Add(time.Minute)
	return b
}

// stepsIn runs for d, and counts the open ranges and those that get a step.
func (h *host) stepsIn(d time.Duration) (stepped, open int) {
	const unstepped = slots.Role(99) // a step replaces it
	each := func(do func(*slots.Range)) {
		for _, ch := range h.channelList[1:] {
			for i := range ch.tracks[0].Open() {
				do(&ch.tracks[0].Open()[i].Val)
			}
		}
	}
	each(func(r *slots.Range) { r.Role = unstepped })
	h.run(d)
	each(func(r *slots.Range) {
		if open++; r.Role != unstepped {
			stepped++
		}
	})
	return stepped, open
}

func TestATickTakesOnlySoManyStepsAndEveryRangeGetsItsTurn(t *testing.T) {
	r := newTrio(t)
	b := crowd(r, 5000)
	r.run(5 * time.Second)
	for _, ch := range b.channelList {
		ch.Reconsider()
	}
	most := policy.LiveSteps + policy.OldSteps + 50 // a tick finishes the channel that it is in
	if stepped, open := b.stepsIn(TickEvery); stepped < most/2 || stepped > most || open < 2*most {
		t.Fatalf("one tick stepped %d of %d ranges", stepped, open)
	}
	if stepped, open := b.stepsIn(policy.Recheck + policy.Repeat); stepped < open*9/10 { // some have only just opened
		t.Fatalf("only %d of %d ranges got a turn", stepped, open)
	}
}

func TestAChannelOfAnotherStoreCostsOneVisitASecond(t *testing.T) {
	r := newTrio(t)
	r.addChannels(40)
	r.cluster.Sites[0].Stores = append(r.cluster.Sites[0].Stores, config.Store{Name: "a2"})
	a, others := r.hosts[0], 0
	a.Reconfigure(r.cluster, r.now)
	r.run(TickEvery)
	for _, ch := range a.channelList {
		if ch.IsMember() {
			continue
		}
		if others++; ch.Due.DueAt[agenda.Live]-a.clock.Running() != policy.IdleChores || ch.Due.DueAt[agenda.Old] != agenda.NotDue {
			t.Errorf("%s is due at %v", ch.Cfg.Name, ch.Due.DueAt)
		}
	}
	if others == 0 {
		t.Fatal("no channel went to the other store")
	}
}

// alone returns a trio in which only a has slots 101 to 115 of many channels, so that its repeats are slow.
func alone(t *testing.T) (r *trio, all []*host) {
	r = newTrio(t)
	r.cluster.Window = 12
	r.addChannels(1500)
	all = r.hosts
	for _, h := range all {
		h.Reconfigure(r.cluster, r.now)
		h.putInits()
	}
	for n := timeline.Slot(100); n < 116; n++ {
		r.deliver(n)
		for _, h := range r.hosts {
			for _, ch := range r.cluster.Channels {
				h.complete(ch, n, 1)
			}
		}
		r.run(time.Second / 2)
		r.hosts = all[:1]
	}
	return r, all
}

func (h *host) expectMedia(from, to timeline.Slot) {
	h.eachTrack(func(t *track) {
		for n := from; n < to; n++ {
			if e := t.Ledger().At(n); e == nil || e.Val.IsGap() {
				h.tb.Fatalf("slot %d of %s has %+v", n, t.ch.Cfg.Name, e)
			}
		}
	})
}

func TestAStoreTellsOfTheOffersOnItsDiskAsSoonAsItMayVote(t *testing.T) {
	r, all := alone(t)
	r.hosts = all[:2]
	r.restartAllAfter(time.Second)
	r.run(policy.MaxLease + time.Second/2)
	all[1].expectMedia(104, 116)
}

func TestKeptMediaSurvivesTheLossOfAStoresFirstOffers(t *testing.T) {
	r, all := alone(t)
	r.hosts = all
	r.restartAllAfter(time.Second)
	r.run(policy.MaxLease - 2*TickEvery)
	all[0].losing = true
	r.run(policy.HeardWithin / 2) // so its peers do not miss it
	all[0].losing = false
	r.run(4 * time.Second)
	all[1].expectMedia(104, 116)
}

func TestAnOfferIsRepeatedAtOnceToAPeerThatHeadsForAGap(t *testing.T) {
	r := afterOneSlot(t)
	b := r.hosts[1]
	r.hosts = []*host{b}
	r.supply(101, 102, 1, b)
	r.run(TickEvery)
	tr := b.channels[r.ch.ID()].tracks[0]
	tr.Open().At(101).Val.ToldAt[0], r.sent = b.clock.Running()-policy.Repeat, nil
	tr.hearPart(b.peers.Named("a"), &wire.Part{From: 101, To: 102, Record: paxos.Record{Stage: paxos.NoCopy}})
	if b.Flush(r.now); r.partsSent() != 1 {
		t.Fatalf("it sent %d records", r.partsSent())
	}
}

func TestEveryWaitingRangeIsSteppedSoonAfterAPeerComesBack(t *testing.T) {
	r := newTrio(t)
	all, b := r.hosts, crowd(r, 2500)
	r.hosts = []*host{b}
	r.run(5 * time.Second)
	for r.hosts = all; !b.peers.Named("a").Live(); {
		r.run(TickEvery)
	}
	if stepped, open := b.stepsIn(6 * TickEvery); stepped < open || open < 5000 {
		t.Fatalf("%d of %d ranges were stepped", stepped, open)
	}
}

func TestRepeatsAreBoundedHoweverManyRangesWait(t *testing.T) {
	r := newTrio(t)
	b := crowd(r, 3000)
	r.run(policy.PresumedDown + 6*time.Second) // until its stages have settled
	r.sent = nil
	r.run(2 * time.Second)
	parts := r.partsSent()
	_, open := b.stepsIn(0)
	const opened = 3000 // a slot of each channel, which is news
	most := (agenda.Helping[agenda.Live]+agenda.Helping[agenda.Old]+10)*int(2*time.Second/policy.Chores) + 2*opened
	if parts < open/2 || parts > most {
		t.Fatalf("in 2 s it sent a peer %d records of %d ranges; expected %d at most", parts, open, most)
	}
}

func TestSlotsThatASourceJumpedOverAreDecidedThoughNothingElseChanges(t *testing.T) {
	r := afterOneSlot(t)
	r.feed(2 * time.Second)
	r.now.Wall = r.now.Wall.Add(time.Minute)
	if r.feed(time.Second); r.stateOf(105) != "gap" {
		t.Fatalf("the slot is %s", r.stateOf(105))
	}
}
