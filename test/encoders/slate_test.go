//go:build system

package encoders

import (
	"bytes"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
	"lockstep/test/rig"
)

// TestASlateDecodesInEveryCodec decodes it under its own init segment, and under the one that it
// interrupts, as a player does that keeps the first.
func TestASlateDecodesInEveryCodec(t *testing.T) {
	t.Parallel()
	const pictures, sound = "-i color=black:size=640x360:rate=25 -video_track_timescale 25 ", "-i anullsrc=r=48000 "
	const x265 = "-c:v libx265 -x265-params log-level=none:pools=1 -tag:v hvc1"
	for options, rate := range map[string]string{
		pictures + "-c:v libx264 -bf 0": "25", pictures + x265: "25", pictures + x265 + " -s 1920x1080": "25",
		sound + "-c:a aac -ac 1": "375/8", sound + "-c:a aac -ac 2": "375/8", sound + "-c:a aac -ac 6": "375/8",
		sound + "-c:a aac -ac 8": "375/8", sound + "-c:a aac -channel_layout quad": "375/8",
		sound + "-c:a aac -channel_layout 6.0(front)": "375/8",
		sound + "-c:a ac3 -ac 1":                      "125/4", sound + "-c:a ac3 -ac 2": "125/4", sound + "-c:a ac3 -ac 6": "125/4", sound + "-c:a ac3 -ar 44100": "3675/128",
		sound + "-c:a eac3 -ac 1": "125/4", sound + "-c:a eac3 -ac 2": "125/4", sound + "-c:a eac3 -ac 6": "125/4",
	} {
		t.Run(options, func(t *testing.T) {
			made, err := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-v error -f lavfi "+options+
				" -t 0.2 -f mp4 -use_editlist 0 -movflags empty_moov+delay_moov+default_base_moof -")...).Output()
			rig.Must(t, err)
			theirs := made[:bytes.Index(made, []byte("moof"))-4]
			like, err := cmaf.ParseInit(theirs)
			rig.Must(t, err)
			frameRate, _ := timeline.ParseRatio(rate)
			grid, err := timeline.NewGrid(timeline.NewRatio(2, 1), frameRate, timeline.Ratio{}, like.Timescale)
			rig.Must(t, err)
			track := slate.Track{Grid: grid, Width: like.Width, Height: like.Height, Like: like}
			if own, err := cmaf.ParseInit(track.Init()); err != nil || own.Family() != like.Family() || own.Channels != like.Channels {
				t.Fatalf("the slate is %+v: %v", own, err)
			}
			named, ok := track.In(track.Format())
			if listsItself := strings.Contains(options, "-channel_layout"); !ok || !listsItself && !bytes.Equal(named.Segment(1), track.Segment(1)) {
				t.Fatalf("its format, %d, gives another slate", track.Format())
			}
			frames, output, want := int(grid.Frames(1)), []string{"-f", "u8"}, int(grid.FrameTicks)*like.Channels
			if like.Kind == cmaf.Video {
				output, want = []string{"-fps_mode", "passthrough", "-f", "rawvideo"}, like.Width*like.Height*3/2
			}
			for _, file := range [][][]byte{
				{track.Init(), track.Segment(1)}, {theirs, track.Segment(1)}, {named.Init(), named.Segment(1)}, {theirs, named.Segment(1)},
			} {
				got := decode(t, slices.Concat(file...), output...)
				if middle := bytes.Count(got, []byte{128}); len(got) != frames*want || middle != len(got) {
					t.Errorf("%d of %d bytes are grey or silent, want %d", middle, len(got), frames*want)
				}
			}
		})
	}
}

func TestTheSlateOfMain10IsMain10(t *testing.T) {
	t.Parallel()
	made, err := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(`-v error -f lavfi -i color=black:size=640x360:rate=25 -pix_fmt yuv420p10le
		-c:v libx265 -x265-params log-level=none:pools=1 -tag:v hvc1 -t 0.2 -f mp4 -movflags empty_moov+default_base_moof -`)...).Output()
	rig.Must(t, err)
	theirs, err := cmaf.Canonical(made[:bytes.Index(made, []byte("moof"))-4], 25, 0)
	rig.Must(t, err)
	like, err := cmaf.ParseInit(theirs)
	rig.Must(t, err)
	grid, err := timeline.NewGrid(timeline.NewRatio(2, 1), timeline.NewRatio(25, 1), timeline.Ratio{}, 25)
	rig.Must(t, err)
	track := slate.Track{Grid: grid, Width: like.Width, Height: like.Height}.Following(like)
	if own, err := cmaf.ParseInit(track.Init()); err != nil || !strings.HasPrefix(own.Codec, "hvc1.2.4.") {
		t.Fatalf("the slate is %s: %v", own.Codec, err)
	}
	grey := bytes.Repeat([]byte{0, 2}, 50*640*360*3/2)
	for _, init := range [][]byte{track.Init(), theirs} {
		if !bytes.Equal(decode(t, slices.Concat(init, track.Segment(1)), "-fps_mode", "passthrough", "-f", "rawvideo"), grey) {
			t.Error("it does not decode to grey pictures of 10 bits")
		}
	}
}
