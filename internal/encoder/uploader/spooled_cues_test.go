package uploader

import (
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/wire"
)

// The feed has ended, and the store stays away until every segment is only on disk.
func TestACueIsKeptWhileItsMediaIsOnlyOnDisk(t *testing.T) {
	signal := cue.Signal{Section: "a", At: 30 * time.Second, Sent: 30 * time.Second, Source: 2}
	r := newSpoolingRig(t, leaveBacklog(t, 30, signal), 1, new(config.Feed))
	var stated wire.ProgressReport
	r.State = func(_ string, all []wire.ProgressReport) { stated = all[0] }
	for ; r.now < cue.Longest+time.Hour; r.now += time.Second {
		r.channels[0].SetTime(time.Minute+r.now, true)
		r.Tick(r.now)
		r.take(1, NoAnswer)
		r.Report(r.now)
	}
	if len(stated.Pending[0]) == 0 || len(stated.Signals) != 1 {
		t.Errorf("it owes %v, and states the cues %v", stated.Pending[0], stated.Signals)
	}
}
