package slate

import (
	"bytes"
	"testing"

	"lockstep/internal/media/cmaf"
)

func aacIn(t testing.TB, configs ...string) (inits []cmaf.Init) {
	for _, config := range configs {
		in, err := cmaf.ParseInit(cmaf.AAC{Timescale: 48000, SampleRate: 48000, Channels: 2, Config: []byte(config)}.Init())
		if err != nil {
			t.Fatal(err)
		}
		inits = append(inits, in)
	}
	return inits
}

const monoAAC, stereoAAC, surroundAAC = "\x11\x88", "\x11\x90", "\x11\xb0"

func TestOnlyLayoutsThatFitInTheWidestHaveOneInCommon(t *testing.T) {
	const fourChannels, stereoAt44100, stereoWithSBR = "\x11\xa0", "\x12\x10", "\x2b\x11\x88\x00"
	for _, c := range []struct {
		configs []string
		widest  int // or -1
	}{
		{[]string{stereoAAC, surroundAAC, monoAAC}, 1},
		{[]string{fourChannels, stereoAAC}, 0},
		{[]string{surroundAAC, surroundAAC}, -1},
		{[]string{stereoAAC, monoAAC}, -1},
		{[]string{fourChannels, surroundAAC}, -1},
		{[]string{stereoAt44100, surroundAAC}, -1},
		{[]string{stereoWithSBR, surroundAAC}, -1},
	} {
		widest, each := CommonLayout(aacIn(t, c.configs...))
		if each == nil {
			widest = -1
		}
		if widest != c.widest {
			t.Errorf("%x have layout %d in common, want %d", c.configs, widest, c.widest)
		}
	}
}

// FuzzWidening checks that a frame's own bytes stay whole, up to those that have its end.
func FuzzWidening(f *testing.F) {
	f.Add([]byte(StereoSilence))
	f.Add([]byte{0x80, 0})
	_, each := CommonLayout(aacIn(f, stereoAAC, monoAAC, surroundAAC))
	f.Fuzz(func(t *testing.T, frame []byte) {
		was := bytes.Clone(frame)
		kept := was[:max(0, len(bytes.TrimRight(was, "\x00"))-2)]
		for _, w := range each {
			wide, err := w.Of(frame)
			if !bytes.Equal(frame, was) || err == nil && !bytes.Contains(wide, kept) {
				t.Errorf("%x became %x", was, wide)
			}
		}
	})
}
