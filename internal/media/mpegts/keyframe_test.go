package mpegts

import "testing"

func TestALeadingPictureDecodesOnlyIfItsStreamSaysSo(t *testing.T) {
	const code = "\x00\x00\x01"
	for _, c := range []struct {
		stream       byte
		key, picture string
		want         bool
	}{
		{typeHEVC, "", code + "\x46\x01" + code + "\x0e\x01", true},
		{typeHEVC, "", code + "\x46\x01" + code + "\x10\x01", false},
		{typeH264, code + "\x67" + code + "\x65", "", true},
		{typeH264, code + "\x67" + code + "\x61", "", false},
		{typeMPEG2, code + "\xb8\x00\x08\x00\x40", "", true},
		{typeMPEG2, code + "\xb8\x00\x08\x00\x80", "", false},
	} {
		u := Unit{Stream: &Stream{Type: c.stream}, Data: []byte(c.picture)}
		if u.DecodesAfter(Unit{Data: []byte(c.key)}) != c.want {
			t.Errorf("it is wrong about %q after %q", c.picture, c.key)
		}
	}
}

func FuzzDecodesAfter(f *testing.F) {
	f.Add(byte(typeMPEG2), []byte("\x00\x00\x01\xb8\x00\x08\x00\x40"))
	f.Fuzz(func(t *testing.T, stream byte, data []byte) {
		if u := (Unit{Stream: &Stream{Type: stream}, Data: data}); u.DecodesAfter(u) && len(data) <= len(startCode) {
			t.Errorf("%x has no header, and decodes", data)
		}
	})
}
