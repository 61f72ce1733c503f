//go:build system

package transcoder_test

import (
	"bytes"
	"slices"
	"testing"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

const resizedFrames = 250

// resized returns a feed that changes its size at its fifth keyframe, in slot 1. groups says what leads each keyframe.
func resized(t *testing.T, groups string) []byte {
	var muxer mpegts.Muxer
	video := &mpegts.Stream{PID: 256, Type: 0x24}
	stream := muxer.AppendTables(nil, []*mpegts.Stream{video})
	for part, size := range []string{"192x128", "96x64"} {
		keys := 0
		demuxer := mpegts.Demuxer{OnProgramme: func([]*mpegts.Stream) {}, OnUnit: func(u mpegts.Unit) {
			if u.Key {
				keys++
			}
			if u.Stream = video; keys >= 5 == (part == 1) {
				stream = muxer.AppendUnit(stream, u, 0)
			}
		}}
		_, _ = demuxer.Write(pipe(t, nil, "ffmpeg", "-f lavfi -i testsrc=s=%s:r=25 -frames %d -pix_fmt yuv420p -c:v libx265 -preset ultrafast "+
			"-x265-params keyint=25:min-keyint=25:scenecut=0:%s:log-level=error:pools=none -f mpegts -", size, resizedFrames+1, groups))
	}
	return stream
}

func TestANewSizeWhoseLeadingPicturesDecodeCostsNoSlot(t *testing.T) {
	stream := resized(t, "open-gop=0:bframes=3:radl=2")
	if decoded := bytes.Count(pipe(t, stream, "ffmpeg", "-i - -fps_mode passthrough -f framecrc -"), []byte("\n0,")); decoded < resizedFrames {
		t.Fatalf("only %d of the feed's pictures decode", decoded)
	}
	s, slot := transcode(t, stream, timeline.NewRatio(25, 1))
	has := func(n int64) bool { return slices.Contains(s.complete(0, slot), n) }
	s.await(t, "the slots around the change", func() bool { return has(0) && has(2) })
	s.await(t, "the slot of the change", func() bool { return has(1) })
}

// The leading pictures are predicted from some of the new size that were never sent, so no site can make that slot.
func TestANewSizeInAnOpenGroupCostsThatSlotAlone(t *testing.T) {
	s, slot := transcode(t, resized(t, "open-gop=1:bframes=4:b-adapt=0"), timeline.NewRatio(25, 1))
	has := func(n int64) bool { return slices.Contains(s.complete(0, slot), n) }
	s.await(t, "the slots around the change", func() bool { return has(0) && has(2) && has(3) })
	s.Lock()
	defer s.Unlock()
	if has(1) {
		t.Error("the slot of the change is complete, though some of its pictures do not decode")
	}
}
