package still

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"image"
	"image/jpeg"
	"image/png"
	"slices"
	"testing"
)

// greys returns a PNG with one pixel for each byte.
func greys(t testing.TB, width int, pixels string) []byte {
	var file bytes.Buffer
	if err := png.Encode(&file, &image.Gray{Pix: []byte(pixels), Stride: width, Rect: image.Rect(0, 0, width, len(pixels)/width)}); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func exifWith(orientation byte) []byte {
	return append([]byte("MM\x00*\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00"), orientation, 0, 0, 0, 0, 0, 0)
}

func turnedPNG(file []byte, orientation byte) []byte {
	const afterHeader = 33
	body := append([]byte("eXIf"), exifWith(orientation)...)
	be := binary.BigEndian
	return slices.Concat(file[:afterHeader], be.AppendUint32(nil, uint32(len(body)-4)), body, be.AppendUint32(nil, crc32.ChecksumIEEE(body)), file[afterHeader:])
}

func TestAPictureIsTurnedAsItSaysWhateverFollowsIt(t *testing.T) {
	const want = "P6\n3 2\n255\naaabbbcccdddeeefff"
	for i, stored := range []string{"abcdef", "cbafed", "fedcba", "defabc", "adbecf", "cfbead", "fcebda", "daebfc"} {
		file := append(turnedPNG(greys(t, 3-i/4, stored), byte(i+1)), "a phone's trailer"...)
		if got, err := decode(t.Context(), file); err != nil || string(got) != want {
			t.Errorf("orientation %d gives %q: %v", i+1, got, err)
		}
	}
}

func turnedJPEG(t testing.TB) []byte {
	var file bytes.Buffer
	if err := jpeg.Encode(&file, image.NewGray(image.Rect(0, 0, 16, 8)), nil); err != nil {
		t.Fatal(err)
	}
	exif := append([]byte(exifPrefix), exifWith(6)...)
	return slices.Concat([]byte{0xff, 0xd8, 0xff, 0xe1, 0, byte(len(exif) + 2)}, exif, file.Bytes()[2:])
}

func TestAJPEGWithASecondPictureGivesItsFirstUpright(t *testing.T) {
	if got, err := decode(t.Context(), slices.Repeat(turnedJPEG(t), 2)); err != nil || !bytes.HasPrefix(got, []byte("P6\n8 16\n")) {
		t.Errorf("it gives %.20q: %v", got, err)
	}
}

func FuzzFile(f *testing.F) {
	f.Add(turnedPNG(greys(f, 2, "abcd"), 6))
	f.Add(turnedJPEG(f))
	f.Add(chunk("RIFF", slices.Concat([]byte("WEBP"), chunk("VP8X", make([]byte, 10)), chunk("ANMF", make([]byte, 24)), chunk("EXIF", exifWith(3)))))
	f.Add(exifWith(8))
	f.Fuzz(func(t *testing.T, file []byte) {
		picture, canvas, format, err := read(file)
		if orientationOf(file, format); err == nil && (picture == nil || canvas.Dx()*canvas.Dy() > MaxPixels) {
			t.Errorf("it gives %v on %v", picture, canvas)
		}
	})
}
