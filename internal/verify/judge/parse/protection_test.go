package parse

import (
	"bytes"
	"testing"
)

func TestEncryptedMediaIsComparedWithItsClearCopy(t *testing.T) {
	secret := [16]byte([]byte("a sixteen secret"))
	outlines := map[uint64]bool{}
	for _, codec := range []string{"h264", "hevc", "aac"} {
		clear, encrypted := read(t, "../../../media/cenc/testdata/clear-"+codec+".mp4"), read(t, "../../../media/cenc/testdata/"+codec+".mp4")
		init := ParseInit(encrypted)
		otherKey := ParseInit(bytes.ReplaceAll(encrypted, []byte("id of sixteen"), []byte("ID OF SIXTEEN")))
		if !Segment(encrypted, init).Encrypted || Segment(clear, init).Encrypted || Segment(clear, ParseInit(clear)).Encrypted || Segment(encrypted, otherKey).Encrypted {
			t.Errorf("%s: only media that names its init segment's key counts as encrypted", codec)
		}
		if Essence(Decrypted(encrypted, init, secret)) != Essence(clear) {
			t.Errorf("%s decrypts to other samples", codec)
		}
		if Essence(Decrypted(encrypted, init, [16]byte{})) == Essence(clear) {
			t.Errorf("%s decrypts with a wrong key", codec)
		}
		if Outline(encrypted) != Outline(clear) || outlines[Outline(clear)] {
			t.Errorf("%s: an outline must be shared with the clear copy, and with nothing else", codec)
		}
		outlines[Outline(clear)] = true
	}
}
