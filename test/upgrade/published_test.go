//go:build system

package upgrade_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

// published is all that recordings have listed so far, on every output.
type published struct {
	running
	from   int64             // the first slot that add has yet to read
	bodies map[string]string // by path: a manifest's text, or the digest of anything else
}

var links = regexp.MustCompile(`(?m)^([^#\n].*)$|^#EXT-X-(?:MAP|MEDIA|KEY):.*URI="([^":]+)"`)

// add reads the channels' recordings up to now. The first one numbers the slots.
func (p *published) add(channels ...*config.Channel) {
	p.t.Helper()
	to := max(channels[0].SlotAt(time.Now()), p.from+1)
	for _, ch := range channels {
		for _, folder := range []string{"/live/", "/out/" + p.Config.Outputs[0].Name + "/"} {
			had := len(p.bodies)
			master := fmt.Sprintf("%s%s/master.m3u8?start=%d&end=%d", folder, ch.Name, channels[0].Start(p.from).Unix(), channels[0].Start(to).Unix())
			p.follow(master, p.read(0, master))
			for _, whole := range []string{master, strings.Replace(master, "master.m3u8", "manifest.mpd", 1)} {
				p.bodies[whole] = p.read(0, whole)
			}
			if len(p.bodies) < had+2*len(ch.Tracks) {
				p.t.Fatalf("%s leads to only %d files", master, len(p.bodies)-had)
			}
		}
	}
	p.from = to
}

func (p *published) follow(path, playlist string) {
	p.t.Helper()
	base, err := url.Parse(path)
	rig.Must(p.t, err)
	for _, link := range links.FindAllStringSubmatch(playlist, -1) {
		target, err := base.Parse(link[1] + link[2])
		rig.Must(p.t, err)
		if next := target.RequestURI(); p.bodies[next] == "" {
			p.bodies[next] = p.read(0, next)
			p.follow(next, p.bodies[next])
		}
	}
}

// read waits for a region to answer, and for a manifest to be whole.
func (p *published) read(region int, path string) (text string) {
	p.t.Helper()
	rig.Eventually(p.t, 20*time.Second, func() error {
		status, body, err := rig.Get(p.t, http.DefaultClient, p.Viewers(region)+path)
		text = string(body)
		grows := strings.Contains(path, "media.m3u8") && !strings.Contains(text, "#EXT-X-ENDLIST") || strings.Contains(text, `type="dynamic"`)
		if err == nil && (status != http.StatusOK || grows) {
			return fmt.Errorf("region %d answers %s with %d %.300q", region, path, status, body)
		}
		return err
	})
	if strings.Contains(path, ".m3u8") || strings.Contains(path, ".mpd") {
		return text
	}
	return fmt.Sprintf("#%x", sha256.Sum256([]byte(text)))
}

func (p *published) expectUnchanged() {
	p.t.Helper()
	for region := range p.Config.Regions {
		for path, was := range p.bodies {
			if is := p.read(region, path); is != was {
				p.t.Fatalf("region %d answers %s with\n%s\nand it was\n%s", region, path, is, was)
			}
		}
	}
	p.t.Logf("%d files are unchanged", len(p.bodies))
}
