//go:build system

package drills

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/verify/judge"
	"lockstep/test/rig"
)

// A tamperer changes one region's answer on its way to viewers.
type tamperer func(r *http.Response, body []byte) []byte

func forFiles(suffix string, tamper tamperer) tamperer {
	return func(r *http.Response, body []byte) []byte {
		if r.StatusCode != http.StatusOK || !strings.HasSuffix(r.Request.URL.Path, suffix) {
			return body
		}
		return tamper(r, body)
	}
}

func replacing(pattern, with string) tamperer {
	return forFiles("media.m3u8", func(_ *http.Response, body []byte) []byte {
		return regexp.MustCompile(pattern).ReplaceAll(body, []byte(with))
	})
}

// staleFor is a cache that keeps the first playlist that it sees, for the requests that it applies to.
func staleFor(applies func(*http.Request) bool) tamperer {
	var first sync.Map
	return forFiles("media.m3u8", func(r *http.Response, body []byte) []byte {
		if kept, _ := first.LoadOrStore(r.Request.URL.Path, body); applies(r.Request) {
			return kept.([]byte)
		}
		return body
	})
}

// behind puts a tampering proxy in front of a packager.
func behind(t *testing.T, p *config.Packager, tamper tamperer) {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: p.Viewers})
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(r *http.Response) error {
		body, err := io.ReadAll(r.Body)
		body = tamper(r, body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		r.Header.Set("Content-Length", strconv.Itoa(len(body)))
		return err
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	p.Viewers = server.Listener.Addr().String()
}

// check runs `lockstep check` on a view of the cluster, and returns its report and whether it passed.
func check(t *testing.T, c *rig.Cluster, edit func(*config.Cluster)) (report judge.Report, passed bool) {
	view, err := config.Load(c.File)
	rig.Must(t, err)
	edit(view)
	file, reportFile := filepath.Join(t.TempDir(), "cluster.yaml"), filepath.Join(t.TempDir(), "report.json")
	_, err = local.Save(file, view)
	rig.Must(t, err)
	output, verdict := rig.Lockstep(t, "check", "--config", file, "--for", "12s", "--hops", "1", "--report", reportFile)
	t.Log(output)
	readJSON(t, reportFile, &report)
	return report, verdict == nil
}

func readJSON(t *testing.T, path string, into any) {
	text, err := os.ReadFile(path)
	rig.Must(t, err)
	rig.Must(t, json.Unmarshal(text, into))
}

func TestCheckCatchesWhatIsDoneToARealCluster(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{Channels: 2})
	var cases sync.WaitGroup
	defer cases.Wait()
	expect := func(name string, kind judge.Kind, edit func(*testing.T, *config.Cluster)) {
		cases.Go(func() {
			t.Run(name, func(t *testing.T) {
				report, passed := check(t, c, func(view *config.Cluster) { edit(t, view) })
				if passed != (kind == "") || kind != "" && report.ByKind[kind] == 0 || report.Seen.Slots == 0 {
					t.Errorf("passed: %v, with %v; want %q", passed, report.ByKind, kind)
				}
			})
		})
	}
	everywhere := func(tamper tamperer) func(*testing.T, *config.Cluster) {
		return func(t *testing.T, view *config.Cluster) {
			for _, region := range view.Regions {
				behind(t, &region.Packagers[0], tamper)
			}
		}
	}
	inOneRegion := func(tamper tamperer) func(*testing.T, *config.Cluster) {
		return func(t *testing.T, view *config.Cluster) { behind(t, &view.Regions[0].Packagers[0], tamper) }
	}

	expect("nothing", "", everywhere(func(_ *http.Response, body []byte) []byte { return body }))
	expect("flat lengths", judge.WrongLength, everywhere(replacing(`#EXTINF:[0-9.]+`, "#EXTINF:2.000")))
	expect("cut-off segments", judge.WrongLength, everywhere(forFiles(".m4s", func(_ *http.Response, body []byte) []byte { return body[:len(body)-1] })))
	expect("gaps for media", judge.AvoidableGap, everywhere(replacing(`#EXTINF`, "#EXT-X-GAP\n#EXTINF")))
	expect("half a playlist", judge.Malformed, inOneRegion(replacing(`\.m4s\n$`, "")))
	expect("a flipped bit", judge.Different, inOneRegion(forFiles(".m4s", func(_ *http.Response, body []byte) []byte {
		body[len(body)-1] ^= 1
		return body
	})))
	expect("segments not found", judge.Unfetchable, inOneRegion(forFiles(".m4s", func(r *http.Response, _ []byte) []byte {
		r.StatusCode = http.StatusNotFound
		return nil
	})))
	expect("a stuck region", judge.Late, inOneRegion(staleFor(func(*http.Request) bool { return true })))
	since := time.Now()
	expect("a cache that outlives its lease", judge.Backwards, everywhere(staleFor(func(r *http.Request) bool {
		return r.URL.RawQuery == "" && time.Since(since) > 4*time.Second
	})))
	expect("two sites with nothing on disk", judge.Unsaved, func(t *testing.T, view *config.Cluster) {
		for _, site := range view.Sites[1:] {
			store := &site.Stores[0]
			server := httptest.NewUnstartedServer(http.NotFoundHandler())
			server.Listener = tls.NewListener(server.Listener, c.Credentials(store.Name).ServerTLS())
			server.Start()
			t.Cleanup(server.Close)
			store.Address = server.Listener.Addr().String()
		}
	})
}
