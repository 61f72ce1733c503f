package mpegts

import (
	"bytes"
	"slices"
	"testing"
)

var hevcSlice = []byte{0, 0, 1, 0x26, 1, 0xaf, 7}

// pictureAfter returns a slice that follows an SEI.
func pictureAfter(payload ...byte) []byte {
	return slices.Concat([]byte{0, 0, 1, 0x4e, 1}, payload, hevcSlice)
}

func usableOf(data []byte, isCopied bool) []byte {
	return Unit{Stream: &Stream{Type: typeHEVC}, Data: data}.WithUsableSEI(isCopied).Data
}

func TestFFmpegGetsNoSEIThatItMightRefuse(t *testing.T) {
	timing, light, stop := []byte{1, 3, 0, 0, 3, 1}, []byte{144, 4, 3, 0xe8, 1, 0x90}, []byte{0x80}
	short, vendors := []byte{5, 4, 'l', 'e', 'n', 's'}, append([]byte{5, 17}, "a UUID, and more."...)
	recovery, activeSets := []byte{6, 1, 0xd0}, []byte{129, 1, 0x0f} // as x265 writes them
	with := func(messages ...[]byte) []byte { return pictureAfter(slices.Concat(append(messages, stop)...)...) }
	for name, c := range map[string]struct{ sent, decoded, copied []byte }{
		"user data too short for its UUID": {with(short), hevcSlice, hevcSlice},
		"that among others":                {with(timing, short, light), with(timing), with(timing, light)},
		"whole user data":                  {with(vendors), hevcSlice, with(vendors)},
		"a short light level":              {with([]byte{144, 1, 3}), hevcSlice, hevcSlice},
		"whole ones of a single byte":      {with(activeSets, recovery), with(activeSets, recovery), with(activeSets, recovery)},
		"timing alone":                     {with(timing), with(timing), with(timing)},
	} {
		if got := usableOf(c.sent, false); !bytes.Equal(got, c.decoded) {
			t.Errorf("%s is decoded as %x", name, got)
		}
		if got := usableOf(c.sent, true); !bytes.Equal(got, c.copied) {
			t.Errorf("%s is copied as %x", name, got)
		}
	}
}

func FuzzWithUsableSEI(f *testing.F) {
	for _, whole := range [][]byte{pictureAfter(144, 4, 3, 0xe8, 1, 0x90, 0x80), pictureAfter(99, 3, 0, 0, 3, 1, 1, 1, 9, 0x80, 0)} {
		if got := usableOf(whole, true); !bytes.Equal(got, whole) {
			f.Errorf("%x becomes %x", whole, got)
		}
	}
	for _, flawed := range [][]byte{pictureAfter(144, 4, 3, 0xe8, 1, 0x90), pictureAfter(144, 9, 1, 0x80), pictureAfter(255, 255), pictureAfter()} {
		if got := usableOf(flawed, true); !bytes.Equal(got, hevcSlice) {
			f.Errorf("%x becomes %x", flawed, got)
		}
		f.Add(flawed, true)
	}
	f.Fuzz(func(t *testing.T, data []byte, isCopied bool) {
		if got := usableOf(slices.Concat(data, hevcSlice), isCopied); !bytes.HasSuffix(got, hevcSlice) {
			t.Errorf("%x loses its slice", data)
		}
	})
}
