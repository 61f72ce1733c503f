package blackouts

import (
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/slots/slotstest"
)

const first = slotstest.First

var slate = []config.Blackout{{From: first, To: config.Forever}}

type rig struct {
	*slotstest.Rig
	ch *Channel
}

func newRig(t *testing.T) rig {
	r := slotstest.New(t)
	return rig{r, New(r.Channel, new(Reports))}
}

func (r rig) plan(edition uint64, all []config.Blackout) {
	r.Cluster.Edition, r.Cfg.Blackouts = edition, all
	r.ch.FollowPlan()
}

func (r rig) sync() {
	for _, synced := range r.Commits.Skip().Waiters {
		synced()
	}
}

func (r rig) decide(n timeline.Slot, blackouts []config.Blackout) {
	coded := (&presentation.Record{Blackouts: blackouts}).Encode()
	r.Track.KeepNamed(outcome.DigestOf(coded), coded)
	r.Track.Enter(n, n+1, outcome.Choice{Names: outcome.NamesOf(outcome.Digest{}, outcome.DigestOf(coded))}, false)
}

// reported returns the first slot that the store vouches for, or 0.
func (r rig) reported(stays bool) timeline.Slot {
	r.ch.Report(1, stays)
	for _, report := range r.ch.reports.All(r.Cluster) {
		return report.Starts[0].First
	}
	return 0
}

func TestAStoreVouchesOnlyOnceTheSlotsOnWhichItWasBoundAreDecided(t *testing.T) {
	r := newRig(t)
	r.Track.RangeOf(first + 1).Val.Prepare()
	r.plan(2, slate)
	r.sync()
	r.decide(first, slate)
	if n := r.reported(true); n != 0 {
		t.Errorf("it vouches from %d, though its promise may still decide the next slot", n)
	}
	r.decide(first+1, nil)
	r.decide(first+2, slate)
	if n := r.reported(true); n != first+2 {
		t.Errorf("it vouches from %d", n)
	}
}

func TestAStoreDoesNotVouchForWhatItOrItsSuccessorsCouldLack(t *testing.T) {
	r := newRig(t)
	r.plan(2, slate)
	r.decide(first, slate)
	unsynced := r.reported(true)
	r.sync()
	if unsynced != 0 || r.reported(false) != 0 || r.reported(true) != first {
		t.Errorf("it vouches from %d, %d and %d", unsynced, r.reported(false), r.reported(true))
	}
}

func TestAStoreVouchesAgainForALaterEndAndOwnsUpToALapse(t *testing.T) {
	for lapse := range timeline.Slot(2) {
		r, short := newRig(t), config.Blackout{From: first, To: first + 1}
		r.Cfg.BlackoutStarts = []config.BlackoutStart{{Blackout: short, First: first}}
		r.plan(2, []config.Blackout{short})
		r.decide(first, slate)
		if lapse > 0 {
			r.decide(first+1, nil)
		}
		r.plan(3, slate)
		r.sync()
		r.decide(first+1+lapse, slate)
		if n := r.reported(true); n != first+2*lapse {
			t.Errorf("after a lapse of %d slots it vouches from %d", lapse, n)
		}
	}
}

func TestAPartCountsOnlyOnceItsSendersPlanIsHere(t *testing.T) {
	sender, r := newRig(t), newRig(t)
	sender.plan(2, slate)
	var part wire.Part
	sender.ch.TellEdition(sender.B, &part)
	sender.Told(sender.B) // and it is lost
	if r.ch.AdmitsPart(r.B, &part) {
		t.Fatal("it counts")
	}
	sender.ch.Hear(sender.B, r.Told(r.B)[0].(*wire.Blackouts))
	r.ch.Hear(r.B, sender.Told(sender.B)[0].(*wire.Blackouts))
	if !r.ch.AdmitsPart(r.B, &part) || len(r.ch.In(first, first+1)) != 1 {
		t.Errorf("after the answer, the store has %+v", r.Blackouts)
	}
}

func TestAPeersOlderPlanDoesNotBringBackABlackoutThatThisStoreSkipped(t *testing.T) {
	r := newRig(t)
	r.plan(3, nil)
	r.ch.Hear(r.B, &wire.Blackouts{Edition: 2, All: slate})
	if r.Blackouts.Edition != 3 || len(r.ch.In(first, first+1)) != 0 || len(r.Told(r.B)) == 0 {
		t.Errorf("the store has %+v", r.Blackouts)
	}
}

func TestAStoreThatSkippedAPlanVouchesAnewThoughItsBlackoutsAreTheSame(t *testing.T) {
	r := newRig(t)
	r.plan(2, slate)
	r.sync()
	r.decide(first, slate)
	r.Track.RangeOf(first + 1).Val.Prepare()
	r.Cfg.BlackoutsEdition = 4
	r.plan(4, slate)
	r.sync()
	if n := r.reported(true); n != 0 || r.Blackouts.Edition != 4 {
		t.Errorf("by edition %d it vouches from %d, though a peer with edition 3 may use its promise", r.Blackouts.Edition, n)
	}
}

func TestAStoreStillVouchesOnceTheFirstSlotsAreArchived(t *testing.T) {
	r := newRig(t)
	r.plan(2, []config.Blackout{{From: first, To: first + 1}})
	r.sync()
	r.decide(first, slate)
	r.reported(true) // while the control log is down
	r.LowWatermark.Below = first + 5
	if n := r.reported(true); n != first {
		t.Errorf("it vouches from %d", n)
	}
}

func TestABlackoutAlsoHidesTheSlotsToWhichItsPicturesAreMoved(t *testing.T) {
	r := newRig(t)
	r.plan(2, []config.Blackout{{From: first + 10, To: first + 20}})
	r.ch.Anchors = new(anchor.Voter)
	r.ch.Anchors.Overhear(anchor.Decision{Number: 1, Moves: anchor.Moves{{From: first, Sooner: 1}, {From: first + 15, Later: 3}}}.Notice())
	for n := first; n < first+30; n++ {
		if isHidden := len(r.ch.In(n, n+1)) > 0; isHidden != (first+9 <= n && n < first+23) {
			t.Errorf("slot %d is hidden: %v", n-first, isHidden)
		}
	}
	if start, end := r.ch.NextChange(first), r.ch.NextChange(first+9); start != first+9 || end != first+23 {
		t.Errorf("ranges end at %d and %d", start-first, end-first)
	}
}
