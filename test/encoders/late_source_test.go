//go:build system

package encoders

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockstep/test/rig"
)

// The feed is a file under a URL, so the script reads it again as it would go on with a live one.
func TestTheScriptEncodesASourceThatIsLate(t *testing.T) {
	t.Parallel()
	s := newStudio(t, whiteFeed, "null", "null")
	// As with a live feed, the first ffmpeg does not end by itself.
	rig.Must(t, os.WriteFile(filepath.Join(s.dir, "ffmpeg"), []byte(strings.Replace(toFiles, `"$REAL"`, `trap 'exit 138' USR1
		[[ ${kept[*]} == *feed.ts* ]] && mkdir ran && waits=200
		"$REAL" -y`, 1)+"while ((waits-- > 0)); do sleep 0.1; done"), 0o700))
	for _, ffmpeg := range []string{"ffmpeg", "ffmpeg-newest"} {
		s.run(exec.Command("bash", "-ec", "rm -rf 360p audio ran; mkdir 360p audio"))
		script := exec.Command(filepath.Join(rig.Root(t), "deploy", "ffmpeg-ingest.sh"), ".", "25", "-", "-", "file://"+s.dir+"/feed.ts", fmt.Sprint((time.Now().Unix()-100)*90000))
		script.Env = append(os.Environ(), "FFMPEG=./ffmpeg", "REAL="+ffmpeg)
		s.run(script)
		said := s.run(exec.Command("ffprobe", "-v", "quiet", "-show_entries", "packet=pts", "-of", "csv", "360p/stream.cmfv"))
		if pictures := strings.Count(said, "packet,"); pictures != 100 {
			t.Errorf("%s encodes %d pictures of 100", ffmpeg, pictures)
		}
	}
}
