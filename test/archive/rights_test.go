//go:build system

package archive_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockstep/internal/control/api"
	control "lockstep/internal/control/client"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/test/rig"
)

// rights is a cluster with three channels: one on air with a hold, one with parts, and one that soon ends.
type rights struct {
	*rig.Cluster
	t *testing.T
}

func TestHoldsKeepAndTakedownsErase(t *testing.T) {
	t.Parallel()
	r := rights{t: t, Cluster: rig.Start(t, rig.Options{Channels: 3, Edit: func(c *config.Cluster) {
		c.ArchiveSpan, c.Window, c.Retention = 2, config.MinWindow, 24*time.Second
		held := c.Channels[0]
		held.ArchiveRetention, held.Holds = 4*time.Second, []config.Hold{{From: held.Start(held.First), Until: held.Start(held.First + 2)}}
		cut, err := c.Channels[1].InParts(timeline.NewRatio(1, 1))
		rig.Must(t, err)
		c.Channels[1], c.Channels[2].End = cut, c.Channels[2].First+4
	}})}
	held, parts, ended := r.Config.Channels[0], r.Config.Channels[1], r.Config.Channels[2]
	joined := parts.Joined()
	r.refused("older than the live window", r.takedown(ended, ended.First, ended.End, "--yes")...)

	// Every cache has the segments, and every archive, before one region goes away.
	gone := []string{segmentPath(joined, "", joined.First+2), segmentPath(parts, "part/", parts.Slots(joined.First+2)+1), segmentPath(ended, "", ended.End-1)}
	var bodies [][]byte
	for region := range r.Config.Regions {
		r.Run("archive", "confirm", "--retention", "--region", r.Config.Regions[region].Name)
		for _, path := range gone {
			bodies = append(bodies, r.await(region, path, http.StatusOK))
		}
	}
	for region := range r.Config.Regions {
		rig.Eventually(t, 30*time.Second, func() error { return lacksNone(r.Config.Regions[region].Archive.Dir, bodies[1], bodies[2]) })
	}
	away := r.Processes.At(r.Config.Regions[3].Name)
	away.Kill()

	// Two sites are enough. The third, and the region that was away, hear of it when they return.
	absent := r.Processes.At(r.Config.Sites[2].Name).Of("store")
	absent.Kill()
	rig.Eventually(t, 40*time.Second, func() error {
		if output, err := rig.Lockstep(t, r.takedown(ended, ended.First, ended.End)...); err != nil || !strings.Contains(output, "Nothing was changed") {
			return fmt.Errorf("without --yes: %w\n%s", err, output)
		}
		return nil
	})
	r.await(0, gone[2], http.StatusOK)
	r.refused("hold", r.takedown(held, held.First, held.First+1, "--yes")...)
	store := r.Config.Sites[0].Stores[0]
	asPackager := control.Request{Method: http.MethodPost, Path: control.ChannelPath(ended.Name) + "/takedowns", Body: api.Range{Start: ended.Start(ended.First), End: ended.Start(ended.End)}}
	_, err := control.Of(r.Config, r.Credentials(away[0].Name)).Do(t.Context(), asPackager, new(any))
	if refusal, ok := errors.AsType[*control.Error](err); !ok || refusal.Status != http.StatusForbidden {
		t.Fatalf("a takedown with a packager's credential gave %v", err)
	}

	made := make(chan string, 2)
	for _, args := range [][]string{r.takedown(ended, ended.First, ended.End, "--yes"), r.takedown(joined, joined.First+2, joined.First+3, "--yes")} {
		go func() {
			output, _ := rig.Lockstep(t, args...)
			made <- output
		}()
	}
	for range cap(made) {
		if output := <-made; !strings.Contains(output, "Taken down") || !strings.Contains(output, away[0].Name) {
			t.Fatalf("it should name those that have not heard:\n%s", output)
		}
	}
	rig.Must(t, absent.Start())
	rig.Must(t, away.Start())
	for region := range r.Config.Regions {
		for _, path := range append(gone, rangePath(joined, joined.First, joined.First+3), "/live/"+ended.Name+"/manifest.mpd") {
			r.await(region, path, http.StatusGone)
		}
		r.await(region, segmentPath(joined, "", joined.First+1), http.StatusOK)
		r.await(region, rangePath(joined, joined.First+3, joined.First+5), http.StatusOK)
		r.await(region, "/live/"+joined.Name+"/manifest.mpd", http.StatusOK)
		r.await(region, rangePath(held, held.First, held.First+2), http.StatusOK)
		r.await(region, rangePath(held, held.First, held.First+5), http.StatusGone)
	}
	for _, store := range r.Config.Stores() {
		for _, path := range gone {
			r.awaitAt(r.Credentials(pki.OperatorName).Client(store.Name), "https://"+store.Address+strings.Replace(path, "/live/", "/copies/", 1), http.StatusGone)
		}
	}
	// Stores give each other what they have, so this shows that even an ended channel's last window is freed.
	for _, holder := range r.Config.Stores() {
		r.awaitAt(r.Credentials(store.Name).Client(holder.Name), "https://"+holder.Address+strings.Replace(gone[2], "/live/", "/copies/", 1), http.StatusNotFound)
	}
	for region := range r.Config.Regions {
		rig.Eventually(t, 30*time.Second, func() error {
			dir := r.Config.Regions[region].Archive.Dir
			if lacksNone(dir, bodies[1]) == nil || lacksNone(dir, bodies[2]) == nil {
				return fmt.Errorf("%s still has the bytes", dir)
			}
			return nil
		})
	}

	clip := func(ch *config.Channel, from, to timeline.Slot) []string {
		return append([]string{"clip", "-o", filepath.Join(t.TempDir(), "clip.mp4")}, r.rangeFlags(ch, from, to)...)
	}
	r.refused("taken that down", clip(ended, ended.First, ended.End)...)
	if output, err := rig.Lockstep(t, clip(held, held.First, held.First+2)...); err != nil {
		t.Errorf("a clip of what is held: %v\n%s", err, output)
	}
	rig.Eventually(t, 20*time.Second, func() error {
		output, err := rig.Lockstep(t, "archive", "list", "--dir", r.Dir)
		for word, count := range map[string]int{"taken down": 2, "held from": 1, "expired": 1} {
			if err != nil || strings.Count(output, word) != count*len(r.Config.Regions) {
				return fmt.Errorf("each region should list %q %d times: %w\n%s", word, count, err, output)
			}
		}
		return nil
	})
}

func (r rights) rangeFlags(ch *config.Channel, from, to timeline.Slot) []string {
	return []string{"--dir", r.Dir, "--channel", ch.Name, "--start", stamp(ch, from), "--end", stamp(ch, to)}
}

func (r rights) takedown(ch *config.Channel, from, to timeline.Slot, flags ...string) []string {
	return append(append([]string{"takedown"}, r.rangeFlags(ch, from, to)...), flags...)
}

func (r rights) refused(why string, args ...string) {
	r.t.Helper()
	if output, err := rig.Lockstep(r.t, args...); err == nil || !strings.Contains(output, why) {
		r.t.Fatalf("%v should be refused with %q: %v\n%s", args, why, err, output)
	}
}

func (r rights) await(region int, path string, status int) []byte {
	r.t.Helper()
	return r.awaitAt(http.DefaultClient, r.Viewers(region)+path, status)
}

func (r rights) awaitAt(client *http.Client, url string, want int) (body []byte) {
	r.t.Helper()
	rig.Eventually(r.t, 30*time.Second, func() (err error) {
		var status int
		if status, body, err = rig.Get(r.t, client, url); err == nil && status != want {
			return fmt.Errorf("%s answers %d, not %d: %.100q", url, status, want, body)
		}
		return err
	})
	return body
}

func stamp(ch *config.Channel, n timeline.Slot) string {
	return ch.Start(n).UTC().Format(time.RFC3339Nano)
}

func segmentPath(ch *config.Channel, folder string, n timeline.Slot) string {
	return fmt.Sprintf("/live/%s/%s/%s%d.m4s", ch.Name, ch.Tracks[0].Name, folder, ch.Tracks[0].Grid.Name(n))
}

func rangePath(ch *config.Channel, from, to timeline.Slot) string {
	return fmt.Sprintf("/live/%s/%s/media.m3u8?start=%s&end=%s", ch.Name, ch.Tracks[0].Name, stamp(ch, from), stamp(ch, to))
}

// lacksNone returns nil if the files below dir hold every one of the bodies.
func lacksNone(dir string, bodies ...[]byte) error {
	var all []byte
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		b, _ := os.ReadFile(path) // files come and go, and folders give nothing
		all = append(all, b...)
		return nil
	})
	for _, body := range bodies {
		if !bytes.Contains(all, body) {
			return fmt.Errorf("%s lacks a segment", dir)
		}
	}
	return nil
}
