//go:build system

package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/archive/clipapi"
	control "lockstep/internal/control/client"
	"lockstep/internal/control/state"
	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/internal/verify/judge/parse"
	"lockstep/test/rig"
)

func TestFFmpegDecryptsAnArchivedRecordingToTheSamplesThatWereSent(t *testing.T) {
	t.Parallel()
	const slots = 8
	c := rig.Start(t, rig.Options{Channels: 2, Size: local.Size{Packagers: 2}, Edit: func(c *config.Cluster) {
		c.Window, c.Retention, c.ArchiveSpan = 6, 12*time.Second, 2
		for _, ch := range c.Channels {
			start := ch.Start(ch.First)
			ch.Segment = timeline.NewRatio(1, 1)
			ch.First = ch.SlotFrom(start)
		}
		c.Channels[1].End = c.Channels[1].First + slots
		c.Channels[1].Protect = config.Protection{Keys: config.BuiltInKeys, Rotate: 3 * time.Second}
	}})
	ch, operator := c.Config.Channels[1], c.Credentials(pki.OperatorName)
	read := func(client *http.Client, url string) (body []byte) {
		t.Helper()
		rig.Eventually(t, time.Minute, func() (err error) {
			var status int
			status, body, err = rig.Get(t, client, url)
			if status != http.StatusOK {
				return errors.Join(fmt.Errorf("%s: %d %s", url, status, body), err)
			}
			return nil
		})
		return body
	}
	tracks := []config.Track{ch.Tracks[0], ch.Tracks[len(ch.Tracks)-1]}
	recording := fmt.Sprintf("media.m3u8?start=%s&end=%s", ch.Start(ch.First).UTC().Format(time.RFC3339), ch.Start(ch.End).UTC().Format(time.RFC3339))
	rig.Eventually(t, time.Minute, func() error {
		archived, err := control.Of(c.Config, operator).Channels(t.Context(), string(state.Archived), "")
		if len(archived) == 0 {
			return errors.Join(errors.New("it is not archived"), err)
		}
		return nil
	})

	clip := c.Clip(clipapi.Query{Channel: ch.Name, Start: ch.Start(ch.First), End: ch.Start(ch.End)})
	keys, file := map[string]bool{}, filepath.Join(t.TempDir(), "segment.mp4")
	for _, track := range tracks {
		folderAt := func(packager int) string {
			return fmt.Sprintf("%s/live/%s/%s/", c.Config.Regions[1].Packagers[packager%2].ViewerURL(), ch.Name, track.Name)
		}
		entries, err := parse.HLS(read(http.DefaultClient, folderAt(0)+recording))
		rig.Must(t, err)
		for i, e := range entries {
			if e.Gap {
				continue
			}
			folder, want := folderAt(i), samplesIn(t, picture.Segment(ch, ch.Track(track.Name), e.Slot, c.Config.Source.Seed, 0))
			segment := read(http.DefaultClient, fmt.Sprint(folder, e.Name, ".m4s"))
			key := fmt.Sprintf("%x", read(http.DefaultClient, strings.Replace(folder+e.Key, track.Name+"/../", "", 1)))
			keys[key] = true
			rig.Must(t, os.WriteFile(file, slices.Concat(read(http.DefaultClient, folder+e.Init), segment), 0o600))
			got := quietly(t, "ffmpeg-newest", "-decryption_key", key, "-i", file, "-map", "0", "-c", "copy", "-f", "data", "-")
			if !slices.Equal(got, want) || slices.Equal(samplesIn(t, segment), want) {
				t.Errorf("slot %d of %s is clear, or decrypts to other samples", e.Slot, track.Name)
			}
			if !bytes.Contains(clip, want) {
				t.Errorf("an admin's clip lacks slot %d of %s", e.Slot, track.Name)
			}
		}
	}
	if len(keys) < 2*len(tracks) {
		t.Errorf("only %d keys were used", len(keys))
	}
}

func samplesIn(t *testing.T, segment []byte) (samples []byte) {
	for box, err := range cmaf.Boxes(segment) {
		rig.Must(t, err)
		if box.Type == cmaf.Mdat {
			samples = append(samples, box.Body...)
		}
	}
	return samples
}
