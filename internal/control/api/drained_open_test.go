package api

import (
	"testing"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/test/openbug"
)

func TestAMatchIsArchivedSoonThoughItsDrainedStoreHasBeenStopped(t *testing.T) {
	c := afterDrain(t, func(map[string]draft.StoreSays) map[string]draft.StoreSays { return nil })
	isArchivedAfter := func(d time.Duration) bool {
		c.wait(d)
		c.recordedToNow()
		c.must(c.members[0].ArchiveEnded(t.Context()))
		return c.plan().Channel("news").Stage == state.Archived
	}
	if !isArchivedAfter(time.Hour) {
		openbug.Expect(t, "drained-store-delays-archiving", "still active").Error("it is still active after an hour")
	}
	if !isArchivedAfter(silentStoreWait) {
		t.Error("it is not archived after a day")
	}
}
