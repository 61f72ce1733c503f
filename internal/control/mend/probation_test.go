package mend

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/control/load"
)

func TestAProbationOutlastsTheMembersRestart(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		r := newRig(t, 2, 2)
		for range maxLapses {
			r.restart("a1", 4*time.Second)
			r.run(5 * time.Second)
		}
		if restarts {
			for name, receipt := range r.Receipts() {
				r.reports[name].Lapses = receipt.Aged(time.Second)
			}
			r.Mender, r.survey = Mender{}, load.Survey{}
			r.survey.SetPlan(r.plan)
			r.book()
			for _, report := range r.reports {
				report.Known, report.WellFor = true, 20*time.Second
			}
		}
		r.down["a0"] = true
		if r.run(FailedAfter + time.Second); len(r.made) > 0 {
			t.Errorf("restarting %t, it has made %v", restarts, r.made)
		}
	}
}

func TestLapsesThatAMemberIsToldOfAreForgottenInTime(t *testing.T) {
	for ago, trusted := range map[time.Duration]bool{lapseMemory - time.Minute: false, lapseMemory + time.Minute: true} {
		r := newRig(t, 2, 2)
		r.Mender = Mender{}
		r.reports["a1"].Lapses = slices.Repeat([]time.Duration{ago}, 2*maxLapses)
		r.survey.Hear("a1", *r.reports["a1"])
		if r.run(time.Second); r.Trusted("a1") != trusted {
			t.Errorf("with lapses %s ago, trusted is %t", ago, !trusted)
		}
	}
}
