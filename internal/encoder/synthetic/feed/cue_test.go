package feed

import (
	"bytes"
	"testing"
)

func FuzzParseCue(f *testing.F) {
	codec := NewCodec(func() []byte { return []byte("key") })
	f.Add(codec.AppendCue(nil, Cue{Channel: 7, Section: []byte{0xfc}}))
	f.Add([]byte(cueHeader + "unsigned, and long enough for a tag"))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if c, err := codec.ParseCue(datagram); err == nil && !bytes.Equal(codec.AppendCue(nil, c), datagram) {
			t.Errorf("%x is taken for %+v", datagram, c)
		}
	})
}
