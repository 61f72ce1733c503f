package mend

import (
	"testing"
	"time"

	"lockstep/internal/control/load"
	"lockstep/test/openbug"
)

func TestAProbationOutlastsTheMembersRestart(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		r := newRig(t, 2, 2)
		for range maxLapses {
			r.restart("a1", 4*time.Second)
			r.run(5 * time.Second)
		}
		if restarts {
			r.Mender, r.survey = Mender{}, load.Survey{}
			r.survey.SetPlan(r.plan)
			r.book()
			for _, report := range r.reports {
				report.Known, report.WellFor = true, 20*time.Second
			}
		}
		r.down["a0"] = true
		if r.run(FailedAfter + time.Second); len(r.made) > 0 && restarts {
			openbug.Expect(t, "restarted-member-forgets-probations", "keeps dropping out").Error("a store that keeps dropping out is given channels at once")
		} else if len(r.made) > 0 {
			t.Errorf("it has made %v", r.made)
		}
	}
}
