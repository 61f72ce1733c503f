package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
)

func frames(from, to int64) []byte { return fragment(pictures(from, to)) }

func lasting(ticks int64, samples []cmaf.Sample) []byte {
	return fragment(changed(samples, func(_ int, s *cmaf.Sample) { s.Duration = ticks }))
}

func TestVerdicts(t *testing.T) {
	for name, c := range map[string]struct {
		body         []byte
		events, note string
	}{
		"whole":            {join(styp, frames(960, 1019)), "complete 16", ""},
		"chunks":           {join(styp, frames(960, 990), frames(990, 1019)), "complete 16", ""},
		"as ffmpeg's dash": {join(styp, box("sidx", make([]byte, 44)), fragments(pictures(960, 1019), 1), box("free")), "complete 16", ""},
		"two slots":        {frames(960, 1079), "complete 16, complete 17", ""},
		"59 of 60":         {frames(1019, 1078), "short 17", "slot 17: short, 59 of 60 frames"},
		"late start":       {frames(970, 1019), "short 16", "slot 16: short, 49 of 59 frames"},
		"hole":             {join(frames(960, 970), frames(979, 1019)), "short 16", "slot 16: short, 50 of 59 frames"},
		"early hole":       {join(frames(960, 962), frames(963, 1019)), "short 16", "slot 16: short, 58 of 59 frames"},
		"stretched frame":  {join(frames(960, 970), lasting(9009, pictures(970, 971)), frames(979, 1019)), "short 16", "slot 16: short, 51 of 59 frames"},
		"loss after it":    {join(frames(960, 1018), lasting(2002, pictures(1018, 1019))), "complete 16", ""},
		"filler":           {join(slat, frames(960, 1019)), "short 16", "slot 16: filler, 59 of 59 frames"},
		"filler later":     {join(styp, frames(960, 990), slat, frames(990, 1019)), "short 16", "slot 16: filler, 59 of 59 frames"},
		"init":             {goodInit, "", ""},
		"empty":            {nil, "", ""},
	} {
		for _, piece := range []int{1, 7, 1 << 20} {
			r := newRig(t, false)
			if note, err := r.upload(video, piece, c.body); err != nil || note != c.note || strings.Join(r.events, ", ") != c.events || r.unclosed != 0 {
				t.Errorf("%s in pieces of %d: %v, %q, %v, %d drafts open", name, piece, r.events, note, err, r.unclosed)
			}
			r.shown()
		}
	}
}

func TestRefusalsSayWhatWasExpectedAndCloseNothing(t *testing.T) {
	all, whole := pictures(960, 1019), frames(960, 1019)
	moof := whole[:bytes.Index(whole, []byte("mdat"))-4]
	moved := func(ticks int64) []byte {
		return fragment(changed(all, func(_ int, s *cmaf.Sample) { s.DecodeTime += ticks }))
	}
	for name, c := range map[string]struct {
		body []byte
		kind error
		says string
	}{
		"off the grid":    {moved(400), ErrMisaligned, "from the nearest frame"},
		"rate 30":         {lasting(1000, all), ErrMisaligned, "the rate 30; expected 30000/1001"},
		"half rate":       {lasting(2002, all[:30]), ErrMisaligned, "frames last 2002 ticks"},
		"no keyframe":     {fragment(changed(all, func(_ int, s *cmaf.Sample) { s.Sync = false })), ErrMisaligned, "expected one presented at 960960"},
		"open group":      {fragment(changed(all, func(i int, s *cmaf.Sample) { s.Offset = map[int]int64{1: -2002}[i] })), ErrMisaligned, "closed groups"},
		"repeated frames": {join(frames(960, 990), frames(989, 1019)), ErrMisaligned, "goes back by 1 frames"},
		"wild tfdt":       {moved(1 << 62), ErrBroken, "too large"},
		"far tfdt":        {moved(1 << 60), ErrMisaligned, "centuries"},
		"cut in the data": {whole[:len(whole)-1], ErrBroken, "1 bytes before the end"},
		"cut in a header": {join(frames(960, 990), styp[:5]), ErrBroken, "header"},
		"no mdat":         {moof, ErrBroken, "expected an mdat"},
		"small mdat":      {join(moof, box("mdat", make([]byte, 10))), ErrBroken, "mdat"},
		"huge mdat":       {join(moof, []byte("\x7f\x00\x00\x00mdat")), ErrTooLarge, "limit"},
		"no moof":         {box("mdat", make([]byte, 10)), ErrBroken, "expected fragmented MP4"},
		"no frames":       {styp, ErrBroken, "no frames"},
		"text":            {[]byte("<?xml version=\"1.0\"?>"), ErrBroken, "expected CMAF"},
		"endless boxes":   {bytes.Repeat(box("free", make([]byte, 1000)), 300), ErrBroken, "at most"},
		"init in a chunk": {join(moof, goodInit), ErrBroken, "within a fragment"},
		"picture size":    {videoInit(30000, 320), ErrInit, "320x360; expected 640x360"},
		"kind":            {stereo, ErrInit, "audio; expected video"},
	} {
		for _, external := range []bool{false, true} {
			r := newRig(t, external)
			if _, err := r.upload(video, 100, c.body); !errors.Is(err, c.kind) || !strings.Contains(err.Error(), c.says) || len(r.events) > 0 {
				t.Errorf("%s: %v, %v", name, r.events, err)
			}
			if r.pass(10 * time.Second); r.unclosed != 0 {
				t.Errorf("%s: a draft stays open", name)
			}
		}
	}
}

func TestMediaIsNeverReadWithAnInitThatItsEncoderHasReplaced(t *testing.T) {
	r := newRig(t, true)
	for _, c := range []struct {
		init []byte
		says string // of the media after it
	}{{stereo, ""}, {videoInit(30000, 320), "320x360"}, {goodInit, ""}} {
		_, _ = r.upload(video, 100, c.init)
		if _, err := r.upload(video, 100, frames(960, 1019)); (err == nil) != (c.says == "") || !strings.Contains(fmt.Sprint(err), c.says) {
			t.Errorf("got %v; want %q", err, c.says)
		}
	}
	r.own[video] = nil
	if _, err := r.upload(video, 100, frames(960, 1019)); !errors.Is(err, ErrInit) {
		t.Errorf("with no init segment: %v", err)
	}
	if _, err := r.upload(audio, 100, audioInit(0x12, 0x10)); !errors.Is(err, ErrInit) || !strings.Contains(err.Error(), "should be 44100/1024") {
		t.Errorf("sound at another rate: %v", err)
	}
}

func TestOnlyAChangeThatPlayersCannotCrossIsRefused(t *testing.T) {
	mono, surround := audioInit(0x11, 0x88), audioInit(0x11, 0xb0)
	for name, c := range map[string]struct {
		rivals store.RivalInits
		says   string
	}{
		"the first":                       {},
		"unlike one site":                 {rivals: store.RivalInits{Sites: [][]byte{mono}}},
		"unlike two that differ":          {rivals: store.RivalInits{Sites: [][]byte{mono, surround}}},
		"unlike what is on air":           {store.RivalInits{OnAir: mono, Sites: [][]byte{mono}}, "channel count is 2; expected 1, which is on air"},
		"two sites outrank one on air":    {rivals: store.RivalInits{OnAir: mono, Sites: [][]byte{mono, stereo}}},
		"on air, but unlike both of them": {store.RivalInits{OnAir: stereo, Sites: [][]byte{mono, mono}}, "as both other sites send"},
	} {
		r := newRig(t, true)
		r.rivals = c.rivals
		for _, body := range [][]byte{stereo, fragment(sound(1500, 1594))} {
			if _, err := r.upload(audio, 100, body); (err == nil) != (c.says == "") || !strings.Contains(fmt.Sprint(err), c.says) {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
	r := newRig(t, true)
	r.rivals.OnAir = bytes.ReplaceAll(goodInit, []byte{0x42, 0xc0, 0x1e}, []byte{0x4d, 0x40, 0x1f})
	r.put(video, goodInit, frames(960, 1019))
	r.expect("complete 16")
}

func TestAStreamIsSplitBySlotAndOutlivesItsFaults(t *testing.T) {
	r := newRig(t, true)
	u := r.begin(video)
	if err := u.Write(join(goodInit, frames(950, 960), fragments(pictures(960, 1019), 1))); err != nil || len(r.saved) != 1 {
		t.Fatalf("a slot's last frame did not end its copy: %v, %v", r.events, err)
	}
	keyless := changed(pictures(1139, 1199), func(_ int, s *cmaf.Sample) { s.Sync = false })
	for _, part := range [][]byte{frames(1019, 1039), frames(1079, 1139), fragments(keyless, 1), frames(1199, 1259), box("mfra", make([]byte, 2*MaxHeld))} {
		if err := u.Write(part); err != nil {
			t.Fatal(err)
		}
	}
	r.expect("dropped 15: broken, complete 16, short 17, complete 18, dropped 19: misaligned, short 19, complete 20")
}

func TestEventsAreKept(t *testing.T) {
	r := newRig(t, true)
	event := box("emsg", words(1<<24, 1000, 0, 33000, 0, 7), []byte("urn:x\x00\x00cue"))
	r.put(video, join(frames(960, 990), event, frames(990, 1019)))
	if r.expectShown(video, 960, 1019, 0); bytes.Count(r.saved[0].segment, event) != 1 {
		t.Error("the event is not in the copy once")
	}
}

func TestACopyAheadOfTheSitesTimeIsHeld(t *testing.T) {
	r := newRig(t, true)
	r.horizon = 16
	if _, err := r.upload(video, 100, frames(960, 1019)); !errors.Is(err, ErrEarly) {
		t.Fatal(err)
	}
	r.pass(3 * time.Second)
	r.horizon = 17
	r.pass(time.Second)
	if r.expect("complete 16"); r.unclosed != 0 {
		t.Error("its draft stays open")
	}
}

func TestSlotsThatHaveMovedArePassedOnUnchanged(t *testing.T) {
	r := newRig(t, true)
	r.ch.Offset.Num, r.ch.Offset.Den, r.movesAt = 1, 1, 17
	early := changed(reordered(960, 1079), func(_ int, s *cmaf.Sample) { s.DecodeTime, s.Offset = s.DecodeTime-30000, s.Offset+2002 })
	r.put(video, join(goodInit, fragments(early, 7)))
	r.expect("complete 16")
	r.expectShown(video, 960, 1079, 2002)

	passed, owner := r.saved[1], newRig(t, true)
	owner.ch.Offset = r.ch.Offset
	u := new(Upload)
	u.Reset(Request{Host: owner, Channel: owner.ch, Track: &owner.tracks[video], ProgressSource: &owner.progressSource, Passed: true})
	if err := u.Write(join(passed.init, passed.segment)); err != nil || !passed.passed {
		t.Fatal(err)
	}
	if owner.expect("complete 17"); !bytes.Equal(join(owner.saved[0].init, owner.saved[0].segment), join(passed.init, passed.segment)) {
		t.Error("the channel's own form was changed again")
	}
	if !slices.Equal(r.kept, []timeline.Slot{16}) || len(owner.kept) > 0 {
		t.Errorf("the hosts may pass on %v and %v as well; want only what the first kept from the encoder", r.kept, owner.kept)
	}
}

// The result may not depend on how the bytes were cut, and a complete copy must be exactly a slot.
func FuzzUpload(f *testing.F) {
	f.Add(join(styp, frames(960, 990)), frames(980, 1019), uint8(9))
	f.Add(join(goodInit, fragment(reordered(960, 1019)), slat, frames(1019, 1022)), box("mfra", words(0)), uint8(0))
	f.Add(fragment(sound(1590, 1700)), join(stereo, fragment(sound(1490, 1590))), uint8(1))
	f.Fuzz(func(t *testing.T, first, second []byte, piece uint8) {
		var results [2]string
		for i, size := range []int{1 << 30, int(piece) + 1} {
			r := newRig(t, true)
			_, firstErr := r.upload(int(piece%2), size, first)
			_, secondErr := r.upload(int(piece%2), size, second)
			r.pass(12 * time.Second)
			if results[i] = fmt.Sprint(slices.Sorted(slices.Values(r.events)), firstErr, secondErr, r.shown()); r.unclosed != 0 {
				t.Fatal("a draft stays open")
			}
		}
		if results[0] != results[1] {
			t.Fatalf("whole: %s; cut: %s", results[0], results[1])
		}
	})
}
