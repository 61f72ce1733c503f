package ingest

import (
	"strings"
	"testing"

	"lockstep/internal/store"
	"lockstep/test/openbug"
)

func TestAPartIsKeptWhileItsSegmentsFormatIsUndecided(t *testing.T) {
	r := newPartsRig(t)
	r.rivals, r.fellows = store.RivalInits{OnAir: monoInit, Sites: [][]byte{monoInit, stereo}}, [][]byte{stereo, monoInit}
	r.put(audio, join(monoInit, r.soundPart(33)))
	r.fellows = nil
	r.put(audio, join(r.soundPart(34), r.soundPart(35)))
	if strings.Join(r.events, ", ") == "short 33, complete 34, complete 35" {
		openbug.Expect(t, "part-between-two-formats-is-lost", "is short").Error("a whole part in the format that is on air is short")
	} else {
		r.expect("complete 33, complete 34, complete 35")
	}
}
