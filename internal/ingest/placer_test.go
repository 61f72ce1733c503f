package ingest

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
)

// reordered returns whole slots with two B-frames before each P-frame, and offsets that may be negative.
func reordered(from, to int64) []cmaf.Sample {
	samples := pictures(from, to)
	for i := 0; i+2 < len(samples); i++ {
		if group := samples[i : i+3]; !slices.ContainsFunc(group, func(s cmaf.Sample) bool { return s.Sync }) {
			group[0].Data, group[1].Data, group[2].Data = group[2].Data, group[0].Data, group[1].Data
			group[0].Offset, group[1].Offset, group[2].Offset = 2002, -1001, -1001
			i += 2
		}
	}
	return samples
}

func moved(samples []cmaf.Sample, decode, offset int64) []cmaf.Sample {
	return changed(samples, func(_ int, s *cmaf.Sample) { s.DecodeTime, s.Offset = s.DecodeTime+decode, s.Offset+offset })
}

// rescaled rounds every time down to another timescale.
func rescaled(samples []cmaf.Sample, from, to int64) []cmaf.Sample {
	return changed(samples, func(_ int, s *cmaf.Sample) {
		at := s.DecodeTime * to / from
		s.DecodeTime, s.Duration, s.Offset = at, (s.DecodeTime+s.Duration)*to/from-at, (s.DecodeTime+s.Offset)*to/from-at
	})
}

// Every frame must be presented when its encoder presents it. That is what keeps sound and pictures in step.
func TestEveryFormOfPicturesKeepsItsPresentationTimes(t *testing.T) {
	plain := reordered(960, 1139)
	var usual []saved
	for _, c := range []struct {
		name    string
		init    []byte
		samples []cmaf.Sample
		late    int64
	}{
		{"negative offsets", goodInit, plain, 0},
		{"an edit list", withEdit(goodInit, 2002), moved(plain, 0, 2002), 0},
		{"an early tfdt", goodInit, moved(plain, -2002, 2002), 0},
		{"90 kHz", videoInit(90000, 640), rescaled(plain, 30000, 90000), 0},
		{"10 MHz", videoInit(1e7, 640), rescaled(plain, 30000, 1e7), 0},
		{"milliseconds", videoInit(1000, 640), rescaled(moved(plain, -2002, 2002), 30000, 1000), 0},
		{"late by offsets", goodInit, moved(plain, 0, 2002), 2002},
		{"late by tfdt", goodInit, moved(plain, 3003, 0), 3003},
	} {
		for _, each := range []int{1, 7, 200} {
			r := newRig(t, true)
			r.put(video, c.init, fragments(c.samples, each))
			r.expect("complete 16, complete 17, complete 18")
			r.expectShown(video, 960, 1139, c.late)
			if each != 7 || c.late != 0 {
				continue
			}
			if usual == nil {
				usual = r.saved
			}
			if !slices.EqualFunc(usual, r.saved, func(a, b saved) bool { return bytes.Equal(a.segment, b.segment) && bytes.Equal(a.init, b.init) }) {
				t.Errorf("%s: the same frames in the same chunks are not the same bytes", c.name)
			}
		}
	}
}

func TestEveryFormOfSoundKeepsItsPresentationTimes(t *testing.T) {
	plain := sound(1497, 1785) // cut three frames before each boundary
	jitter := func(samples []cmaf.Sample) []cmaf.Sample {
		return changed(samples, func(i int, s *cmaf.Sample) {
			s.DecodeTime, s.Duration = s.DecodeTime-int64(i%2*3), 1021+int64(i%2*6)
		})
	}
	for name, c := range map[string]struct {
		init    []byte
		samples []cmaf.Sample
		late    int64
	}{
		"plain":                  {stereo, plain, 0},
		"ticks of jitter":        {stereo, jitter(plain), 0},
		"jitter, midway":         {stereo, jitter(moved(plain, -510, 0)), 0},
		"a frame of priming":     {withEdit(stereo, 1024), moved(plain, 1024, 0), 0},
		"Apple's priming":        {withEdit(stereo, 2112), moved(plain, 2048, 0), 0},
		"presented 40 ms late":   {stereo, moved(plain, 0, 1920), 1920},
		"times in milliseconds":  {cmaf.AAC{Timescale: 1000, Channels: 2, Config: []byte{0x11, 0x90}}.Init(), rescaled(plain, 48000, 1000), 0},
		"an offset and its edit": {withEdit(stereo, 1920), moved(plain, 0, 1920), 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, true)
			r.put(audio, c.init, fragment(c.samples[:94]), fragment(c.samples[94:188]), fragment(c.samples[188:282]), fragment(c.samples[282:]))
			r.expect("complete 16, complete 17, complete 18")
			r.expectShown(audio, 1500, 1782, c.late)
		})
	}
}

func TestTheChannelsOffsetIsAdded(t *testing.T) {
	r := newRig(t, true)
	r.ch.Offset = timeline.NewRatio(3, 2)
	r.put(video, fragment(moved(pictures(960, 1019), -45000, 0)))
	r.expectShown(video, 960, 1019, 0)
}

// Whichever frame is lost, in whichever form, its slot is not complete and the others are.
func TestAMissingFrameIsNeverHidden(t *testing.T) {
	for name, whole := range map[string][]cmaf.Sample{
		"plain": pictures(960, 1199), "reordered": reordered(960, 1199), "late": moved(reordered(960, 1199), 0, 2002),
	} {
		for lost := 59; lost < 119; lost++ {
			r := newRig(t, true)
			after := slices.Clone(whole[lost+1:])
			after[0].Sync = after[0].Sync || name == "plain" // some encoders start again with a keyframe
			r.put(video, join(goodInit, fragments(whole[:lost], 1), fragments(after, 1)))
			if r.shown(); len(r.saved) != 3 || slices.Contains(r.events, "complete 17") {
				t.Errorf("%s without frame %d: %v", name, lost, r.events)
			}
		}
	}
	r := newRig(t, true)
	r.put(audio, fragment(sound(1497, 1591)), fragment(sound(1592, 1700)))
	r.expect("complete 17")
}

// An encoder decodes each picture at the time of the one two before it, so a loss shows late in decode times.
func TestALossJustBeforeASlotDoesNotCostIt(t *testing.T) {
	samples := slices.Concat(pictures(960, 1010), pictures(1019, 1079))
	samples = changed(samples, func(i int, s *cmaf.Sample) {
		shown := s.DecodeTime
		if s.DecodeTime -= 2002; i >= 2 {
			s.DecodeTime = samples[i-2].DecodeTime
		}
		s.Offset = shown - s.DecodeTime
	})
	r := newRig(t, true)
	r.put(video, join(goodInit, fragments(samples, 1)))
	r.expect("short 16, complete 17")
	r.expectShown(video, 1019, 1079, 0)
}

func TestAKeyframeNearTheBoundaryMovesNothing(t *testing.T) {
	for late, at := range map[int64]int{0: 59 + 2, 2002: 59 + 58} {
		samples := moved(pictures(960, 1139), 0, late)
		samples[at].Sync = true // a cut in the scene
		r := newRig(t, true)
		r.put(video, fragments(samples, 1))
		r.expectShown(video, 960, 1139, late)
	}
}

func TestAnEncoderWhoseKeyframesSlipIsRefused(t *testing.T) {
	r := newRig(t, true)
	r.put(video, frames(960, 1019))
	slipped := moved(pictures(1019, 1139), 2002, 0)
	if _, err := r.upload(video, 100, fragment(slipped)); err == nil || !strings.Contains(err.Error(), "keyframe") || len(r.saved) != 1 {
		t.Errorf("got %v after %v", err, r.events)
	}
}

// A late encoder's cut in the scene may be presented just where another encoder's slot would start.
func TestACutAtTheBoundaryDoesNotUnseatALateKeyframe(t *testing.T) {
	for name, requests := range map[string][][2]int{
		"in the first slot": {{0, 59}, {59, 119}, {119, 179}},
		"in one fragment":   {{0, 179}},
		"out of order":      {{0, 59}, {117, 119}, {59, 117}, {119, 179}},
	} {
		t.Run(name, func(t *testing.T) {
			samples := moved(pictures(960, 1139), 0, 2002)
			samples[57].Sync, samples[117].Sync = name != "out of order", true
			r := newRig(t, true)
			for _, part := range requests {
				r.put(video, fragment(samples[part[0]:part[1]]))
			}
			r.expectShown(video, 960, 1139, 2002)
		})
	}
}

// This one looks late, since it starts two frames into a slot, and its fragments end as a late one's would.
func TestAnEncoderThatOnlyLookedLateIsFoundOut(t *testing.T) {
	samples := moved(pictures(962, 1259), -2002, 2002)
	samples[0].Sync = true
	r := newNamedRig(t)
	r.put(video, fragment(samples[:59]))
	if _, err := r.upload(video, 100, fragment(samples[59:119])); err == nil {
		t.Error("a slot that lacks its late keyframe is confirmed")
	}
	r.put(video, fragment(samples[117:179]), fragment(samples[179:239]), fragment(samples[239:]))
	if r.shown(); !slices.Contains(r.events, "complete 18") || !slices.Contains(r.events, "complete 20") {
		t.Errorf("the store heard %v", r.events)
	}
}
