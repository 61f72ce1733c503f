//go:build system

package cluster

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

// A recording's URLs keep their bytes when its channel leaves every node's share, and when every member is then lost too.
func TestAnArchivedChannelIsServedAsBefore(t *testing.T) {
	t.Parallel()
	c := operate(t, rig.Start(t, rig.Options{Channels: 2, Size: local.Size{Groups: 2}, Edit: shortMemory}))
	// Its end is set once it is on air, since on a busy machine its first slots may pass before any encoder runs.
	c.Change(func(next *config.Cluster) { next.Channels[1].End = next.Channels[1].SlotFrom(soon()) })
	ch := c.Config.Channels[1]
	folder, whole := "/live/"+ch.Name+"/", "?start="+ch.Start(ch.First).UTC().Format(time.RFC3339)
	paths := []string{"master.m3u8", "manifest.mpd" + whole, "audio/media.m3u8", "audio/media.m3u8" + whole, "audio/init.mp4"}
	time.Sleep(time.Until(ch.Start(ch.End)))
	for _, entry := range listed(t, c.Viewers(0), ch, "audio", ch.End-2, ch.End) {
		paths = append(paths, "audio/"+entry.uri)
	}
	time.Sleep(time.Until(ch.Start(ch.End).Add(c.Config.Retention - 3*time.Second)))
	published := map[string][]byte{}
	for _, path := range paths {
		published[path] = mustFetch(t, http.DefaultClient, c.Viewers(0)+folder+path)
	}
	expect := func(when string, region config.Region, ofUnknown int) {
		t.Helper()
		for _, p := range region.Packagers {
			for _, path := range paths {
				if got := mustFetch(t, http.DefaultClient, p.ViewerURL()+folder+path); !bytes.Equal(got, published[path]) {
					t.Errorf("%s, %s has %s as\n%.2000q\nand not\n%.2000q", when, p.Name, path, got, published[path])
				}
			}
			status, _, err := rig.Get(t, http.DefaultClient, p.ViewerURL()+"/live/unknown/master.m3u8")
			if status != ofUnknown {
				t.Errorf("%s, %s answers %d for an unknown name: %v", when, p.Name, status, err)
			}
		}
	}

	rig.Eventually(t, time.Minute, func() error {
		if archived := c.Run("channel", "list", "--stage", "archived"); !strings.Contains(archived, ch.Name) {
			return fmt.Errorf("the archived channels are:\n%s", archived)
		}
		return nil
	})
	time.Sleep(time.Second)
	expect("once it is archived", c.Config.Regions[0], http.StatusNotFound)
	c.Processes.Of("store").Kill()
	expect("with no member", c.Config.Regions[1], http.StatusServiceUnavailable)
}
