//go:build system

package cluster

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/local"
	"lockstep/test/rig"
)

func TestFFmpegDecodesEveryRenditionOfTheLiveHLS(t *testing.T) {
	t.Parallel()
	const seconds = 8 // more than is listed when it joins, so it must follow the live edge
	dir := t.TempDir()
	rig.Up(t, rig.Binary(t), dir, "--port", strconv.Itoa(rig.Ports(t)))
	cfg, err := config.Load(local.FileIn(dir))
	rig.Must(t, err)
	for i, ch := range cfg.Channels {
		t.Run(ch.Tracks[0].Grid.Rate.String(), func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var complaints strings.Builder
			ffmpeg := exec.CommandContext(ctx, "ffmpeg", "-nostdin", "-v", "error", "-xerror", "-err_detect", "explode", "-threads", "1",
				"-live_start_index", "-1", "-i", cfg.Packagers()[i].ViewerURL()+"/live/"+ch.Name+"/master.m3u8",
				"-map", "0", "-t", strconv.Itoa(seconds), "-vsync", "passthrough", "-s", "32x32", "-sws_flags", "neighbor", "-f", "framecrc", "-")
			ffmpeg.Stderr = &complaints
			output, err := ffmpeg.Output()
			if err != nil || complaints.Len() > 0 {
				t.Fatalf("%v\n%s", err, &complaints)
			}
			frames := map[string]int64{}
			for line := range strings.Lines(string(output)) {
				if stream, _, _ := strings.Cut(line, ","); line[0] != '#' {
					frames[stream]++
				}
			}
			var got, want int64
			for _, count := range frames {
				got += count
			}
			for _, track := range ch.Tracks {
				want += seconds * track.Grid.Rate.Num / track.Grid.Rate.Den
			}
			// A track's first and last frame may fall on either side of the cut.
			if slack := 2 * int64(len(ch.Tracks)); len(frames) != len(ch.Tracks) || got < want-slack || got > want+slack {
				t.Errorf("decoded %v, and expected %d frames in %d streams", frames, want, len(ch.Tracks))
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
