//go:build system

package players

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/protect/cpix"
	"lockstep/internal/protect/spekemock"
	"lockstep/test/openbug"
	"lockstep/test/players/audience"
	"lockstep/test/rig"
)

const rotation = 6 * time.Second

// licensed gives a player the settings of docs/protection.md, for a Clear Key licence server.
func licensed(p audience.Player, server string) audience.Player {
	p.Licences = server
	if p.Library == "hlsjs" {
		p.Manifest += "?keyformat=clearkey"
	}
	return p
}

// watchFor returns once every player has shown so much more, and has decoded sound in its last second.
func (h *house) watchFor(length time.Duration) {
	h.t.Helper()
	moved := fmt.Sprintf("record.pictures.at(-1)?.time - record.pictures.find(p => p.at >= %d)?.time >= %v", time.Now().UnixMilli(), length.Seconds())
	h.each(func(ctx context.Context, v *audience.Viewer) error {
		return v.Until(ctx, moved+" && record.playhead.at(-1).sound > record.playhead.at(-20).sound")
	})
}

// vendor stands for a DRM's two servers. Each of its keys is equal to its own id.
func vendor(t *testing.T) (keys *httptest.Server, licences string) {
	keys = httptest.NewServer(&spekemock.Server{Edit: func(d *cpix.Document) {
		for i, key := range d.Keys {
			id := uuid.MustParse(key.ID)
			d.Keys[i].Value = base64.StdEncoding.EncodeToString(id[:])
		}
	}})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Access-Control-Allow-Headers", "*")
		var request struct{ Kids []string }
		_ = json.NewDecoder(r.Body).Decode(&request) // a preflight has no body
		var answer []map[string]string
		for _, id := range request.Kids {
			answer = append(answer, map[string]string{"kty": "oct", "kid": id, "k": id})
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"keys": answer})
	}))
	t.Cleanup(keys.Close)
	t.Cleanup(server.Close)
	return keys, server.URL
}

func TestProtectedChannelsPlayThroughRotationsAndFaults(t *testing.T) {
	t.Parallel()
	keyServer, vendorLicences := vendor(t)
	front := httptest.NewUnstartedServer(nil)
	c := rig.Start(t, rig.Options{Channels: 2, Differ: true, Edit: func(c *config.Cluster) {
		whole := dealt(barCoded(c.Channels[0]))
		parts, err := whole.InParts(timeline.NewRatio(1, 2))
		rig.Must(t, err)
		parts.Name, parts.Protect = "parts", config.Protection{Keys: config.BuiltInKeys, Rotate: rotation}
		whole.Protect = config.Protection{Keys: "vendor", Rotate: rotation}
		c.Channels = []*config.Channel{parts, whole}
		c.KeyServers = map[string]config.KeyServer{"vendor": {SPEKE: keyServer.URL, Systems: []config.DRM{config.ClearKey}}}
		for i := range c.Regions {
			c.Regions[i].URL = "" // the front chooses the region
		}
		c.Regions[0].URL = "http://" + front.Listener.Addr().String() // rotating built-in keys need one
	}})
	var requests atomic.Int64
	front.Config.Handler = &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			region, _ := url.Parse(c.Viewers(int(requests.Add(1)) % len(c.Config.Regions)))
			r.SetURL(region)
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	}
	front.Start()
	t.Cleanup(front.Close)
	parts, whole := &house{Cluster: c, t: t, channel: c.Config.Channels[0]}, &house{Cluster: c, t: t, channel: c.Config.Channels[1]}
	keyServer.Close() // stores have fetched the keys of the next half minute
	whole.awaitSlots(settled)
	own := parts.folder(front.URL) + "licence"
	whole.seat(front.URL, licensed(audience.HLSJS, vendorLicences), licensed(audience.DashJS, vendorLicences), licensed(audience.ShakaDASH, vendorLicences))
	parts.seat(front.URL, licensed(audience.DashJS, own), licensed(audience.ShakaDASH, own))
	parts.seat(front.URL, licensed(audience.HLSJS, own), audience.ShakaHLS)

	parts.watchFor(2 * time.Second)
	c.Processes.At("ashford").Kill()
	parts.watchFor(4 * rotation)
	whole.leave(seamless)
	parts.leave(func(p audience.Player, e audience.Experience) error {
		if strings.Contains(p.Manifest, ".m3u8") { // with only three parts in hand, it has under a second to get a new key
			return crosses(e, whole.channel.Duration())
		}
		return seamless(p, e)
	})
	if status := c.Run("status"); !strings.Contains(status, "the last ones go on") {
		t.Errorf("the dead key server was not missed:\n%s", status)
	}
}

func TestAProtectedSlateAndRecordingPlay(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{Edit: func(c *config.Cluster) {
		ch := dealt(barCoded(c.Channels[0]))
		ch.Tracks[0].Name, ch.Tracks[0].Width, ch.Tracks[0].Height = "592p", 1024, 592 // so that it has another key
		ch.Slate, ch.Protect = true, config.Protection{Keys: config.BuiltInKeys, Rotate: rotation}
		c.Channels[0] = ch
	}})
	h := &house{Cluster: c, t: t, channel: c.Config.Channels[0]}
	players := []audience.Player{licensed(audience.HLSJS, h.folder(h.Viewers(1))+"licence"), audience.ShakaHLS, audience.DashJS, audience.ShakaDASH}
	h.awaitSlots(2)
	lost := h.drop(300*time.Millisecond, local.SiteNames[:]...)
	h.awaitSlots(lost + 3 - h.channel.First)
	h.seat(h.Viewers(1), players...)
	h.drop(3*time.Second, local.SiteNames[:]...)

	recording := &house{Cluster: c, t: t, channel: h.channel}
	slots := fmt.Sprintf("start=%s&end=%s", h.channel.Start(lost-2).UTC().Format(time.RFC3339Nano), h.channel.Start(lost+3).UTC().Format(time.RFC3339Nano))
	_, playlist, err := rig.Get(t, http.DefaultClient, h.folder(h.Viewers(1))+"592p/media.m3u8?"+slots)
	if err != nil || !strings.Contains(string(playlist), "\nslate/") {
		t.Errorf("the recording has no slate: %v\n%s", err, playlist)
	}
	for i := range players {
		file, query, _ := strings.Cut(players[i].Manifest, "?")
		players[i].Name, players[i].Manifest = players[i].Name+" recording", file+"?"+slots+"&"+query
	}
	players[1] = advised(players[1]) // or it may never end
	recording.seat(h.Viewers(1), players...)
	recording.each(func(ctx context.Context, v *audience.Viewer) error {
		return v.Until(ctx, `document.querySelector("video").ended`)
	})
	recording.leave(func(p audience.Player, e audience.Experience) error {
		e.Missing -= decoderQueue // it was full at the first picture that counts, and is empty at the last
		return seamless(p, e)
	})
	h.watchFor(rotation)
	h.leaveProtectedSlate()
}

// leaveProtectedSlate is leave for the live viewers of a protected channel that has a slate.
func (h *house) leaveProtectedSlate() {
	stumbling := openbug.Expect(h.t, "protected-slate-stalls-busy-players", "it stumbled")
	h.leave(func(p audience.Player, e audience.Experience) error {
		err := seamless(p, e)
		mayStumble := strings.HasPrefix(p.Name, audience.ShakaHLS.Name) || strings.HasPrefix(p.Name, audience.DashJS.Name)
		if err != nil && crosses(e, h.channel.Segment.Times(2)) == nil && mayStumble {
			stumbling.Errorf("%s: it stumbled: %v", p.Name, err)
			return nil
		}
		return err
	})
}

func TestTheConsolePlaysAProtectedChannel(t *testing.T) {
	t.Parallel()
	_, up := rig.Up(t, rig.Binary(t), t.TempDir(), "--channels", "1", "--protect", "--port", strconv.Itoa(rig.Ports(t)))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	output, err := exec.CommandContext(ctx, "node", "console-plays.js", up.Console).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
