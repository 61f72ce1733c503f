package ingest

import (
	"bytes"
	"testing"

	"lockstep/internal/media/cmaf"
	"lockstep/test/openbug"
)

// While the later store of a move is down, a run sends a new init segment to the voter. It is back at the later store before the voter's handover.
func TestARunsNewInitSegmentOutlastsARestartOfTheLaterStore(t *testing.T) {
	voter, later := newSite(t)
	voter.movesAt, later.movesAt, voter.run, later.run = 1000, 0, "A", "A"
	g, next := &voter.ch.Tracks[audio].Grid, audioInit(0x11, 0x90, 0)
	want, _ := cmaf.Canonical(next, g.Timescale, 0)
	isNew := func(to *rig, init []byte, n int64) bool {
		to.put(audio, join(init, fragment(sound(g.FirstFrame(n), g.FirstFrame(n+1)))))
		return bytes.Equal(to.saved[len(to.saved)-1].init, want)
	}
	isNew(later, stereo, 16)
	later.handOverSome(len(later.handovers))
	later.restart()
	isNew(voter, next, 17)
	isNew(later, nil, 18)
	voter.handOverSome(len(voter.handovers))
	later.handOverSome(len(later.handovers))
	if atLater, atVoter := isNew(later, nil, 19), isNew(voter, nil, 20); !atLater || !atVoter {
		openbug.Expect(t, "restart-brings-back-an-old-init", "new init segment").Errorf("after the handovers, it is under the new init segment at the later store: %v, and at the voter: %v", atLater, atVoter)
	}
	if !isNew(voter, next, 21) {
		t.Error("the old init segment outlasts the encoder's own word")
	}
}
