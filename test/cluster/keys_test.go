//go:build system

package cluster

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/archive/object"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protect/cpix"
	"lockstep/internal/protect/spekemock"
	"lockstep/internal/protect/wrapping"
	"lockstep/test/rig"
)

func TestAChannelWhoseFirstKeyIsLateLosesNothingAndIsRebuiltFromOneArchive(t *testing.T) {
	t.Parallel()
	var secrets sync.Map
	mock := &spekemock.Server{Edit: func(answer *cpix.Document) {
		for _, k := range answer.Keys {
			secrets.Store(k.Value, nil)
		}
	}}
	server, endSilence := httptest.NewServer(mock), sync.OnceFunc(mock.Silence())
	defer server.Close()
	defer endSilence()
	c := rig.New(t, rig.Options{Edit: func(c *config.Cluster) {
		c.Window, c.ArchiveSpan = config.MinWindow, 2
		c.KeyServers = map[string]config.KeyServer{"drm": {SPEKE: server.URL, Systems: []config.DRM{config.Widevine, config.FairPlay}}}
		ch := c.Channels[0]
		start := ch.Start(ch.First)
		ch.Segment, ch.Protect = timeline.NewRatio(1, 1), config.Protection{Keys: "drm", Rotate: 3 * time.Second}
		ch.First = ch.SlotFrom(start)
	}})
	rig.Must(t, c.Processes.Start())
	ch := c.Config.Channels[0]

	awaitStatus(t, c, "it has no key yet")
	from := ch.SlotAt(time.Now()) + 2 // by when every encoder has joined
	time.Sleep(time.Until(ch.Start(from + c.Config.Window + 2)))
	early, err := fetch(t, http.DefaultClient, trackURL(c.Viewers(0), ch, "audio")+"media.m3u8")
	if err == nil {
		t.Errorf("with no key, it lists:\n%s", early)
	}
	endSilence()
	to := object.SpanEnd(ch, c.Config.ArchiveSpan, ch.SlotAt(time.Now())+4, 1)
	bodies := recordingOf(t, c.Viewers(0), ch, from, to)

	server.Close()
	rig.Eventually(t, time.Minute, func() error {
		_, err := os.Stat(filepath.Join(c.Config.Regions[0].Archive.Dir, object.Indexes(ch).Key(to)))
		return err
	})
	rebuildFromFirstArchive(t, c)
	for url, before := range bodies {
		rig.Eventually(t, 30*time.Second, func() error {
			after, err := fetch(t, http.DefaultClient, url)
			if err != nil || !bytes.Equal(after, before) {
				return fmt.Errorf("%s has another body: %w", url, err)
			}
			return nil
		})
	}
	now := ch.SlotAt(time.Now()) + 1
	listed(t, c.Viewers(0), ch, "audio", now, now+1) // with the archive's last keys
	awaitStatus(t, c, "the last ones go on; key server drm: it cannot be reached")
	rig.Must(t, os.WriteFile(filepath.Join(c.Config.Credentials, wrapping.FileName), bytes.Repeat([]byte("7"), 64), 0o600))
	awaitStatus(t, c, "north-packager-1 serves no media: the wrapping key is wrong")
	c.Processes.Kill()
	expectNoSecretIn(t, c.Dir, &secrets)
}

func awaitStatus(t *testing.T, c *rig.Cluster, words string) {
	t.Helper()
	rig.Eventually(t, 30*time.Second, func() error {
		output, _ := rig.Lockstep(t, "status", "--dir", c.Dir) // it fails while anything is wrong
		if !strings.Contains(output, words) {
			return fmt.Errorf("status does not say %q:\n%s", words, output)
		}
		return nil
	})
}

// recordingOf returns the segments of two tracks' slots [from, to) by their URLs. Each must be there, and be encrypted.
func recordingOf(t *testing.T, viewers string, ch *config.Channel, from, to timeline.Slot) map[string][]byte {
	bodies := map[string][]byte{}
	for _, track := range []string{"audio", "180p"} {
		for n, e := range listed(t, viewers, ch, track, from, to) {
			url := trackURL(viewers, ch, track) + e.uri
			bodies[url] = mustFetch(t, http.DefaultClient, url)
			if !bytes.Contains(bodies[url], []byte("seig")) {
				t.Errorf("slot %d of %s is clear", n, track)
			}
		}
	}
	return bodies
}

func rebuildFromFirstArchive(t *testing.T, c *rig.Cluster) {
	lost := slices.Concat(c.Processes.Of("store"), c.Processes.Of("packager"))
	lost.Kill()
	for _, p := range lost {
		rig.Must(t, os.RemoveAll(p.Data))
	}
	var others []string
	for _, region := range c.Config.Regions[1:] {
		rig.Must(t, os.RemoveAll(region.Archive.Dir))
		others = append(others, region.Name)
	}
	rig.Must(t, lost.Start())
	rig.Eventually(t, 20*time.Second, func() error {
		output, _ := rig.Lockstep(t, "recover", "--dir", c.Dir)
		if strings.Count(output, "forgot, and is waiting") != 3 || !strings.Contains(output, "control log: it has no quorum") {
			return fmt.Errorf("not every node is back:\n%s", output)
		}
		return nil
	})
	c.Run("recover", "--yes", "--without", strings.Join(others, ","))
}

// expectNoSecretIn looks through logs, stores' folders and archives for keys, which secrets has in base64.
func expectNoSecretIn(t *testing.T, dir string, secrets *sync.Map) {
	rig.Must(t, filepath.WalkDir(dir, func(path string, file fs.DirEntry, err error) error {
		if err != nil || !file.Type().IsRegular() || filepath.Base(filepath.Dir(path)) == "media" {
			return err
		}
		text, err := os.ReadFile(path)
		for secret := range secrets.Range {
			key, _ := base64.StdEncoding.DecodeString(secret.(string))
			if bytes.Contains(text, key) || bytes.Contains(text, []byte(secret.(string))) || bytes.Contains(text, hex.AppendEncode(nil, key)) {
				t.Errorf("%s has a key in the clear", path)
			}
		}
		return err
	}))
}
