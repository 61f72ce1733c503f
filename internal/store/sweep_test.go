package store

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/agreement"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

// crowd returns b, which has missed a minute of so many more channels. Its peers lack those, so it can decide nothing.
func crowd(r *trio, channels int) *host {
	b, cluster := r.hosts[1], *r.cluster
	for i := range channels {
		ch := *r.ch
		ch.Name = fmt.Sprint("more", i)
		cluster.Channels = append(cluster.Channels, &ch)
	}
	b.Reconfigure(&cluster, r.now)
	r.run(startDelay)
	r.now.Mono, r.now.Wall = r.now.Mono+time.Minute, r.now.Wall.Add(time.Minute)
	return b
}

// stepped counts the open runs that have had a step since then.
func (h *host) stepped(since time.Duration) (runs, of int) {
	for _, ch := range h.channelList[1:] {
		for _, run := range ch.tracks[0].open {
			if of++; run.Val.stepAt >= since && run.Val.stepAt != 0 {
				runs++
			}
		}
	}
	return runs, of
}

func TestTicksShareOutABacklog(t *testing.T) {
	r := newTrio(t)
	b := crowd(r, 2500)
	r.run(5 * time.Second)
	most := (sweepEffort[pausedPace]+sweepEffort[backlogPace])/stepEffort + 50 // a tick finishes the channel that it is in
	began := r.now.Mono + maxStepGap + 1
	r.run(TickEvery)
	if runs, open := b.stepped(began); runs == 0 || runs > most || open < 4*most {
		t.Fatalf("one tick stepped %d of %d runs", runs, open)
	}
	r.run(30 * TickEvery)
	if runs, open := b.stepped(began); runs != open {
		t.Fatalf("only %d of %d runs got a turn", runs, open)
	}
}

func TestATickStepsOnlySoManyRunsOfOneBurst(t *testing.T) {
	r := newTrio(t)
	r.hosts = r.hosts[1:2]
	b, most := r.hosts[0], sweepEffort[livePace]/stepEffort
	r.addChannels(2 * most)
	b.Reconfigure(r.cluster, r.now)
	r.deliver(100)
	for _, ch := range r.cluster.Channels {
		b.Short(Ref{ch, 0, 100}, r.now)
	}
	r.now.Mono += 2 * maxStepGap
	began := r.now.Mono
	r.run(TickEvery)
	if runs, open := b.stepped(began); runs < most/2 || runs > most || open < 2*most {
		t.Fatalf("one tick stepped %d of %d runs", runs, open)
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
			if e := t.ledger.At(n); e == nil || e.Val.IsGap() {
				h.tb.Fatalf("slot %d of %s has %+v", n, t.ch.cfg.Name, e)
			}
		}
	})
}

func TestAStoreTellsOfTheOffersOnItsDiskAsSoonAsItMayVote(t *testing.T) {
	r, all := alone(t)
	r.hosts = all[:2]
	r.restartAllAfter(time.Second)
	r.run(startDelay + time.Second/2)
	all[1].expectMedia(104, 116)
}

func TestKeptMediaSurvivesTheLossOfAStoresFirstOffers(t *testing.T) {
	r, all := alone(t)
	r.hosts = all
	r.restartAllAfter(time.Second)
	r.run(startDelay - 2*TickEvery)
	all[0].losing = true
	r.run(heardWithin / 2) // so its peers do not miss it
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
	b.laps[livePace].lastRuns = 100_000 // so no repeat is due
	r.now.Mono, r.sent = r.now.Mono+resendEvery, nil
	b.peers["a"].liveUntil = r.now.Mono
	b.advance(r.now)
	tr.hearPart(b.peers["a"], &wire.Part{From: 101, To: 102, Record: agreement.Record{Stage: agreement.NoCopy}})
	if b.Flush(r.now); r.partsSent() != 1 {
		t.Fatalf("it sent %d records", r.partsSent())
	}
}

func TestEveryWaitingRunIsSteppedSoonAfterAPeerComesBack(t *testing.T) {
	r := newTrio(t)
	all, b := r.hosts, crowd(r, 2500)
	r.hosts = []*host{b}
	r.run(5 * time.Second)
	for r.hosts = all; !b.live(b.peers["a"]); {
		r.run(TickEvery)
	}
	b.eachTrack(func(t *track) {
		for i := range t.open {
			t.open[i].Val.stepAt, t.open[i].Val.sentAt = time.Hour, time.Hour
		}
	})
	r.run(4 * TickEvery)
	if left, open := b.stepped(time.Hour); left > 0 || open < 5000 {
		t.Fatalf("%d of %d runs were not stepped", left, open)
	}
}

func TestRepeatsAreBoundedHoweverManyRunsWait(t *testing.T) {
	r := newTrio(t)
	b := crowd(r, 5000)
	r.run(6 * time.Second)
	r.sent = nil
	r.run(2 * time.Second)
	_, open := b.stepped(0)
	if parts, most := r.partsSent(), 2*int(2*time.Second/repeatSpacing)+5000; parts < open/2 || parts > most {
		t.Fatalf("in 2 s it sent a peer %d records of %d runs; expected %d at most", parts, open, most)
	}
}
