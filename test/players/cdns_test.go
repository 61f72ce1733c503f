//go:build system

package players

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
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

// cdn is the shipped nginx cache in front of one region. It demands a token, except for /time and the output named open.
type cdn struct {
	config.CDN
	process *local.Process
	log     string
}

func (h *house) startCDN(name, listen string, region int) cdn {
	packager, dir := strings.TrimPrefix(h.Viewers(region), "http://"), h.t.TempDir()
	text, err := nginx.Shipped(rig.Root(h.t), listen, packager, packager)
	rig.Must(h.t, err)
	const guard = `access_log requests tokens; if ($request_uri !~ "^/time|^/out/open/|[?&]token=viewer-") { return 403; }`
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

// steer sets the order of both outputs' CDNs through the API.
func (h *house) steer(first, second cdn) {
	store := h.Config.Sites[1].Stores[0]
	cdns := fmt.Sprintf(`"cdns": [{"name": %q, "url": %q}, {"name": %q, "url": %q}]`, first.Name, first.URL, second.Name, second.URL)
	body := fmt.Sprintf(`{"outputs": {"sport": {"carry_query": ["token"], %s}, "open": {%[1]s}}}`, cdns)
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
	withToken := func(p audience.Player) audience.Player {
		p = choosing(p, "en")
		p.Manifest += "?token=viewer-" + p.Name
		return p
	}
	unsteered, open := *h, *h // in HLS, Shaka either carries a token or is steered
	open.output = "open"
	h.seat(a.URL, withToken(audience.HLSJS), withToken(audience.DashJS), withToken(audience.ShakaDASH))
	open.seat(a.URL, choosing(audience.ShakaHLS, "en"))
	unsteered.seat(a.URL, withToken(audience.ShakaHLS))
	unsteered.watchFor(2 * time.Second)
	unsteered.leave(seamless)
	if early := b.served("", ".m4s"); early != nil {
		t.Errorf("the second CDN was asked before its turn: %q", early)
	}

	h.Processes.At("ashford").Kill()
	h.steer(b, a)
	rig.Eventually(t, time.Minute, func() error {
		for _, p := range h.players {
			if start := "200 viewer-" + p.Name + " "; len(b.served(start, "/audio/")) < 3 || b.served(start, "/en/") == nil {
				return fmt.Errorf("%s has not moved", p.Name)
			}
		}
		if len(b.served("200 - /out/open/", "/audio/")) < 3 || b.served("200 - /out/open/", ".vtt") == nil {
			return errors.New("in HLS, Shaka has not moved")
		}
		return nil
	})
	a.process.Stop()
	h.watchThrough(h.now() + 1)
	open.leave(seamless)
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
