package catalog

import (
	"testing"
	"time"
)

func TestOnceATimeThatWasAheadIsCorrectedNewRecordingsAreKept(t *testing.T) {
	r := newRig(t, map[string]time.Duration{"north": 7 * day})
	present := r.now
	r.do(Command{Claim: &Claim{Region: "north", Archive: 1}})
	r.do(Command{SetChannel: &SetChannel{Channel: "held", Held: Range(r.ago(day), r.ago(0))}})
	r.do(Command{SetChannel: &SetChannel{Channel: "held"}}) // the hold lapses while the time is wrong
	r.pass(30 * day)
	r.do(Command{Reach: &Reach{"north", 1, At(r.now)}})
	trial, serial := At(r.now), r.Serial

	r.now = present
	tally := Tally{}
	lead := func() {
		tally.Hear(Progress{Region: "north", Packager: "n", Archive: 1, Newest: trial, Reached: Never})
		for _, command := range tally.Due(r.State, map[string][]string{"north": {"n"}}, r.now) {
			r.do(command)
		}
	}
	if lead(); r.Mark != trial {
		t.Fatal("a leader whose time is in doubt has moved the mark")
	}
	tally.MayRewind = true
	lead()
	lead()
	for _, channel := range []string{"final", "held"} {
		r.expect("north", channel, r.last(7*day), r.last(0))
		duty, _ := r.Terms(channel).Of("north")
		if duty.Widened <= serial || duty.Due != 0 || duty.Archives[0].Reached > At(r.now) {
			t.Errorf("the duty to %s is %+v", channel, duty)
		}
	}
}
