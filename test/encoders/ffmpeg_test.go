//go:build system

package encoders

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/test/rig"
)

// externalCluster runs stores and packagers for one channel at each rate, as docs/encoders.md has it.
func externalCluster(t *testing.T, rates ...timeline.Ratio) *rig.Cluster {
	c := rig.New(t, rig.Options{Channels: len(rates), Edit: func(c *config.Cluster) { makeExternal(t, c, rates...) }})
	rig.Must(t, c.Processes.Start())
	c.AwaitLive()
	return c
}

func makeExternal(t *testing.T, c *config.Cluster, rates ...timeline.Ratio) {
	c.Source = nil
	for i := range c.Sites {
		c.Sites[i].Encoders = nil
	}
	for i, ch := range c.Channels {
		video, audio := ch.Tracks[ch.Track("360p")], ch.Tracks[ch.Track("audio")]
		grid, err := timeline.NewGrid(ch.Segment, rates[i], timeline.Ratio{}, 0)
		rig.Must(t, err)
		video.Grid, video.Bitrate, audio.Bitrate = grid, 800_000, 96_000
		ch.External, ch.Tracks = true, []config.Track{video, audio}
	}
}

// startFFmpeg runs the documented script for one channel at one site, and returns what kills it.
func startFFmpeg(t *testing.T, c *rig.Cluster, site int, ch *config.Channel) (kill func()) {
	place := c.Config.Sites[site]
	cmd := exec.Command(filepath.Join(rig.Root(t), "deploy", "ffmpeg-ingest.sh"),
		"https://"+place.Stores[0].Address+"/ingest/"+ch.Name, ch.Tracks[0].Grid.Rate.String(),
		pki.TrustFile(c.Config.Credentials), pki.NodeFile(c.Config.Credentials, config.IngestName(place.Name)))
	cmd.Stderr = os.Stderr
	rig.Must(t, cmd.Start())
	kill = func() {
		if cmd.ProcessState != nil {
			return
		}
		_ = cmd.Process.Kill()
		if _ = cmd.Wait(); cmd.ProcessState.Exited() {
			t.Errorf("ffmpeg at %s ended by itself: %s", place.Name, cmd.ProcessState)
		}
	}
	t.Cleanup(kill)
	return kill
}

func TestThreeFFmpegsSurviveARestart(t *testing.T) {
	t.Parallel()
	c := externalCluster(t, timeline.NewRatio(25, 1), timeline.NewRatio(30000, 1001))
	clock := c.Config.Channels[0]
	first := max(clock.SlotAt(time.Now())+2, clock.First)
	sleepInto := func(slot timeline.Slot) {
		time.Sleep(time.Until(clock.Start(first + slot).Add(700 * time.Millisecond)))
	}
	var running [3][]func()
	start := func(site int) {
		for _, ch := range c.Config.Channels {
			running[site] = append(running[site], startFFmpeg(t, c, site, ch))
		}
	}
	kill := func(site int) {
		for _, kill := range running[site] {
			kill()
		}
	}

	// The first site is the one whose pictures are preferred. For the last four slots it is the only one
	// left, so those are there only if it has rejoined on the right number and boundary.
	sleepInto(-1)
	for site := range running {
		start(site)
	}
	sleepInto(2)
	kill(0)
	sleepInto(5)
	start(0)
	sleepInto(6)
	// Only the other two make slot 5, and an ffmpeg stays late by as long as it took to start.
	for _, ch := range c.Config.Channels {
		for _, track := range ch.Tracks {
			awaitRecording(t, trackURL(c, 0, ch, track), ch, first+5, first+6, 20*time.Second)
		}
	}
	kill(1)
	kill(2)
	slots := clock.SlotAt(time.Now()) - first + 4
	sleepInto(slots)

	for _, ch := range c.Config.Channels {
		for _, track := range ch.Tracks {
			media := recording(t, c, 0, ch, track, first, first+slots)
			for region := 1; region < len(c.Config.Regions); region++ {
				if !bytes.Equal(media, recording(t, c, region, ch, track, first, first+slots)) {
					t.Errorf("%s/%s differs in region %d", ch.Name, track.Name, region)
				}
			}
			frames := strings.Count(string(decode(t, media, "-fps_mode", "passthrough", "-f", "framecrc")), "\n0,")
			if want := track.Grid.FirstFrame(first+slots) - track.Grid.FirstFrame(first); int64(frames) != want {
				t.Errorf("%s/%s decodes to %d frames, want %d", ch.Name, track.Name, frames, want)
			}
		}
	}
}

func trackURL(c *rig.Cluster, region int, ch *config.Channel, track config.Track) string {
	return fmt.Sprintf("%s/live/%s/%s/", c.Viewers(region), ch.Name, track.Name)
}

func getOK(t *testing.T, url string) ([]byte, error) {
	status, body, err := rig.Get(t, http.DefaultClient, url)
	if err == nil && status != http.StatusOK {
		err = fmt.Errorf("%s: status %d: %s", url, status, body)
	}
	return body, err
}

// awaitRecording returns the playlist of a track's slots [from, to), once they are all decided.
func awaitRecording(t *testing.T, base string, ch *config.Channel, from, to timeline.Slot, within time.Duration) (playlist []byte) {
	t.Helper()
	rig.Eventually(t, within, func() (err error) {
		playlist, err = getOK(t, base+"media.m3u8?start="+ch.Start(from).UTC().Format(time.RFC3339)+"&end="+ch.Start(to).UTC().Format(time.RFC3339))
		if err == nil && !bytes.Contains(playlist, []byte("#EXT-X-ENDLIST")) {
			err = fmt.Errorf("the recording is still growing:\n%s", playlist)
		}
		return err
	})
	return playlist
}

// recording returns a track's init segment and its slots [from, to), none of which may be a gap.
func recording(t *testing.T, c *rig.Cluster, region int, ch *config.Channel, track config.Track, from, to timeline.Slot) []byte {
	base := trackURL(c, region, ch, track)
	get := func(name string) ([]byte, error) { return getOK(t, base+name) }
	playlist := awaitRecording(t, base, ch, from, to, 20*time.Second)
	if bytes.Contains(playlist, []byte("EXT-X-GAP")) || int64(bytes.Count(playlist, []byte("#EXTINF"))) != to-from {
		t.Fatalf("%s has a gap, or not %d slots:\n%s", base, to-from, playlist)
	}
	media, err := get("init.mp4")
	rig.Must(t, err)
	for n := from; n < to; n++ {
		segment, err := get(fmt.Sprintf("%d.m4s", track.Grid.Name(n)))
		rig.Must(t, err)
		media = append(media, segment...)
	}
	return media
}

func TestTheScriptRefusesAFeedAndSaysWhatTakesOne(t *testing.T) {
	said, err := exec.Command(filepath.Join(rig.Root(t), "deploy", "ffmpeg-ingest.sh"), "-", "25", "-", "-", "feed.ts", "0").CombinedOutput()
	if err == nil || !bytes.Contains(said, []byte("feed.input")) {
		t.Errorf("it ended with %v:\n%s", err, said)
	}
}
