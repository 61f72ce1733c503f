//go:build system

package cache

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/verify/judge"
	"lockstep/test/rig"
)

func (s *stage) expect(status int, url, secret string) error {
	request, err := http.NewRequestWithContext(s.Context(), http.MethodGet, url, nil)
	rig.Must(s, err)
	request.Header.Set("Lockstep-CDN-Secret", secret)
	response, err := s.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != status {
		return fmt.Errorf("%s with %q answered %d, want %d", url, secret, response.StatusCode, status)
	}
	return nil
}

func TestACDNsSecretRotatesBehindTheCacheWithNoFailedRequest(t *testing.T) {
	s := newStage(t, 0)
	write := func(text string) {
		rig.Must(t, os.WriteFile(filepath.Join(s.cluster.Dir, "uk.secrets"), []byte(text), 0o600))
	}
	write("old\n")
	s.cluster.Change(func(c *config.Cluster) {
		c.Outputs = []config.Output{{Name: config.LiveOutput}, {Name: "uk", SecretsFile: "uk.secrets"}}
	})
	c := s.shipped(1, 2)
	uk := func(path string) string { return c.url + strings.Replace(path, "/live/", "/out/uk/", 1) }
	rig.Eventually(t, 10*time.Second, func() error { return s.expect(200, uk(s.playlist), "old") })
	paths := []string{s.playlist, strings.Replace(s.playlist, "media.m3u8", "init.mp4", 1)}

	var shown atomic.Value
	shown.Store("old")
	write("old\nnew\n")
	time.AfterFunc(5*time.Second, func() { shown.Store("new") })
	s.crowd(8, 6*time.Second, func(viewer int) error {
		path := paths[viewer%2]
		switch viewer / 2 {
		case 0:
			return s.expect(200, c.url+path, "")
		case 1:
			return s.expect(403, uk(path), "")
		}
		return s.expect(200, uk(path), shown.Load().(string))
	})
	write("new\n")
	s.crowd(2, 5*time.Second, func(viewer int) error { return s.expect(200, uk(paths[viewer]), "new") })
	rig.Must(t, s.expect(403, uk(s.playlist), "old"))
	rig.Must(t, s.expect(403, uk(paths[1]), "old"))
}

func TestOutputsKeepThePromisesThroughAStoresDeath(t *testing.T) {
	t.Parallel()
	small, err := config.ParseFilter("video_height:0-200")
	rig.Must(t, err)
	c := rig.Start(t, rig.Options{Channels: 2, Differ: true, Edit: func(c *config.Cluster) {
		c.Window, c.ArchiveSpan = config.MinWindow, 2
		c.Outputs = []config.Output{{Name: "late", Filter: small, Delay: 4 * time.Second}, {Name: config.LiveOutput}, {Name: "long", Filter: small, Window: 14 * time.Second}}
		c.Channels[1], err = c.Channels[1].InParts(timeline.NewRatio(1, 2))
		rig.Must(t, err)
	}})
	late, long := c.WatchOutput(c.Config, "late"), c.WatchOutput(c.Config, "long")
	time.Sleep(9 * time.Second)
	site := c.Config.Sites[0]
	outage := judge.Outage{Part: judge.Store, Place: site.Name, Window: judge.Window{From: time.Now(), To: time.Now().Add(time.Hour)}}
	store := c.Processes.Named(site.Stores[0].Name)
	store.Kill()
	time.Sleep(9 * time.Second)
	rig.Must(t, store.Start())
	time.Sleep(4 * time.Second)
	for _, report := range []*judge.Report{late(outage), long(outage)} {
		if report.Seen.Slots < 30 || report.Seen.Segments < 30 {
			t.Errorf("too little was seen:\n%s", report)
		}
	}
}
