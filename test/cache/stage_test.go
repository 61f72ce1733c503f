//go:build system

// Package cache tests the shipped nginx configuration in front of real packagers.
package cache

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/verify/drill/relay"
	"lockstep/internal/verify/judge/parse"
	"lockstep/test/nginx"
	"lockstep/test/rig"
)

// stage is a cluster of one channel whose first region reaches the stores over a path of its own.
type stage struct {
	*testing.T
	cluster  *rig.Cluster
	ch       *config.Channel
	path     *relay.Path
	playlist string
	client   *http.Client
	caches   int
}

func newStage(t *testing.T, oneWay time.Duration) *stage {
	t.Parallel()
	c := rig.New(t, rig.Options{})
	s := &stage{T: t, cluster: c, ch: c.Config.Channels[0], path: relay.NewPath(oneWay, 1)}
	s.playlist = fmt.Sprintf("/live/%s/%s/media.m3u8", s.ch.Name, s.ch.Tracks[0].Name)
	s.client = &http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 1000}}

	relayed, err := config.Load(c.File)
	rig.Must(t, err)
	for _, site := range relayed.Sites {
		for i := range site.Stores {
			site.Stores[i].Address, err = relay.Listen(t.Context(), site.Stores[i].Address, s.path, s.path)
			rig.Must(t, err)
		}
	}
	file := filepath.Join(c.Dir, "relayed.yaml")
	_, err = local.Save(file, relayed)
	rig.Must(t, err)
	argv := c.Processes.Named(s.packager(0).Name).Argv
	argv[slices.Index(argv, c.File)] = file
	rig.Must(t, c.Processes.Start())
	c.AwaitLive()
	return s
}

func (s *stage) packager(region int) config.Packager {
	return s.cluster.Config.Regions[region].Packagers[0]
}

// cache is one nginx.
type cache struct{ url, log string }

// shipped starts the shipped configuration in front of one region, with another as its backup.
func (s *stage) shipped(region, backup int) cache {
	return s.shippedBefore(s.packager(region).Viewers, s.packager(backup).Viewers)
}

func (s *stage) shippedBefore(upstream, backup string) cache {
	return s.start(func(listen string) string {
		text, err := nginx.Shipped(rig.Root(s), listen, upstream, backup)
		rig.Must(s, err)
		return "log_format origin '$request_uri $upstream_addr';\n" + strings.Replace(text, "access_log off;", "access_log requests origin;", 1)
	})
}

func (s *stage) start(configure func(listen string) string) cache {
	s.caches++
	dir, listen := s.TempDir(), fmt.Sprint("127.0.0.1:", s.cluster.Port+100+s.caches)
	p, err := nginx.New(dir, 2, configure(listen))
	rig.Must(s, err)
	rig.Background(s, p.Argv...)
	c := cache{"http://" + listen, filepath.Join(dir, "requests")}
	rig.Eventually(s, 10*time.Second, func() error {
		_, _, err := rig.Get(s, s.client, c.url+"/time")
		return err
	})
	return c
}

// originRequests counts, for each URL, the requests that a cache has passed on to a packager.
func (s *stage) originRequests(c cache) (counts map[string]int, all int) {
	text, err := os.ReadFile(c.log)
	rig.Must(s, err)
	counts = map[string]int{}
	for line := range bytes.Lines(text) {
		if target, upstream, _ := strings.Cut(string(line), " "); upstream != "-\n" {
			counts[target]++
		}
		all++
	}
	return counts, all
}

func (s *stage) get(url string) ([]byte, error) {
	status, body, err := rig.Get(s, s.client, url)
	if err == nil && status != http.StatusOK {
		err = fmt.Errorf("%s: %d %s", url, status, body)
	}
	return body, err
}

// edge returns the newest slot in the playlist at a URL.
func (s *stage) edge(url string) (timeline.Slot, error) {
	body, err := s.get(url)
	if err != nil {
		return 0, err
	}
	entries, err := parse.HLS(body)
	if err != nil || len(entries) == 0 {
		return 0, fmt.Errorf("%s lists nothing: %w", url, err)
	}
	return entries[len(entries)-1].Slot, nil
}

func (s *stage) reload(n timeline.Slot) string { return fmt.Sprint(s.playlist, "?_HLS_msn=", n) }

func (s *stage) segment(n timeline.Slot) string {
	return fmt.Sprintf("/live/%s/%s/%d.m4s", s.ch.Name, s.ch.Tracks[0].Name, s.ch.Tracks[0].Grid.Name(n))
}
