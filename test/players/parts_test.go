//go:build system

package players

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/test/players/audience"
	"lockstep/test/rig"
)

// catchUp is how long players get to reach their distance from live. Their start takes up to seconds,
// which they make up by playing a little faster.
const catchUp = 20 * time.Second

// seating is a viewer, and the delay from source to screen that it must stay under; 0 if it is only measured.
type seating struct {
	audience.Player
	what, folder string
	under        time.Duration
}

// slowToStart holds back Shaka's first media, after it has chosen where to start.
func slowToStart(p audience.Player) audience.Player {
	p.Setup += `; let held; player.getNetworkingEngine().registerResponseFilter((_, response) => {
		if (response.uri.includes(".m4s")) return held ??= new Promise((pass) => setTimeout(pass, 1200));
	})`
	return p
}

// MEDIAMTX may name that program, which is then measured in the same run.
func TestPartsReachTheScreenSoonThroughFaults(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{Channels: 2, Differ: true, Edit: func(c *config.Cluster) {
		whole := dealt(barCoded(c.Channels[0]))
		parts, err := whole.InParts(timeline.NewRatio(1, 2))
		rig.Must(t, err)
		parts.Name, parts.Order = "parts", [...]outcome.Site{0, 1, 2}
		c.Channels = []*config.Channel{parts, whole}
		for i := range c.Regions {
			c.Regions[i].URL = "" // the front chooses the region
		}
	}})
	h := &house{Cluster: c, t: t, channel: c.Config.Channels[0]}
	var region atomic.Int64
	front := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			to, _ := url.Parse(h.Viewers(int(region.Load())))
			r.SetURL(to)
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	})
	t.Cleanup(front.Close)
	parts, whole := h.folder(front.URL), front.URL+"/live/"+c.Config.Channels[1].Name+"/"
	seats := []seating{
		{audience.QuickHLSJS, "parts", parts, 2500 * time.Millisecond},
		{audience.QuickShaka, "parts", parts, 2500 * time.Millisecond},
		{slowToStart(audience.QuickShaka), "a slow start", parts, 2500 * time.Millisecond},
		{audience.QuickDashJS, "parts", parts, 3500 * time.Millisecond},
		{audience.DashJS, "parts joined", parts, 0},
		{audience.HLSJS, "no parts", whole, 0},
	}
	if program := os.Getenv("MEDIAMTX"); program != "" {
		rival := audience.QuickHLSJS
		rival.Manifest = "index.m3u8"
		seats = append(seats, seating{rival, "MediaMTX", startMediaMTX(t, program, h.channel.Tracks[0].Grid, h.channel.Epoch), 0},
			seating{audience.ShakaHLS, "no parts", whole, 0}, seating{audience.DashJS, "no parts", whole, 0})
	}
	h.awaitSlots(h.channel.Slots(settled) + 1)
	browser := launch(t)
	for _, s := range seats {
		v, err := browser.Watch(s.Player, s.folder)
		rig.Must(t, err)
		h.players, h.viewers = append(h.players, s.Player), append(h.viewers, v)
	}
	time.Sleep(catchUp)

	// The drop hits a segment's first part. Shaka asks for that by its hint, before it hears of the other encoder's init segment.
	from := time.Now()
	time.Sleep(time.Until(h.channel.Start(h.channel.SegmentStart(h.now()+1) + h.channel.Slots(1) - 1)))
	h.drop(300*time.Millisecond, "ashford", "brennan-point")
	time.Sleep(4 * time.Second)
	region.Store(2)
	time.Sleep(4*time.Second + h.channel.Duration()/2)
	h.Processes.At("ashford").Kill()
	time.Sleep(8 * time.Second)

	for i, s := range seats {
		record, err := h.viewers[i].Stop()
		rig.Must(t, err)
		e, delays := record.Since(from).Judge(audience.Rate), record.Delays(h.channel.Tracks[0].Grid, h.channel.Epoch, from)
		if len(delays) == 0 {
			t.Errorf("%s with %s showed nothing\n%s", s.Name, s.what, strings.Join(record.Log, "\n"))
			continue
		}
		median, worst := delays[len(delays)/2].Round(time.Millisecond), delays[len(delays)-1].Round(time.Millisecond)
		t.Logf("%-10s %-13s median %v, worst %v; %d waits, %v", s.Name, s.what, median, worst, e.Waits, e)
		if err := seamless(s.Player, e); err != nil && s.folder == parts {
			t.Errorf("%s with %s: %v\n%s", s.Name, s.what, err, strings.Join(record.Log, "\n"))
		}
		// One picture may be read late on a busy machine, with no fault of the stream's.
		if s.under > 0 && (median > s.under || worst > s.under+hiccup) {
			t.Errorf("%s is %v behind the source, and %v at worst; want under %v\n%s", s.Name, median, worst, s.under, strings.Join(record.Log, "\n"))
		}
	}
}

// startMediaMTX serves pictures with a bar code as LL-HLS, with parts of half a second, and returns their folder.
func startMediaMTX(t *testing.T, program string, g timeline.Grid, epoch time.Time) string {
	t.Helper()
	const width, height, block, bits = 416, 234, 16, 24
	port, file := rig.Ports(t), filepath.Join(t.TempDir(), "mediamtx.yml")
	rig.Must(t, os.WriteFile(file, fmt.Appendf(nil, `{rtspAddress: "127.0.0.1:%d", rtspTransports: [tcp], hlsAddress: "127.0.0.1:%d", hlsAlwaysRemux: true,
 hlsSegmentDuration: 2s, hlsPartDuration: 500ms, rtmp: false, webrtc: false, srt: false, paths: {rival: {}}}`, port, port+1), 0o600))
	rig.Background(t, program, file)
	rig.Eventually(t, time.Minute, func() error {
		_, _, err := rig.Get(t, http.DefaultClient, fmt.Sprintf("http://127.0.0.1:%d/", port+1))
		return err
	})
	encoder := exec.CommandContext(t.Context(), "ffmpeg", "-f", "rawvideo", "-pix_fmt", "gray", "-s", fmt.Sprint(width, "x", height), "-r", g.Rate.String(),
		"-probesize", "32", "-i", "-", "-pix_fmt", "yuv420p", "-c:v", "libx264", "-preset", "ultrafast", "-tune", "zerolatency", "-g", "60",
		"-f", "rtsp", "-rtsp_transport", "tcp", fmt.Sprintf("rtsp://127.0.0.1:%d/rival", port))
	pictures, err := encoder.StdinPipe()
	rig.Must(t, err)
	rig.Must(t, encoder.Start())
	go func() {
		defer func() { _ = encoder.Wait() }() // it is killed when the test ends
		for k := g.NearestFrame(time.Since(epoch) + time.Second); ; k++ {
			row := make([]byte, width)
			for bit := range bits {
				copy(row[(1+bit)*block:], bytes.Repeat([]byte{255 * byte(k>>(bits-1-bit)&1)}, block))
			}
			time.Sleep(time.Until(epoch.Add(g.FrameTime(k))))
			if _, err := pictures.Write(bytes.Repeat(row, height)); err != nil {
				return
			}
		}
	}()
	return fmt.Sprintf("http://127.0.0.1:%d/rival/", port+1)
}
