//go:build system

package encoders

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/test/openbug"
	"lockstep/test/rig"
)

// whiteFeed has 50 white pictures with the options $1, and 50 with $2.
const whiteFeed = `part() { ffmpeg -v error -f lavfi -i color=white:s=720x576:r=25:d=2 -c:v libx264 -preset ultrafast -g 25 -vf $1 -output_ts_offset $2 -f mpegts -; }
	{ part "$1" 10; part "$2" 12; } | ffmpeg -v error -i - -f lavfi -i sine=r=48000:d=4 -c:v copy -c:a mp2 feed.ts`

func TestTheScriptFollowsAChangeOfSize(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ before, after string }{
		"SD to HD":     {"setdar=16/9", "scale=1280:720,setsar=1"},
		"HD to SD":     {"scale=1280:720,setsar=1", "setdar=16/9"},
		"8 to 10 bits": {"setdar=16/9", "setdar=16/9 -pix_fmt yuv420p10le"},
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
				if box[2] != "640" {
					t.Errorf("%s, %s: picture %d is %s wide, want 640", name, ffmpeg, i+1, box[2])
					break
				}
			}
		}
	}
}

// The feed goes on with its first format until the script has sent pictures, and then with its second until the script has sent those.
func TestTheScriptStartsAgainAtANewShapeOrColour(t *testing.T) {
	t.Parallel()
	const sdr, hlg = " -colorspace bt709 -color_primaries bt709 -color_trc bt709", " -colorspace bt2020nc -color_primaries bt2020 -color_trc arib-std-b67"
	for name, c := range map[string]struct {
		ffmpeg          string
		options, stated [2]string
	}{
		"16:9 to 4:3": {"ffmpeg", [2]string{"setdar=16/9" + sdr, "setdar=4/3" + sdr}, [2]string{"16:9,bt709", "4:3,bt709"}},
		"4:3 to 16:9": {"ffmpeg-newest", [2]string{"setdar=4/3" + sdr, "setdar=16/9" + sdr}, [2]string{"4:3,bt709", "16:9,bt709"}},
		"SDR to HLG":  {"ffmpeg", [2]string{"setdar=16/9" + sdr, "setdar=16/9" + hlg}, [2]string{"16:9,bt709", "16:9,arib-std-b67"}},
		"HLG to SDR":  {"ffmpeg-newest", [2]string{"setdar=16/9" + hlg, "setdar=16/9" + sdr}, [2]string{"16:9,arib-std-b67", "16:9,bt709"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStudio(t, `for i in 1 2; do ffmpeg -v error -f lavfi -i color=white:s=64x48:r=25:d=40 -f lavfi -i sine=r=48000:d=40 -c:v libx264 -preset ultrafast -g 25 \
				-vf ${!i} -c:a mp2 -b:a 32k -ac 1 -pes_payload_size 0 $i.ts; done`, c.options[0], c.options[1])
			store := newRecorder(t)
			address := fmt.Sprint("127.0.0.1:", rig.Ports(t)+1)
			offset := time.Now().Unix()
			script := exec.Command(filepath.Join(rig.Root(t), "deploy", "ffmpeg-ingest.sh"), store.URL, "25", "-", "-", "udp://"+address, fmt.Sprint(offset*90000))
			script.Env, script.Stderr = append(os.Environ(), "FFMPEG=./ffmpeg", "REAL="+c.ffmpeg), new(bytes.Buffer)
			script.Dir = s.dir
			rig.Must(t, os.WriteFile(filepath.Join(s.dir, "ffmpeg"), []byte(strings.NewReplacer("-headers | ", "", `"$REAL"`, `exec "$REAL"`).Replace(toFiles)), 0o700))
			rig.Must(t, script.Start())

			conn, err := net.Dial("udp", address)
			rig.Must(t, err)
			defer conn.Close()
			feeds, format := [2][][]byte{s.groups("1.ts"), s.groups("2.ts")}, 0
			changesAt := 0 // in groups, which last a second
			for group := 0; group < len(feeds[0]) && format < 2; group++ {
				if format == 0 {
					changesAt++
				}
				for datagram := range slices.Chunk(feeds[format][group], mpegts.Datagram) {
					_, _ = conn.Write(datagram) // nobody listens while ffmpeg starts
					time.Sleep(time.Second * mpegts.Datagram / time.Duration(len(feeds[format][group])))
				}
				if _, runs := store.pictures(); len(runs) > format {
					format++
				}
			}
			_ = script.Process.Kill()
			_ = script.Wait() // until every ffmpeg has ended
			store.Close()
			uploads, runs := store.pictures()
			if len(runs) != 2 || runs[0] == runs[1] || slices.Contains(runs, "") {
				t.Fatalf("the pictures came in the runs %q\n%s", runs, script.Stderr)
			}
			for i, upload := range uploads {
				probe := exec.Command("ffprobe", "-v", "quiet", "-show_entries", "stream=display_aspect_ratio,color_transfer", "-of", "csv=p=0", "-")
				probe.Stdin = bytes.NewReader(upload)
				if got := strings.TrimSpace(s.run(probe)); got != c.stated[i] {
					t.Errorf("run %d states %s, want %s", i+1, got, c.stated[i])
				}
			}
			const firstPTS = 1.4 // of any feed that ffmpeg makes
			lost := s.secondPictureAt(uploads[1]) - float64(offset) - firstPTS - float64(changesAt)
			if marked := openbug.Expect(t, "recipe-restart-costs-slots", "are lost"); lost > 0.5 {
				marked.Errorf("%.1f s of pictures are lost at the change", lost)
			}
		})
	}
}

// secondPictureAt returns its time in seconds, or 0 if an upload's start lacks it. The first is moved to a slot that is over.
func (s studio) secondPictureAt(upload []byte) (at float64) {
	probe := exec.Command("ffprobe", "-v", "quiet", "-show_entries", "packet=pts_time", "-of", "csv=p=0", "-")
	probe.Stdin = bytes.NewReader(upload)
	times, _ := probe.Output() // the upload breaks off anywhere
	_, _ = fmt.Sscan(string(times), new(float64), &at)
	return at
}

// groups cuts a feed before each keyframe.
func (s studio) groups(file string) (groups [][]byte) {
	stream, err := os.ReadFile(filepath.Join(s.dir, file))
	rig.Must(s.t, err)
	for packet := range slices.Chunk(stream, mpegts.PacketSize) {
		opensKeyframe := packet[1] == 0x41 && packet[2] == 0 && packet[3]&0x20 != 0 && packet[4] > 0 && packet[5]&0x40 != 0
		if opensKeyframe || groups == nil {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], packet...)
	}
	return groups[1:]
}

// recorder stands for a store, and keeps the uploads of pictures.
type recorder struct {
	*httptest.Server
	mu      sync.Mutex
	uploads [][]byte
	runs    []string
}

func newRecorder(t *testing.T) *recorder {
	r := &recorder{}
	r.Server = httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		const enough = 3000 // for an init segment and some pictures
		start := make([]byte, enough)
		if _, err := io.ReadFull(request.Body, start); err == nil && strings.Contains(request.URL.Path, "360p") {
			r.mu.Lock()
			r.uploads, r.runs = append(r.uploads, start), append(r.runs, request.Header.Get("Lockstep-Run"))
			r.mu.Unlock()
		}
		_, _ = io.Copy(io.Discard, request.Body)
	}))
	t.Cleanup(r.Close)
	return r
}

// pictures returns the start of each upload, and the run that it named.
func (r *recorder) pictures() (uploads [][]byte, runs []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.uploads, r.runs
}
