//go:build system

package encoders

import (
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"lockstep/test/openbug"
)

// whiteFeed has 50 white pictures with the options $1, and 50 with $2.
const whiteFeed = `part() { ffmpeg -v error -f lavfi -i color=white:s=720x576:r=25:d=2 -c:v libx264 -preset ultrafast -g 25 -vf $1 -output_ts_offset $2 -f mpegts -; }
	{ part "$1" 10; part "$2" 12; } | ffmpeg -v error -i - -f lavfi -i sine=r=48000:d=4 -c:v copy -c:a mp2 feed.ts`

func TestTheScriptFollowsAChangeOfShapeOrSize(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		before, after string
		widths        [2]int // of the white part, as it is shown at 360 rows
	}{
		"16:9 to 4:3":  {"setdar=16/9", "setdar=4/3", [2]int{640, 480}},
		"4:3 to 16:9":  {"setdar=4/3", "setdar=16/9", [2]int{480, 640}},
		"SD to HD":     {"setdar=16/9", "scale=1280:720,setsar=1", [2]int{640, 640}},
		"HD to SD":     {"scale=1280:720,setsar=1", "setdar=16/9", [2]int{640, 640}},
		"8 to 10 bits": {"setdar=16/9", "setdar=16/9 -pix_fmt yuv420p10le", [2]int{640, 640}},
		"HD to 4:3":    {"scale=1280:720,setsar=1", "setdar=4/3", [2]int{640, 480}},
	} {
		s := newStudio(t, whiteFeed, c.before, c.after)
		for _, ffmpeg := range []string{"ffmpeg", "ffmpeg-newest"} {
			s.encode(ffmpeg)
			said := s.run(exec.Command("ffmpeg", "-i", "360p/stream.cmfv", "-fps_mode", "passthrough", "-vf", "scale=2*round(180*dar):360,bbox=128", "-f", "null", "-"))
			boxes := regexp.MustCompile(`pts_time:(\S+) .* w:(\d+) h:360`).FindAllStringSubmatch(said, -1)
			if len(boxes) != 100 {
				t.Errorf("%s, %s: %d pictures fill the height", name, ffmpeg, len(boxes))
				continue
			}
			from, _ := strconv.ParseFloat(boxes[1][1], 64) // the first is moved to a slot that is over
			for i, box := range boxes[1:] {
				at, _ := strconv.ParseFloat(box[1], 64)
				if frame := int((at-from)*25 + 0.5); frame != i {
					t.Errorf("%s, %s: picture %d is shown in frame %d", name, ffmpeg, i, frame)
					break
				}
				if want := c.widths[(i+1)/50]; box[2] != strconv.Itoa(want) {
					var report testing.TB = t
					if i >= 49 && c.widths[0] != c.widths[1] {
						report = openbug.Expect(t, "recipe-keeps-first-look", "wide, want")
					}
					report.Errorf("%s, %s: picture %d is %s wide, want %d", name, ffmpeg, i+1, box[2], want)
					break
				}
			}
		}
	}
}

func TestTheScriptDoesNotPassHLGOffAsSDR(t *testing.T) {
	t.Parallel()
	s := newStudio(t, whiteFeed, "null -colorspace bt709 -color_primaries bt709 -color_trc bt709", "null -colorspace bt2020nc -color_primaries bt2020 -color_trc arib-std-b67")
	s.encode("ffmpeg")
	said := s.run(exec.Command("ffprobe", "-v", "error", "-count_packets", "-show_entries", "stream=color_transfer,nb_read_packets", "-of", "csv=p=0", "360p/stream.cmfv"))
	transfer, count, _ := strings.Cut(strings.TrimSpace(said), ",")
	if pictures, _ := strconv.Atoi(count); pictures > 50 && transfer == "bt709" {
		openbug.Expect(t, "recipe-keeps-first-look", "are stated as SDR").Errorf("%d pictures of HLG are stated as SDR", pictures-50)
	}
}
