//go:build system

package encoders

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"lockstep/test/openbug"
	"lockstep/test/rig"
)

// toFiles stands for ffmpeg, and drops the options that only a connection takes. It has ffmpeg report its own
// peak memory, from a new process, since the script's would include the test's.
const toFiles = `#!/usr/bin/env bash
while (($#)); do
  case $1 in -loglevel | -tls_verify | -ca_file | -cert_file | -key_file) shift ;; *) kept+=("$1") ;; esac
  shift
done
"$REAL" -benchmark "${kept[@]}"
`

// The feed is a file, placed ten minutes after the script's start, so that the change comes as it would after that long.
func TestAChangeOfSoundCostsTheScriptNoMoreAfterALongRun(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		before, after string
		mayLose       int64 // frames
	}{
		"AC-3 to 5.1":      {"-c:a ac3 -ac 2", "-c:a ac3 -ac 6", 0},
		"AC-3 to stereo":   {"-c:a ac3 -ac 6", "-c:a ac3 -ac 2", 0},
		"AAC to 5.1":       {"-c:a aac -ac 2", "-c:a aac -ac 6", 6},
		"MP2 to 44,100 Hz": {"-c:a mp2", "-c:a mp2 -ar 44100", 6},
	} {
		dir := t.TempDir()
		run := func(cmd *exec.Cmd) string {
			cmd.Dir = dir
			out, err := cmd.CombinedOutput()
			if err != nil {
				t.Fatalf("%s: %v\n%s", name, err, out)
			}
			return string(out)
		}
		run(exec.Command("bash", "-ec", `part() { ffmpeg -v error -f lavfi -i sine=r=48000:d=3.84 $1 -f $2 -; }
			case $1 in *ac3*) f=ac3 ;; *aac*) f=adts ;; *) f=mp2 ;; esac
			{ part "$1" $f; part "$2" $f; } >sound
			ffmpeg -v error -f lavfi -i smptebars=s=160x90:r=25:d=7 -i sound -c:v libx264 -preset ultrafast -c:a copy feed.ts
			mkdir 360p audio`, "", c.before, c.after))
		rig.Must(t, os.WriteFile(filepath.Join(dir, "ffmpeg"), []byte(toFiles), 0o700))
		for _, ffmpeg := range []string{"ffmpeg", "ffmpeg-newest"} {
			_ = os.Remove(filepath.Join(dir, "360p", "stream.cmfv"))
			_ = os.Remove(filepath.Join(dir, "audio", "stream.cmfa"))
			offset := (time.Now().Unix()+600)/8*8*90000 + 777 // off the grid of frames
			script := exec.Command(filepath.Join(rig.Root(t), "deploy", "ffmpeg-ingest.sh"), ".", "25", "-", "-", "feed.ts", fmt.Sprint(offset))
			script.Env = append(os.Environ(), "FFMPEG=./ffmpeg", "REAL="+ffmpeg)
			peak := regexp.MustCompile(`maxrss=(\d+)`).FindStringSubmatch(run(script))
			if kib, _ := strconv.Atoi(peak[1]); kib > 400<<10 {
				t.Errorf("%s, %s: it took %d MiB", name, ffmpeg, kib>>10)
			}
			times := strings.Fields(run(exec.Command("ffprobe", "-v", "error", "-show_entries", "packet=dts", "-of", "default=nw=1:nk=1", "audio/stream.cmfa")))
			var from, last int64
			for i, text := range times {
				if last, _ = strconv.ParseInt(text, 10, 64); last%1024 != 0 {
					t.Fatalf("%s, %s: frame %d is at %s, off the grid", name, ffmpeg, i, text)
				} else if i == 0 {
					from = last
				}
			}
			if lost := (last-from)/1024 + 1 - int64(len(times)); lost > 6 || len(times) < 345 {
				t.Errorf("%s, %s: %d frames, and %d missing among them", name, ffmpeg, len(times), lost)
			} else if lost > c.mayLose {
				openbug.Expect(t, "recipe-layout-change-costs-a-slot", "are missing").Errorf("%s, %s: %d frames are missing", name, ffmpeg, lost)
			}
		}
	}
}
