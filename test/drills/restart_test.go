//go:build system

package drills

import (
	"path/filepath"
	"testing"

	"lockstep/internal/verify/drill"
	"lockstep/test/openbug"
	"lockstep/test/rig"
)

func TestAStoreThatRestartsInReachOfOnePeerSavesItsOnlyCopy(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "report.json")
	output, err := rig.Lockstep(t, "drill", filepath.Join("testdata", "restart-and-cut.yaml"), "--report", file)
	t.Log(output)
	var report drill.Report
	if readJSON(t, file, &report); err != nil && isLostByASlowStart(t, output, report) {
		openbug.Expect(t, "slow-start-spends-the-margin", "was given up").Fatalf("the only copy was given up: %v", report.ByKind)
	}
	rig.Must(t, err)
}

func TestTheArchivesHaveWhatIsNotCopiedAgainAfterAStoreIsLost(t *testing.T) {
	t.Parallel()
	output, err := rig.Lockstep(t, "drill", filepath.Join("testdata", "lost-after-archiving.yaml"))
	t.Log(output)
	rig.Must(t, err)
}
