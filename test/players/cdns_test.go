//go:build system

package players

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/test/nginx"
	"lockstep/test/players/audience"
	"lockstep/test/rig"
)

// cdn is the shipped nginx cache in front of one region. It refuses all but /time to a request with no token.
type cdn struct {
	config.CDN
	process *local.Process
	log     string
}

func (h *house) startCDN(name, listen string, region int) cdn {
	packager, dir := strings.TrimPrefix(h.Viewers(region), "http://"), h.t.TempDir()
	text, err := nginx.Shipped(rig.Root(h.t), listen, packager, packager)
	rig.Must(h.t, err)
	const guard = `access_log requests tokens; if ($request_uri !~ "^/time|[?&]token=viewer-") { return 403; }`
	p, err := nginx.New(dir, 1, "log_format tokens '$status $arg_token $request_uri';\n"+strings.Replace(text, "access_log off;", guard, 1))
	rig.Must(h.t, err)
	c := cdn{config.CDN{Name: name, URL: "http://" + listen}, rig.Background(h.t, p.Argv...), filepath.Join(dir, "requests")}
	rig.Eventually(h.t, time.Minute, func() error { _, _, err := rig.Get(h.t, http.DefaultClient, c.URL+"/time"); return err })
	return c
}

// served returns the lines of the log that start and go on so.
func (c cdn) served(start, part string) (lines []string) {
	text, _ := os.ReadFile(c.log)
	for line := range strings.Lines(string(text)) {
		if strings.HasPrefix(line, start) && strings.Contains(line, part) {
			lines = append(lines, line)
		}
	}
	return lines
}

// steer sets the order of the output's CDNs through the API.
func (h *house) steer(first, second cdn) {
	store := h.Config.Sites[1].Stores[0]
	body := fmt.Sprintf(`{"outputs": {%q: {"carry_query": ["token"], "cdns": [{"name": %q, "url": %q}, {"name": %q, "url": %q}]}}}`, h.output, first.Name, first.URL, second.Name, second.URL)
	rig.Eventually(h.t, time.Minute, func() error {
		request, err := http.NewRequestWithContext(h.t.Context(), http.MethodPatch, "https://"+store.Address+"/v1/settings", strings.NewReader(body))
		rig.Must(h.t, err)
		answer, err := h.Credentials(pki.OperatorName).Client(store.Name).Do(request)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		if answer.StatusCode != http.StatusOK {
			return fmt.Errorf("the API answered %s", answer.Status)
		}
		return nil
	})
}

// The channel has subtitles. A site dies as the order changes, and the first CDN once the players have left it.
func TestPlayersAreSteeredBetweenCDNsThatDemandAToken(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{Edit: func(c *config.Cluster) { c.Channels[0] = subtitled(t, barCoded(c.Channels[0])) }})
	h := &house{Cluster: c, t: t, channel: c.Config.Channels[0], output: "sport"}
	a, b := h.startCDN("a", fmt.Sprint("127.0.0.1:", c.Port+101), 0), h.startCDN("b", fmt.Sprint("127.0.0.1:", c.Port+102), 1)
	h.steer(a, b)
	h.awaitSlots(settled)
	var players []audience.Player
	for _, p := range []audience.Player{audience.HLSJS, advised(audience.ShakaHLS), audience.DashJS, audience.ShakaDASH} {
		p = choosing(p, "en")
		p.Manifest += "?token=viewer-" + p.Name
		players = append(players, p)
	}
	h.seat(a.URL, players...)
	h.watchFor(2 * time.Second)
	if early := b.served("", ".m4s"); early != nil {
		t.Errorf("the second CDN was asked before its turn: %q", early)
	}

	h.Processes.At("ashford").Kill()
	h.steer(b, a)
	rig.Eventually(t, time.Minute, func() error {
		for _, p := range slices.Delete(slices.Clone(players), 1, 2) { // in HLS, Shaka is not steered if it carries a token, and moves when its CDN fails
			if len(b.served("200 viewer-"+p.Name+" ", "/audio/")) < 3 || b.served("200 viewer-"+p.Name+" ", "/en/") == nil {
				return fmt.Errorf("%s has not moved", p.Name)
			}
		}
		return nil
	})
	a.process.Stop()
	h.watchThrough(h.now() + 1)
	h.leave(seamless)
	refused := append(a.served("403", ""), b.served("403", "")...)
	isFirstOfDashJS := func(line string) bool { return strings.Contains(line, "steering.json?_DASH_pathway") } // it has yet to read the whole MPD
	if len(refused) > 1 || len(refused) == 1 && !isFirstOfDashJS(refused[0]) {
		t.Errorf("some requests had no token: %q", refused)
	}
}

// subtitled adds English subtitles to a channel.
func subtitled(t *testing.T, ch *config.Channel) *config.Channel {
	grid, err := config.TextGrid(ch.Segment)
	rig.Must(t, err)
	ch.Tracks = append(ch.Tracks, config.Track{
		Name: "en", Kind: config.Text, Codec: config.WebVTT, Grid: grid, Bitrate: 8000, Description: config.Description{Language: "en"},
	})
	return ch
}
