//go:build system

package transcoder_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/encoder/transcoder"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

// toCopy returns a feed whose keyframes, by default, are its first two and then one at each slot's start, as play places it.
func toCopy(t *testing.T, options string) []byte {
	const source = "-f lavfi -i testsrc2=s=160x90:r=25:d=9 -f lavfi -i sine=r=48000:d=9 -threads 1 -c:a aac -pes_payload_size 0 -muxdelay 0.1"
	const pictures = "-c:v libx264 -preset veryfast -bf 2 -g 999 -sc_threshold 0 -forced-idr 1 -force_key_frames 0,0.4,1,3,5,7"
	return pipe(t, nil, "ffmpeg", "%s %s %s -f mpegts -", source, pictures, options)
}

func copying(ch *config.Channel) { ch.Tracks[0].Copy, ch.Tracks[1].Copy = true, true }

// file waits for the first three slots of a track, and joins them.
func (s *site) file(t *testing.T, track int) (file []byte) {
	for n := range timeline.Slot(3) {
		s.await(t, fmt.Sprint("slot ", n), func() bool { return s.copies[track][first+n] != nil })
		s.Lock()
		file = append(file, bytes.Join(s.copies[track][first+n][min(n, 1):], nil)...)
		s.Unlock()
	}
	return file
}

// hashes returns one for each frame, as it is decoded or, with a bitstream filter, as it is coded.
func hashes(t *testing.T, file []byte, options string) (all []string) {
	for line := range strings.Lines(string(pipe(t, file, "ffmpeg", "-xerror -i - %s -f framemd5 -", options))) {
		if fields := strings.Split(line, ","); line[0] != '#' {
			all = append(all, strings.TrimSpace(fields[5]))
		}
	}
	return all
}

func TestACopiedTrackHasTheFeedsOwnFrames(t *testing.T) {
	for name, options := range map[string]string{
		"H.264": "", "HEVC": "-c:v libx265 -preset ultrafast -x265-params open-gop=0:scenecut=0:log-level=none:pools=none",
		"more keyframes": "-force_key_frames 0,0.4,1,2,3,3.4,5,7",
	} {
		t.Run(name, func(t *testing.T) {
			stream := toCopy(t, options)
			const pictures, sound = "-an -fps_mode passthrough", "-vn -c:a copy -bsf:a aac_adtstoasc"
			withEachFFmpeg(t, func(t *testing.T) {
				s := play(t, stream, copying)
				if got := hashes(t, s.file(t, 0), pictures); !slices.Equal(got, hashes(t, stream, pictures)[25:175]) {
					t.Errorf("its %d pictures are not the feed's", len(got))
				}
				// The slots begin 1 s into the feed, whose sound has a frame of priming.
				got, sent := hashes(t, s.file(t, 1), sound), hashes(t, stream, sound)
				grid := s.cfg.Tracks[1].Grid
				from := 1 + int(math.Round((grid.FrameTime(grid.FirstFrame(first))-time.Duration(2*first-1)*time.Second).Seconds()*48000/1024))
				if !slices.Equal(got, sent[from:from+len(got)]) {
					t.Errorf("its sound starts with frame %d of the feed's, want %d", slices.Index(sent, got[0]), from)
				}
			})
		})
	}
}

func TestAFeedThatCannotBeCopiedIsRefusedWithAdvice(t *testing.T) {
	for _, c := range []struct {
		options, advice string
		track           int
	}{
		{"-force_key_frames 0,0.4,1,3.2,5.4,7.6", "a keyframe every 50 exactly", 0},
		{"-vf fps=50", "a steady 25 pictures a second", 0},
		{"-s 192x108", "are 192x108; send 160x90", 0},
		{"-ar 44100", "44100 samples a second; send 48000", 1},
	} {
		s := play(t, toCopy(t, c.options), copying, concealing)
		s.await(t, c.advice, func() bool {
			return s.Status().Condition == transcoder.Misfit && strings.Contains(s.Status().Detail, c.advice)
		})
		s.file(t, 1-c.track) // the other track is whole
		s.Lock()
		if got := s.complete(c.track, first); slices.Contains(got, 2) {
			t.Errorf("with %s, the complete slots are %v", c.options, got)
		}
		s.Unlock()
	}
}

func TestACopiedSlotThatLacksAPictureIsShortUnlessItsFeedConceals(t *testing.T) {
	s := play(t, toCopy(t, "-vf select=not(eq(n\\,90)) -fps_mode passthrough"), copying)
	s.await(t, "the slots around it", func() bool { return s.copies[0][first] != nil && s.copies[0][first+2] != nil })
	s.Lock()
	defer s.Unlock()
	if got := s.complete(0, first); slices.Contains(got, 1) {
		t.Errorf("the complete slots are %v", got)
	}
}

func TestAMissingPictureCostsACopiedTrackNoSlot(t *testing.T) {
	const hevc = "-c:v libx265 -preset ultrafast -x265-params open-gop=0:scenecut=0:log-level=none:pools=none"
	for name, c := range map[string]struct {
		missing int // slot 1 has the pictures from 75 to 124
		options string
	}{"within": {90, ""}, "its last": {124, ""}, "its keyframe": {75, ""}, "HEVC": {90, hevc}} {
		t.Run(name, func(t *testing.T) {
			stream := toCopy(t, fmt.Sprintf("%s -vf select=not(eq(n\\,%d)) -fps_mode passthrough", c.options, c.missing))
			withEachFFmpeg(t, func(t *testing.T) {
				s := play(t, stream, copying, concealing)
				// A player that keeps the first init segment must decode it all.
				const pictures = "-an -fps_mode passthrough"
				got, sent := hashes(t, s.file(t, 0), pictures), hashes(t, stream, pictures)
				if len(got) != 150 || !slices.Equal(got[:50], sent[25:75]) || !slices.Equal(got[100:], sent[124:174]) {
					t.Errorf("it has %d pictures, or those of the slots around are not the feed's", len(got))
				} else if moving := len(slices.Compact(got[50:100])); moving < 49 {
					t.Errorf("the slot that was encoded has only %d different pictures", moving)
				}
				s.Lock()
				defer s.Unlock()
				if said := s.Status().Detail; !strings.Contains(said, "encoded 1 segments") {
					t.Errorf("status says %q", said)
				}
			})
		})
	}
}

func TestAPresetBringsBFrames(t *testing.T) {
	stream := toCopy(t, "")
	withEachFFmpeg(t, func(t *testing.T) {
		s := play(t, stream, func(ch *config.Channel) { ch.Tracks[0].Preset = "medium" })
		s.file(t, 0)
		s.Lock()
		defer s.Unlock()
		chunks, grid := s.copies[0][first+1], s.cfg.Tracks[0].Grid
		init, err := cmaf.ParseInit(chunks[0])
		rig.Must(t, err)
		samples, err := cmaf.Samples(bytes.Join(chunks[1:], nil), init)
		rig.Must(t, err)
		var shown []int64
		for _, sample := range samples {
			shown = append(shown, (sample.DecodeTime+sample.Offset-grid.Name(first+1))/grid.FrameTicks)
		}
		if sorted := slices.Compact(slices.Sorted(slices.Values(shown))); slices.IsSorted(shown) || len(sorted) != 50 || shown[0] != 0 || sorted[49] != 49 {
			t.Errorf("its frames are shown in the order %v", shown)
		}
	})
}
