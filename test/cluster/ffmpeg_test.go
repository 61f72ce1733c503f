//go:build system

package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

// quietly runs one of ffmpeg's programs, which must have no complaint, and returns its output.
func quietly(t *testing.T, program string, args ...string) []byte {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var complaints strings.Builder
	cmd := exec.CommandContext(ctx, program, append([]string{"-v", "error", "-err_detect", "explode", "-threads", "1"}, args...)...)
	cmd.Stderr = &complaints
	output, err := cmd.Output()
	if err != nil || complaints.Len() > 0 {
		t.Fatalf("%s: %v\n%s", program, err, &complaints)
	}
	return output
}

// decodedFrames counts each stream's frames in the seconds after the last stream's first one. The counts are sorted.
func decodedFrames(t *testing.T, file string, seconds float64) []int64 {
	t.Helper()
	var decoded struct {
		Frames []struct {
			Stream int     `json:"stream_index"`
			Time   float64 `json:"pts_time,string"`
		}
	}
	rig.Must(t, json.Unmarshal(quietly(t, "ffprobe", "-show_entries", "frame=stream_index,pts_time", "-of", "json", file), &decoded))
	counts, from := map[int]int64{}, 0.0
	for _, frame := range decoded.Frames {
		if _, begun := counts[frame.Stream]; !begun {
			counts[frame.Stream], from = 0, max(from, frame.Time)
		}
	}
	for _, frame := range decoded.Frames {
		if from <= frame.Time && frame.Time < from+seconds {
			counts[frame.Stream]++
		}
	}
	return slices.Sorted(maps.Values(counts))
}

// ffmpeg loads the playlists one by one, so if the edge moves meanwhile it joins the rest a segment later. It therefore
// records a segment more than is judged. Decoding comes after, since on a busy machine it would fall out of the window.
func TestFFmpegDecodesEveryRenditionOfTheLiveHLS(t *testing.T) {
	t.Parallel()
	const seconds = 8 // more than is listed when it joins, so it must follow the live edge
	dir := t.TempDir()
	rig.Up(t, rig.Binary(t), dir, "--port", strconv.Itoa(rig.Ports(t)))
	cfg, err := config.Load(local.FileIn(dir))
	rig.Must(t, err)
	for i, ch := range cfg.Channels {
		t.Run(ch.Tracks[0].Grid.Rate.String(), func(t *testing.T) {
			recording := filepath.Join(t.TempDir(), "live.nut")
			quietly(t, "ffmpeg", "-nostdin", "-xerror", "-live_start_index", "-1", "-i", cfg.Packagers()[i].ViewerURL()+"/live/"+ch.Name+"/master.m3u8",
				"-map", "0", "-t", fmt.Sprint(seconds+ch.Segment.Times(1).Seconds()), "-c", "copy", recording)
			var want []int64
			for _, track := range ch.Tracks {
				want = append(want, seconds*track.Grid.Rate.Num/track.Grid.Rate.Den)
			}
			slices.Sort(want)
			// A track's first and last frame may fall on either side of the cut.
			near := func(a, b int64) bool { return max(a-b, b-a) <= 2 }
			if got := decodedFrames(t, recording, seconds); !slices.EqualFunc(got, want, near) {
				t.Errorf("the streams have %v frames, and should have %v", got, want)
			}
		})
	}
}

func TestFFmpegFindsTheFirstProgramOfAMasterThatSaysWhereToStart(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	rig.Up(t, rig.Binary(t), dir, "--backups", "--channels", "1", "--port", strconv.Itoa(rig.Ports(t)))
	cfg, err := config.Load(local.FileIn(dir))
	rig.Must(t, err)
	master := cfg.Packagers()[0].ViewerURL() + "/live/" + cfg.Channels[0].Name + "/master.m3u8"
	rig.Eventually(t, time.Minute, func() error {
		_, text, err := rig.Get(t, http.DefaultClient, master)
		if err == nil && !bytes.Contains(text, []byte("#EXT-X-START")) {
			return errors.New("the master does not say where to start")
		}
		return err
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	output, err := exec.CommandContext(ctx, "ffmpeg", "-nostdin", "-v", "error", "-xerror", "-http_persistent", "0", "-i", master,
		"-map", "0:p:0", "-t", "2", "-f", "null", "-").CombinedOutput()
	if err != nil || len(output) > 0 {
		t.Fatalf("%v\n%s", err, output)
	}
}
