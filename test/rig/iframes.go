package rig

import (
	"bytes"
	"fmt"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"testing"

	"lockstep/internal/verify/judge/parse"
)

// frameLine is ffmpeg's line for one picture. The groups are its presentation time and its checksum.
var frameLine = regexp.MustCompile(`(?m)^0, +\d+, +(\d+),.*, (\w+)$`)

// ExpectIFrames checks a video track's I-frame playlist, given the URL of the track's folder. Each entry
// must decode to one picture, which is the first of its segment and at the same time. A gap must be gone.
func ExpectIFrames(t *testing.T, folder, query string) {
	t.Helper()
	get := func(url string, want int) []byte {
		status, body, err := Get(t, http.DefaultClient, url)
		if Must(t, err); status != want {
			t.Fatalf("%s answers %d %.100q, want %d", url, status, body, want)
		}
		return body
	}
	pictures := func(folder, init, name string) (shown []string) {
		var complaints bytes.Buffer
		cmd := exec.CommandContext(t.Context(), "ffmpeg", "-v", "error", "-xerror", "-threads", "1", "-copyts", "-f", "mp4", "-i", "-",
			"-fps_mode", "passthrough", "-enc_time_base", "-1", "-frames:v", "2", "-f", "framemd5", "-")
		cmd.Stdin, cmd.Stderr = bytes.NewReader(slices.Concat(get(folder+init, http.StatusOK), get(folder+name, http.StatusOK))), &complaints
		out, err := cmd.Output()
		if err != nil || complaints.Len() > 0 {
			t.Fatalf("ffmpeg on %s%s: %v\n%s", folder, name, err, &complaints)
		}
		for _, match := range frameLine.FindAllSubmatch(out, -1) {
			shown = append(shown, fmt.Sprintf("%s at %s", match[2], match[1]))
		}
		return shown
	}
	entries, err := parse.HLS(get(folder+"iframe/media.m3u8"+query, http.StatusOK))
	Must(t, err)
	decoded := 0
	for _, e := range entries {
		name := fmt.Sprint(e.Name, ".m4s")
		if e.Gap {
			get(folder+"iframe/"+name, http.StatusGone)
			continue
		}
		got, whole := pictures(folder+"iframe/", e.Init, name), pictures(folder, e.Init, name)
		if decoded++; len(got) != 1 || len(whole) == 0 || got[0] != whole[0] {
			t.Errorf("%siframe/%s shows %q, but its segment starts with %q", folder, name, got, whole)
		}
	}
	if decoded == 0 {
		t.Errorf("the I-frame playlist of %s has only gaps", folder)
	}
}
