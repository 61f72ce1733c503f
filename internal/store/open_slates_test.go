package store

import (
	"testing"
	"time"

	"lockstep/internal/protocol/presentation"
	"lockstep/test/openbug"
)

// The track declares no codec, and its encoders start late.
func TestASlateBeforeAnyMediaHasTheProgrammesCodec(t *testing.T) {
	marked := openbug.Expect(t, "slate-before-its-format-is-known", "the programme's is")
	r := newSlateTrio(t)
	r.run(time.Second)
	r.feedIn(0, 100, 102)
	r.run(4 * time.Second)
	r.feedIn(hevc, 104, 105)
	r.run(5 * time.Second)
	r.expectStates("media", 104)
	if format := presentation.Slate(&r.ch.Tracks[0], r.gapInit(101)).Format(); format != hevc {
		marked.Errorf("the slate's format is %d, and the programme's is %d", format, hevc)
	}
}
