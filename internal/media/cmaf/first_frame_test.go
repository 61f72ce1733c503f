package cmaf

import (
	"bytes"
	"reflect"
	"testing"
)

func TestTheFirstFrameIsAWholeSegmentOfOnePicture(t *testing.T) {
	for _, name := range []string{"ffmpeg-h264.mp4", "ffmpeg-hevc.mp4"} {
		for _, track := range []uint32{1, 7} { // the first release kept an encoder's own number
			header, media := recorded(t, name)
			init, _ := ParseInit(header)
			whole, err := Samples(media, init)
			if err != nil {
				t.Fatal(err)
			}
			init.TrackID = track
			frame, err := FirstFrame(patched(media, "tfhd", 4, track), 60060)
			if err != nil {
				t.Fatal(err)
			}
			want := whole[0]
			want.Duration = 60060
			if got, err := Samples(frame, init); err != nil || !reflect.DeepEqual(got, []Sample{want}) {
				t.Errorf("%s, track %d: got %d samples (%v), want just the first", name, track, len(got), err)
			}
		}
	}
}

func FuzzFirstFrame(f *testing.F) {
	_, media := recorded(f, "ffmpeg-h264.mp4")
	f.Add(media)
	f.Add(segmentOf(testChunk))
	f.Fuzz(func(t *testing.T, b []byte) {
		if once, err := FirstFrame(b, 1001); err == nil {
			if twice, err := FirstFrame(once, 1001); err != nil || !bytes.Equal(once, twice) {
				t.Errorf("a first frame is not its own first frame: %v", err)
			}
		}
	})
}
