//go:build system

package encoders

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

// mistake is how an encoder departs from the right settings for 25 frames a second.
type mistake struct {
	flags    string // follow the right ones, and so replace them
	site     int    // whose credential it has
	path     string
	skipInit bool

	status  int
	message string
}

// encode returns two slots from ffmpeg, as one stream, starting with the given one.
func (m mistake) encode(t *testing.T, slot timeline.Slot) []byte {
	args := fmt.Sprintf("-v error -f lavfi -i smptebars=size=640x360:rate=25 -t 4 -c:v libx264 -preset ultrafast -tune zerolatency -threads 1 "+
		"-pix_fmt yuv420p -g 50 -sc_threshold 0 -video_track_timescale 25000 -output_ts_offset %d -use_editlist 0 -f mp4 "+
		"-movflags cmaf+empty_moov+separate_moof+default_base_moof+frag_discont+frag_keyframe %s -", 2*slot, m.flags)
	stream, err := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(args)...).Output()
	rig.Must(t, err)
	if m.skipInit {
		stream = stream[bytes.Index(stream, []byte("moof"))-4:]
	}
	return stream
}

func TestAWrongEncoderIsToldWhatWasExpected(t *testing.T) {
	t.Parallel()
	c := externalCluster(t, timeline.NewRatio(25, 1))
	ch, store := c.Config.Channels[0], c.Config.Sites[0].Stores[0]
	for _, test := range []struct {
		name string
		mistake
	}{
		{"no init segment", mistake{skipInit: true, status: 412, message: "send it, and then this segment again"}},
		{"another size", mistake{flags: "-s 320x180", status: 412, message: "expected 640x360"}},
		{"another timescale", mistake{flags: "-video_track_timescale 90000", status: 200}},
		{"video on the audio track", mistake{path: "ch001/audio", status: 412, message: "expected audio"}},
		{"another codec", mistake{flags: "-c:v mpeg4", status: 415}},
		{"a transport stream", mistake{flags: "-f mpegts", status: 400, message: "expected CMAF"}},
		{"another site's credential", mistake{site: 1, status: 403, message: "expected one at ashford"}},
		{"an unknown channel", mistake{path: "ch002/360p", status: 404, message: "ch002"}},
		{"an unknown track", mistake{path: "ch001/720p", status: 404, message: "720p"}},
		{"nothing", mistake{status: 200}},
		{"keyframes off the boundary", mistake{flags: "-g 48", status: 400, message: "does not start with a keyframe"}},
		{"another frame rate", mistake{flags: "-r 50 -g 100", status: 400, message: "the rate 50; expected 25"}},
		{"time from zero", mistake{flags: "-output_ts_offset 0", status: 400, message: "count from the channel's epoch"}},
		{"frames off the grid", mistake{flags: fmt.Sprintf("-output_ts_offset %d.013", time.Now().Unix()), status: 400, message: "from the nearest frame"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			url := "https://" + store.Address + "/ingest/" + cmp.Or(test.path, "ch001/360p") + "/stream.cmfv"
			client := c.Credentials(config.IngestName(c.Config.Sites[test.site].Name)).Client(store.Name)
			answer, err := client.Post(url, "video/mp4", bytes.NewReader(test.encode(t, ch.SlotAt(time.Now())-2)))
			rig.Must(t, err)
			defer answer.Body.Close()
			message, err := io.ReadAll(answer.Body)
			rig.Must(t, err)
			t.Logf("%d %s", answer.StatusCode, message)
			if answer.StatusCode != test.status || !strings.Contains(string(message), test.message) || test.status != http.StatusOK && len(message) == 0 {
				t.Errorf("want %d and %q", test.status, test.message)
			}
		})
	}
}
