package cmaf

import (
	"bytes"
	"strings"
	"testing"
)

func FuzzAsHVC1(f *testing.F) {
	config := append(make([]byte, hevcFields), 1, hevcSPSType, 0, 1, 0, 2, hevcSPSType<<1, 1)
	init := HEVC{Timescale: 90000, Width: 64, Height: 64, Config: config}.Init()
	f.Add(bytes.Replace(init, []byte("hvc1"), []byte("hev1"), 1))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, segment []byte) {
		renamed := AsHVC1(segment)
		was, err := ParseInit(segment)
		if err != nil {
			return
		}
		is, err := ParseInit(renamed)
		if err != nil || is.Codec != strings.Replace(was.Codec, "hev1", "hvc1", 1) {
			t.Errorf("%s becomes %s: %v", was.Codec, is.Codec, err)
		}
	})
}
