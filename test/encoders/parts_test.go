//go:build system

package encoders

import (
	"bytes"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/internal/verify/judge/parse"
	"lockstep/test/rig"
)

// The second site's encoder makes other parameter sets under the same numbers, and does not repeat them. So
// its parts decode under the first's init segment only if the packager adds them.
func TestAnotherKindOfEncoderTakesOverInMidSegment(t *testing.T) {
	t.Parallel()
	c := rig.New(t, rig.Options{Edit: func(c *config.Cluster) {
		makeExternal(t, c, timeline.NewRatio(30000, 1001))
		ch, err := c.Channels[0].InParts(timeline.NewRatio(1, 2))
		rig.Must(t, err)
		ch.Order, c.Channels[0] = [...]outcome.Site{0, 1, 2}, ch
	}})
	rig.Must(t, c.Processes.Start())
	c.AwaitLive()
	script, err := os.ReadFile(filepath.Join(rig.Root(t), "deploy", "ffmpeg-ingest.sh"))
	rig.Must(t, err)
	ch := c.Config.Channels[0].Joined()
	first := max(ch.SlotAt(time.Now())+3, ch.First+1)
	time.Sleep(time.Until(ch.Start(first - 2).Add(500 * time.Millisecond)))
	var encoders []*exec.Cmd
	for site, settings := range []string{"repeat-headers=1", "cabac=0"} {
		place := c.Config.Sites[site]
		cmd := exec.CommandContext(t.Context(), "bash", "-c", strings.Replace(string(script), "repeat-headers=${repeat_headers:-0}", settings, 1), "ffmpeg-ingest.sh",
			"https://"+place.Stores[0].Address+"/ingest/"+ch.Name, ch.Tracks[0].Grid.Rate.String(),
			pki.TrustFile(c.Config.Credentials), pki.NodeFile(c.Config.Credentials, config.IngestName(place.Name)))
		cmd.Env, cmd.Stderr = append(os.Environ(), "PART=1/2"), os.Stderr
		rig.Must(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() }) // it has been killed
		encoders = append(encoders, cmd)
	}
	time.Sleep(time.Until(ch.Start(first + 1).Add(1250 * time.Millisecond)))
	rig.Must(t, encoders[0].Process.Kill())
	time.Sleep(time.Until(ch.Start(first + 3)))

	track, folder := ch.Tracks[0], c.Viewers(0)+"/live/"+ch.Name+"/360p/"
	var playlist []byte
	rig.Eventually(t, 20*time.Second, func() (err error) {
		_, playlist, err = rig.Get(t, http.DefaultClient, folder+"media.m3u8?_HLS_msn="+strconv.FormatInt(first+2, 10))
		return err
	})
	segments, err := parse.HLS(playlist)
	rig.Must(t, err)
	var inits []string
	for _, e := range segments[first-segments[0].Slot:][:3] {
		if e.Gap {
			t.Fatalf("segment %d is a gap:\n%s", e.Slot, playlist)
		}
		_, init, err := rig.Get(t, http.DefaultClient, folder+e.Init)
		rig.Must(t, err)
		_, media, err := rig.Get(t, http.DefaultClient, folder+strconv.FormatInt(e.Name, 10)+".m4s")
		rig.Must(t, err)
		frames := bytes.Count(decode(t, append(init, media...), "-fps_mode", "passthrough", "-f", "framecrc"), []byte("\n0,"))
		if inits = append(inits, e.Init); int64(frames) != track.Grid.Frames(e.Slot) {
			t.Errorf("segment %d decodes to %d frames, want %d", e.Slot, frames, track.Grid.Frames(e.Slot))
		}
	}
	if inits[0] == inits[2] {
		t.Errorf("the init segment did not change: %v", inits)
	}
	rig.ExpectIFrames(t, folder, "?start="+ch.Start(first).Format(time.RFC3339)+"&end="+ch.Start(first+3).Format(time.RFC3339))
}
