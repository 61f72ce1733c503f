package store

import (
	"testing"
	"time"

	"lockstep/internal/outcome"
)

func TestASlotThatIsMadeDuringAPauseHasAMarkThatArchivesKeep(t *testing.T) {
	r := newTextTrio(t)
	for _, h := range r.hosts {
		h.OpenGate(outcome.Recorded)
	}
	r.speakUntil(106, 0, [][]Slots{soundTrack: {{From: 103, To: 104}}})
	r.send(106, r.hosts, soundTrack)
	r.run(time.Second)
	if e := r.hosts[0].news().tracks[soundTrack].Ledger().At(106); e == nil || !(e.Val.Marks &^ outcome.Unarchived).Has(outcome.PauseKept) {
		t.Errorf("its outcome is %+v", e)
	}
}
