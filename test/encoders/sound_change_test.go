//go:build system

package encoders

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"lockstep/test/rig"
)

// toFiles stands for ffmpeg, and drops the options that only a connection takes. It has ffmpeg report its own
// peak memory, from a new process, since the script's would include the test's.
const toFiles = `#!/usr/bin/env bash
while (($#)); do
  case $1 in -loglevel | -headers | -tls_verify | -ca_file | -cert_file | -key_file) shift ;; *) kept+=("$1") ;; esac
  shift
done
"$REAL" -benchmark "${kept[@]}"
`

// studio is a folder in which the script reads feed.ts and writes its tracks as files.
type studio struct {
	t   *testing.T
	dir string
}

// newStudio has a bash program make the feed.
func newStudio(t *testing.T, program string, args ...string) studio {
	s := studio{t, t.TempDir()}
	s.run(exec.Command("bash", append([]string{"-ec", program, ""}, args...)...))
	rig.Must(t, os.WriteFile(filepath.Join(s.dir, "ffmpeg"), []byte(toFiles), 0o700))
	return s
}

func (s studio) run(cmd *exec.Cmd) string {
	cmd.Dir = s.dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		s.t.Fatalf("%v\n%s", err, out)
	}
	return string(out)
}

// encode places the feed ten minutes after the script's start, so that a change comes as it would after that long. It returns what ffmpeg said.
func (s studio) encode(ffmpeg string) string {
	s.run(exec.Command("bash", "-ec", "rm -rf 360p audio; mkdir 360p audio"))
	offset := (time.Now().Unix()+600)/8*8*90000 + 777 // off the grid of frames
	script := exec.Command(filepath.Join(rig.Root(s.t), "deploy", "ffmpeg-ingest.sh"), ".", "25", "-", "-", "feed.ts", fmt.Sprint(offset))
	script.Env = append(os.Environ(), "FFMPEG=./ffmpeg", "REAL="+ffmpeg)
	return s.run(script)
}

// The tone is at one level in the front left and right channels throughout.
func TestAChangeOfSoundCostsTheScriptNoMoreAfterALongRun(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ before, after string }{
		"AC-3 to 5.1":        {"-c:a ac3 -ac 2", "-c:a ac3 -ac 6"},
		"AC-3 to stereo":     {"-c:a ac3 -ac 6", "-c:a ac3 -ac 2"},
		"AAC to 5.1":         {"-c:a aac -ac 2", "-c:a aac -ac 6"},
		"MP2 to 44,100 Hz":   {"-c:a mp2", "-c:a mp2 -ar 44100"},
		"MP2 from 44,100 Hz": {"-c:a mp2 -ar 44100", "-c:a mp2"},
		"MP2 at the start":   {"-c:a mp2 -t 0.24", "-c:a mp2 -ar 44100 -t 7.44"},
	} {
		s := newStudio(t, `part() { ffmpeg -v error -f lavfi -i 'sine=r=48000,pan=stereo|c0=c0|c1=c0,aformat=fltp:channel_layouts=stereo' -t 3.84 $1 -f $2 -; }
			case $1 in *ac3*) f=ac3 ;; *aac*) f=adts ;; *) f=mp2 ;; esac
			{ part "$1" $f; part "$2" $f; } >sound
			ffmpeg -v error -f lavfi -i smptebars=s=160x90:r=25:d=7 -i sound -c:v libx264 -preset ultrafast -c:a copy -output_ts_offset 8 feed.ts`, c.before, c.after)
		for _, ffmpeg := range []string{"ffmpeg", "ffmpeg-newest"} {
			peaks := regexp.MustCompile(`maxrss=(\d+)`).FindAllStringSubmatch(s.encode(ffmpeg), -1)
			all := 0
			for _, peak := range peaks {
				kib, _ := strconv.Atoi(peak[1])
				all += kib
			}
			if all == 0 || all > 400<<10 {
				t.Errorf("%s, %s: it took %d MiB", name, ffmpeg, all>>10)
			}
			times := strings.Fields(s.run(exec.Command("ffprobe", "-v", "error", "-show_entries", "packet=dts", "-of", "default=nw=1:nk=1", "audio/stream.cmfa")))
			var from, last int64
			for i, text := range times {
				if last, _ = strconv.ParseInt(text, 10, 64); last%1024 != 0 {
					t.Fatalf("%s, %s: frame %d is at %s, off the grid", name, ffmpeg, i, text)
				} else if i == 0 {
					from = last
				}
			}
			if lost := (last-from)/1024 + 1 - int64(len(times)); lost > 0 || len(times) < 345 {
				t.Errorf("%s, %s: %d frames, and %d missing among them", name, ffmpeg, len(times), lost)
			}
			for _, second := range []int{1, 5} {
				said := s.run(exec.Command("ffmpeg", "-i", "audio/stream.cmfa", "-af", fmt.Sprintf("atrim=start_sample=%d:end_sample=%d,volumedetect", second*48000, (second+1)*48000), "-f", "null", "-"))
				const tone = -21.1 // dBFS, of a sine whose peak is an eighth of full scale
				if level, _ := strconv.ParseFloat(regexp.MustCompile(`mean_volume: (\S+)`).FindStringSubmatch(said)[1], 64); math.Abs(level-tone) > 0.5 {
					t.Errorf("%s, %s: in second %d the level is %v dBFS, want %v", name, ffmpeg, second, level, tone)
				}
			}
		}
	}
}
