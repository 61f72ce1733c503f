//go:build system

package transcoder_test

import (
	"bytes"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/test/rig"
)

// The feed is black above and white below, and in the second slot changes its size.
func TestAChangeOfSizeIsNeverShownWrongly(t *testing.T) {
	ffmpeg := func(input []byte, format string, args ...any) []byte {
		cmd := exec.Command("ffmpeg", strings.Fields("-v error "+fmt.Sprintf(format, args...))...)
		cmd.Stdin = bytes.NewReader(input)
		out, err := cmd.Output()
		rig.Must(t, err)
		return out
	}
	for name, scan := range map[string]string{"progressive": "", "interlaced": "-flags +ildct+ilme"} {
		for _, sizes := range [][2]string{{"192x128", "192x64"}, {"192x64", "192x128"}, {"192x128", "96x64"}} {
			part := func(size string, seconds, from float64) []byte {
				return ffmpeg(nil, "-f lavfi -i color=s=%s:r=25,geq=16+219*gte(Y\\,H/2):128:128,setsar=0 -t %v %s -c:v libx264 -preset veryfast -g 15 -bf 0 -output_ts_offset %v -f mpegts -", size, seconds, scan, from)
			}
			stream := ffmpeg(slices.Concat(part(sizes[0], 4.2, 10), part(sizes[1], 4, 14.2)), "-i - -c copy -f mpegts -")
			t.Run(name+" "+sizes[0]+" to "+sizes[1], func(t *testing.T) {
				withEachFFmpeg(t, func(t *testing.T) {
					s, slot := transcode(t, stream, timeline.NewRatio(25, 1))
					s.await(t, "three slots", func() bool { return slices.Equal(s.complete(0, slot), []int64{0, 1, 2}) })
					s.Lock()
					defer s.Unlock()
					for n, chunks := range s.copies[0] {
						for rows := range slices.Chunk(ffmpeg(bytes.Join(chunks, nil), "-i - -vf scale=1:4:flags=area -pix_fmt gray -f rawvideo -"), 4) {
							if max(rows[0], rows[1]) > 30 || min(rows[2], rows[3]) < 225 {
								t.Fatalf("slot %d has a frame whose quarters are %v", n-slot, rows)
							}
						}
					}
				})
			})
		}
	}
}
