package ingest

import (
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
)

var monoInit = audioInit(0x11, 0x88)

// newPartsRig has two parts to a segment. Parts 32 and 34 start one.
func newPartsRig(t *testing.T) *rig {
	r := newRig(t, true)
	ch, err := r.ch.InParts(timeline.NewRatio(1, 1))
	if err != nil {
		t.Fatal(err)
	}
	r.ch = ch
	return r
}

func (r *rig) soundPart(n timeline.Slot) []byte {
	g := &r.ch.Tracks[audio].Grid
	return fragment(sound(g.FirstFrame(n), g.FirstFrame(n+1)))
}

func TestWithPartsOrASlateOnlyADeclarationChangesTheFormat(t *testing.T) {
	slated, hidden := newRig(t, true), newRig(t, true)
	slated.ch.Slate, hidden.ch.Blackouts = true, []config.Blackout{{From: 30, To: 40}}
	for _, r := range []*rig{newPartsRig(t), slated, hidden} {
		n := r.ch.Slots(16)
		r.published, r.rivals = stereo, store.RivalInits{OnAir: stereo, Sites: [][]byte{monoInit, monoInit}}
		r.expectRefusal(audio, monoInit, "only by a change that declares the new one")
		r.expectRefusal(audio, r.soundPart(n), "only by a change that declares the new one")
		r.put(audio, join(stereo, r.soundPart(n)))

		r.ch.FormatChanges = []config.FormatChange{{From: r.ch.Slots(18), Track: audio, Format: config.Format{Layout: config.Mono}}}
		r.put(audio, join(monoInit, r.soundPart(r.ch.Slots(18))))
		r.now += 4 * time.Second
		r.put(audio, join(stereo, r.soundPart(n+1))) // an encoder that trails
		if len(r.saved) != 3 {
			t.Errorf("the store heard %v", r.events)
		}
	}
}

// The stores choose between the formats, since only they know which part opens the segment.
func TestAPartIsKeptWhileItsSegmentsFormatIsUndecided(t *testing.T) {
	for _, init := range [][]byte{stereo, monoInit} {
		r := newPartsRig(t)
		r.rivals = store.RivalInits{Sites: [][]byte{monoInit, stereo}}
		r.put(audio, join(init, r.soundPart(33)), join(r.soundPart(34), r.soundPart(35)))
		r.expect("complete 33, complete 34, complete 35")
	}
}
