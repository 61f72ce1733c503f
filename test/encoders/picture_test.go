//go:build system

package encoders

import (
	"bytes"
	"fmt"
	"os/exec"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/slate"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
)

// decode returns what ffmpeg makes of a track, which it must decode without complaint.
func decode(t *testing.T, track []byte, output ...string) []byte {
	t.Helper()
	args := append([]string{"-v", "warning", "-xerror", "-err_detect", "+crccheck+bitstream+buffer+explode", "-threads", "1", "-f", "mp4", "-i", "-"}, output...)
	var complaints bytes.Buffer
	cmd := exec.CommandContext(t.Context(), "ffmpeg", append(args, "-")...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(track), &complaints
	out, err := cmd.Output()
	if err != nil || complaints.Len() > 0 {
		t.Fatalf("ffmpeg: %v\n%s", err, &complaints)
	}
	return out
}

func TestTheStandInsPicturesShowTheirFrameNumbers(t *testing.T) {
	t.Parallel()
	for i, scale := range []float64{1, 0.05, 0.001, 0.2} { // one of each frame rate
		ch := local.ReferenceChannel(i, scale, time.Now())
		for index, track := range ch.Tracks {
			t.Run(fmt.Sprint(ch.Name, "-", track.Name), func(t *testing.T) {
				// Two sites' pictures with a slate between them, as a viewer may get. The second has splices.
				spliced := picture.NewCoder(ch, index, 2).WithKeyframes([]int{1, 17})
				media := bytes.Join([][]byte{
					picture.Init(ch, index), picture.Segment(ch, index, ch.First, 1, 0),
					slate.Track{Grid: track.Grid, Width: track.Width, Height: track.Height}.Segment(ch.First + 1), spliced.AppendFrames(nil, ch.First+2, 0, feed.SlotTokens(1, ch, index, ch.First+2)),
				}, nil)
				first, end := track.Grid.FirstFrame(ch.First), track.Grid.FirstFrame(ch.First+3)
				if track.Kind == config.Audio {
					const frameBytes = 1024 * 2 * 2
					if sound := decode(t, media, "-f", "s16le"); !bytes.Equal(sound, make([]byte, (end-first)*frameBytes)) {
						t.Errorf("%d bytes of sound, want %d frames of silence", len(sound), end-first)
					}
					return
				}
				blocks := min(track.Width/16, picture.BarCodeBlocks)
				strip := 16 * blocks * 16
				luma := decode(t, media, "-fps_mode", "passthrough", "-vf", fmt.Sprintf("crop=%d:16:0:0,extractplanes=y", 16*blocks), "-f", "rawvideo")
				if got := int64(len(luma) / strip); got != end-first {
					t.Fatalf("%d frames, want %d", got, end-first)
				}
				for k := first; k < end; k, luma = k+1, luma[strip:] {
					for block := 1; block < blocks-1; block++ {
						want := []byte{72, 184}[k>>(blocks-2-block)&1]
						if track.Grid.SlotOf(k) == ch.First+1 {
							want = 128
						}
						if got := luma[strip/2+16*block+8]; got != want {
							t.Fatalf("frame %d, block %d has luma %d, want %d", k, block, got, want)
						}
					}
				}
			})
		}
	}
}
