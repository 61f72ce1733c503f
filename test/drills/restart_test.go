//go:build system

package drills

import (
	"path/filepath"
	"testing"

	"lockstep/test/rig"
)

func TestAStoreThatRestartsInReachOfOnePeerSavesItsOnlyCopy(t *testing.T) {
	t.Parallel()
	output, err := rig.Lockstep(t, "drill", filepath.Join("testdata", "restart-and-cut.yaml"))
	t.Log(output)
	rig.Must(t, err)
}

func TestTheArchivesHaveWhatIsNotCopiedAgainAfterAStoreIsLost(t *testing.T) {
	t.Parallel()
	output, err := rig.Lockstep(t, "drill", filepath.Join("testdata", "lost-after-archiving.yaml"))
	t.Log(output)
	rig.Must(t, err)
}
