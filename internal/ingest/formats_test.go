package ingest

import (
	"errors"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
)

func (r *rig) expectRefusal(track int, body []byte, cause string) {
	r.Helper()
	if _, err := r.upload(track, 100, body); !errors.Is(err, ErrInit) || !strings.Contains(err.Error(), cause) {
		r.Errorf("the answer is %v; want a refusal with %q", err, cause)
	}
}

func TestAnInitSegmentThatMissesTheDeclarationIsRefusedAtOnce(t *testing.T) {
	for _, test := range []struct {
		track    int
		declared config.Format
		cause    string
	}{
		{audio, config.Format{Layout: config.Surround51}, "channel count is 2; expected 6 (5.1), which the cluster file declares"},
		{audio, config.Format{Codec: config.HEAAC}, "codec is aac; expected he-aac"},
		{video, config.Format{Codec: config.HEVC}, "codec is h264; expected hevc"},
		{video, config.Format{Colour: config.HLG}, "transfer function is SDR; expected HLG"},
	} {
		for _, r := range []*rig{newRig(t, true), newPartsRig(t)} {
			init := map[int][]byte{audio: stereo, video: videoInit(30000, r.ch.Tracks[video].Width)}[test.track]
			r.ch.Tracks[test.track].Format = test.declared
			r.rivals.Sites = [][]byte{init, init} // no number of sites outvotes the operator
			r.expectRefusal(test.track, init, test.cause)
		}
	}
}

func TestWhatPlayersCanCrossIsNotRefusedForADeclaration(t *testing.T) {
	r := newRig(t, true)
	r.ch.Tracks[video].Format = config.Format{Codec: config.H264, Colour: config.BT709, Aspect: config.Aspect{Width: 4, Height: 3}}
	r.ch.Tracks[audio].Format = config.Format{Delay: 100, HasDelay: true}
	r.put(video, videoInit(30000, r.ch.Tracks[video].Width))
	r.put(audio, join(stereo, r.soundPart(16)))
	r.expect("complete 16")
}

func TestALoneEncoderFollowsADeclaredChangeAgainstWhatIsOnAir(t *testing.T) {
	r := newRig(t, true)
	r.ch.Tracks[audio].Format.Layout = config.Stereo
	r.ch.FormatChanges = []config.FormatChange{{From: 17, Track: audio, Format: config.Format{Layout: config.Mono}}}
	r.rivals = store.RivalInits{OnAir: stereo, Sites: [][]byte{stereo, stereo}}
	r.put(audio, join(stereo, r.soundPart(16)))
	r.expectRefusal(audio, r.soundPart(17), "expected 1 (mono)")
	r.put(audio, monoInit)
	r.expectRefusal(audio, r.soundPart(16), "expected 2 (stereo)")
	r.put(audio, r.soundPart(17))
	if last := r.saved[len(r.saved)-1]; len(r.saved) != 2 || last.Slot != 17 {
		t.Errorf("%d copies are saved, and the last is of slot %d", len(r.saved), last.Slot)
	}
}

func TestABacklogFromBeforeAChangeKeepsTheFormatOfItsTime(t *testing.T) {
	r := newRig(t, true)
	r.ch.FormatChanges = []config.FormatChange{{From: 17, Track: audio, Format: config.Format{Layout: config.Mono}}}
	r.rivals = store.RivalInits{OnAir: monoInit, Sites: [][]byte{monoInit, monoInit}}
	r.pass(10 * time.Second)
	r.put(audio, join(stereo, r.soundPart(15)))
	r.expectRefusal(audio, r.soundPart(18), "expected 1 (mono)")
	r.published = stereo
	r.expectRefusal(audio, join(monoInit, r.soundPart(16)), "as the track was published before")
	if len(r.saved) != 1 {
		t.Errorf("%d copies are saved", len(r.saved))
	}
}

func TestAStreamIsHeldToAFormatThatIsDeclaredAfterItBegan(t *testing.T) {
	r := newRig(t, true)
	u := r.begin(audio)
	defer u.Abort()
	err := u.Write(join(stereo, r.soundPart(16)))
	if err != nil {
		t.Fatal(err)
	}
	next := *r.ch
	next.FormatChanges = []config.FormatChange{{From: 17, Track: audio, Format: config.Format{Layout: config.Mono}}}
	r.ch = &next
	err = u.Write(r.soundPart(17))
	if !errors.Is(err, ErrInit) {
		t.Errorf("the answer to stereo in a slot of mono is %v", err)
	}
}

func (r *rig) lateSoundPart(n timeline.Slot, ticks int64) []byte {
	g := &r.ch.Tracks[audio].Grid
	return fragment(changed(sound(g.FirstFrame(n), g.FirstFrame(n+1)), func(_ int, s *cmaf.Sample) { s.Offset = ticks }))
}

func stereoLateBy(ticks int64) []byte {
	init, _ := cmaf.Canonical(stereo, 48000, ticks)
	return init
}

func TestPartsOfSitesThatDifferInLatenessDoNotOverlap(t *testing.T) {
	t.Run("declared", func(t *testing.T) {
		r := newPartsRig(t)
		r.ch.Tracks[audio].Format = config.Format{HasDelay: true}
		r.expectRefusal(audio, join(stereo, r.lateSoundPart(32, 512)), "512 ticks late; expected a delay of 0 ticks, which the cluster file declares")
	})
	t.Run("published", func(t *testing.T) {
		r := newPartsRig(t)
		r.published = stereoLateBy(512)
		for n := timeline.Slot(32); n < 34; n++ {
			r.expectRefusal(audio, join(stereo, r.soundPart(n)), "0 ticks late; expected a delay of 512 ticks, as the track is published")
		}
		r.put(audio, r.lateSoundPart(34, 512))
		r.ch.FormatChanges = []config.FormatChange{{From: 36, Track: audio, Format: config.Format{HasDelay: true}}}
		r.put(audio, r.soundPart(36))
		r.expect("complete 34, complete 36")
	})
}
