package uploader

import (
	"testing"

	"lockstep/internal/base/disk/disktest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/wire"
)

// The successor starts when the dead store's segments are older than `keep`, and so only on disk.
func TestTheSpoolOfADeadStoreGoesToItsSuccessor(t *testing.T) {
	r, folder := newMoveRig(0, map[string]wire.Voters{"old": unmoved}), disktest.Memory{}
	r.uploader.Spool = openSpool(t, folder)
	for n := range timeline.Slot(40) {
		switch n {
		case 4:
			delete(r.running, "old")
		case 25:
			r.running["new"] = wire.Voters{Number: 1, Stores: moveAt(10)}
		}
		r.makeUntil(n + 1)
		finishWork(t, r.uploader.Spool)
	}
	r.expect(t, 0, 4, "old")
	r.expect(t, 4, 40, "new")
}
