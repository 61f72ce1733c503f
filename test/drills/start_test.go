//go:build system

package drills

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lockstep/internal/verify/drill"
	"lockstep/test/rig"
)

func TestAScenarioSeesNoGapOfASourceThatStartedLate(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	slow, file := filepath.Join(dir, "slow"), filepath.Join(dir, "report.json")
	script := fmt.Sprintf("#!/bin/sh\n[ \"$1\" = source ] && sleep 7\nexec %q \"$@\"\n", rig.Binary(t))
	rig.Must(t, os.WriteFile(slow, []byte(script), 0o755))
	output, err := rig.Lockstep(t, "drill", filepath.Join("testdata", "no-faults.yaml"), "--binary", slow, "--report", file)
	t.Log(output)
	rig.Must(t, err)
	var report drill.Report
	if readJSON(t, file, &report); report.Seen.Gaps > 0 || report.Seen.Slots == 0 {
		t.Errorf("%d of %d slots are gaps", report.Seen.Gaps, report.Seen.Slots)
	}
}
