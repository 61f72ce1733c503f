package recall

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots/slotstest"
)

const first = slotstest.First

// finish ticks a recovery until it ends, and returns how long that took.
func finish(r *slotstest.Rig, recovery *Recovery) time.Duration {
	began := r.Clock.Now.Mono
	for !recovery.Tick() {
		r.Run(policy.Tick)
	}
	return r.Clock.Since(began)
}

func TestOnlyOutcomesFromBeforeItsStartProlongARecovery(t *testing.T) {
	for late, want := range map[time.Duration]time.Duration{0: policy.RecoverAfter - time.Second, time.Minute: policy.RecoverAfter} {
		r := slotstest.New(t)
		recovery := Begin(r.Book, nil)
		r.Run(time.Second)
		recovery.NoteLearned(late)
		if took := finish(r, &recovery); took != want || len(r.Told(r.B)) == 0 {
			t.Errorf("after a slot that is %v late it goes on for %v, not %v, or asks nothing", late, took, want)
		}
	}
}

func TestASilentVoterIsAMissingWitnessUnlessItIsGivenUp(t *testing.T) {
	for _, without := range [][]string{nil, {"c"}} {
		r := slotstest.New(t)
		r.Heard = r.Heard[:1]
		r.Run(time.Minute)
		recovery := Begin(r.Book, without)
		finish(r, &recovery)
		lacks, givenUp := recovery.LacksWitness(r.ID, r.Memberships), r.C.GivingUp.Ours != 0 && len(r.Sync()) > 0
		if lacks != (without == nil) || givenUp == lacks {
			t.Errorf("without %v: it lacks a witness: %v; c is given up on disk: %v", without, lacks, givenUp)
		}
	}
}

func TestAnOutcomeInDoubtIsKeptFromPackagersUntilAPeerRepeatsIt(t *testing.T) {
	r := slotstest.New(t)
	ch, row := New(r.Channel), outcome.Row{From: first, To: first + 1}
	r.Decide(first, slotstest.Copy("media", 1), 0b011)
	ch.DoubtOutcomes()
	for _, repeated := range []bool{false, true} {
		ends := ch.CompareOutcomes()
		if ends != repeated || ch.MayTellPackagers(row) != repeated {
			t.Errorf("repeated: %v; the comparison ends: %v; packagers are told: %v", repeated, ends, ch.MayTellPackagers(row))
		}
		ch.NoteCompared(row)
	}
}
