//go:build system

package drills

import (
	"path/filepath"
	"slices"
	"testing"

	"lockstep/internal/verify/drill"
	"lockstep/internal/verify/judge"
	"lockstep/test/openbug"
	"lockstep/test/rig"
)

func TestAStoreThatRestartsInReachOfOnePeerSavesItsOnlyCopy(t *testing.T) {
	t.Parallel()
	const oneSlot = 4 * 6 // of each track of each channel
	file := filepath.Join(t.TempDir(), "report.json")
	output, err := rig.Lockstep(t, "drill", filepath.Join("testdata", "restart-and-cut.yaml"), "--report", file)
	t.Log(output)
	var report drill.Report
	readJSON(t, file, &report)
	isOther := func(v judge.Violation) bool { return v.Kind != judge.AvoidableGap }
	if gaps := report.ByKind[judge.AvoidableGap]; gaps > 0 && gaps <= oneSlot && !slices.ContainsFunc(report.Examples, isOther) && len(report.Failures) == 0 {
		openbug.Expect(t, "restarted-store-in-reach-of-one-peer", "avoidable gaps").Errorf("%d avoidable gaps", gaps)
	} else {
		rig.Must(t, err)
	}
}
