//go:build system

package transcoder_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

// Each picture of a feed of 50 a second carries its own number, and is sent out of order.
func TestEveryCaptionReachesATrackOfEitherRateOnceAndInOrder(t *testing.T) {
	construct := func(n int) []byte { return []byte{0xfc | byte(n&1), 0x80 | byte(n>>6), 0x80 | byte(n&63)} }
	for _, form := range []struct{ options, firstSlice, opening, closing string }{
		{"libx264 -preset veryfast -bf 2 -g 20", `\x00\x00\x01[\x01\x21\x41\x65]`, "\x06\x04\x0e\xb5\x00\x31", "\x80"},
		{"libx265 -preset ultrafast -x265-params keyint=20:log-level=error:pools=none", `\x00\x00\x01[\x00-\x2b]\x01`, "\x4e\x01\x04\x0e\xb5\x00\x31", "\x80"},
		{"mpeg2video -bf 2 -g 12", `\x00\x00\x01\x01`, "\xb2", ""},
	} {
		stream := makeFeed(t, "50", "-an -c:v "+form.options)
		withEachFFmpeg(t, func(t *testing.T) {
			for _, rate := range []int64{50, 25} {
				slot := time.Now().Unix() / 2
				s := transcodeAt(t, stream, timeline.NewRatio(rate, 1), slot, func(u *mpegts.Unit, key timeline.PTS) bool {
					at := regexp.MustCompile(form.firstSlice).FindIndex(u.Data)[0]
					data := "\x00\x00\x01" + form.opening + "GA94\x03\x41\xff" + string(construct(int(u.PTS-key)/1800)) + "\xff" + form.closing
					u.Data = slices.Insert(u.Data, at, []byte(data)...)
					return true
				})
				s.await(t, "a slot", func() bool { return s.copies[0][slot] != nil })
				var want []byte
				for n := range 100 {
					want = append(want, construct(30+n)...) // the slot starts 0.6 s after the keyframe
				}
				if got := captionsIn(t, s.copies[0][slot]); !bytes.Equal(got, want) {
					t.Errorf("%s at %d a second gives the captions\n%x, want\n%x", form.options, rate, got, want)
				}
			}
		})
	}
}

func TestCaptionsInTheFormOfSCTE20AreKept(t *testing.T) {
	const pair = "\x00\x00\x01\xb2\x03\x81\x08\xae\x0d\x0e\x0f" // one construct, for line 21 of the first field
	stream := makeFeed(t, "25", "-an -c:v mpeg2video -g 12")
	withEachFFmpeg(t, func(t *testing.T) {
		slot := time.Now().Unix() / 2
		s := transcodeAt(t, stream, timeline.NewRatio(25, 1), slot, func(u *mpegts.Unit, _ timeline.PTS) bool {
			u.Data = slices.Insert(u.Data, bytes.Index(u.Data, []byte{0, 0, 1, 1}), []byte(pair)...)
			return true
		})
		s.await(t, "a slot", func() bool { return s.copies[0][slot] != nil })
		if got := bytes.Count(captionsIn(t, s.copies[0][slot]), []byte{0xc1, 0xc2}); got != perSlot {
			t.Errorf("the slot has %d pairs, want %d", got, perSlot)
		}
	})
}

func TestCaptionsReachATrackInHEVC(t *testing.T) {
	const caption = "\x00\x00\x01\xb2GA94\x03\x41\xff\xfc\xc1\xc2\xff"
	stream := makeFeed(t, "25", "-an -c:v mpeg2video -g 15")
	var captioned []byte
	var muxer mpegts.Muxer
	demuxer := mpegts.Demuxer{OnProgramme: func(all []*mpegts.Stream) { captioned = muxer.AppendTables(nil, all) }, OnUnit: func(u mpegts.Unit) {
		u.Data = slices.Insert(u.Data, bytes.Index(u.Data, []byte{0, 0, 1, 1}), []byte(caption)...)
		captioned = muxer.AppendUnit(captioned, u, 0)
	}}
	_, _ = demuxer.Write(stream)
	withEachFFmpeg(t, func(t *testing.T) {
		s := play(t, captioned, declare(config.Format{Codec: config.HEVC}))
		s.await(t, "a slot", func() bool { return s.copies[0][first] != nil })
		if got := bytes.Count(captionsIn(t, s.copies[0][first]), []byte{0xc1, 0xc2}); got != perSlot {
			t.Errorf("the slot has %d pairs, want %d", got, perSlot)
		}
	})
}

// captionsIn returns the constructs that ffmpeg's decoder finds in a segment.
func captionsIn(t *testing.T, chunks [][]byte) []byte {
	cmd := exec.Command("ffmpeg", strings.Fields("-v error -xerror -f lavfi -i movie=slot.mp4[out0+subcc] -map 0:s -c copy -f data -")...)
	cmd.Dir = t.TempDir()
	rig.Must(t, os.WriteFile(filepath.Join(cmd.Dir, "slot.mp4"), bytes.Join(chunks, nil), 0o600))
	constructs, err := cmd.Output()
	rig.Must(t, err)
	return constructs
}
