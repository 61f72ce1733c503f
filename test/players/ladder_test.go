//go:build system

package players

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/test/players/audience"
	"lockstep/test/rig"
)

const (
	// The white strip tells the page that there is no bar code.
	testPattern = "-i testsrc2=size=416x234:rate=25,drawbox=h=16:color=white:t=fill -g 999 -video_track_timescale 25 -b:v 150k "
	tone        = "-i sine=r=48000 "
)

// slowCodecChecks makes a race likely that a viewer seldom loses by chance: dash.js chooses a
// bitrate, as it does twice a second, while the browser has yet to say which of a new Period's codecs it has.
const slowCodecChecks = `const ask = navigator.mediaCapabilities.decodingInfo.bind(navigator.mediaCapabilities);
	navigator.mediaCapabilities.decodingInfo = (codec) => new Promise((answer) => setTimeout(answer, 600, ask(codec)));`

// richLadder has, for each track, the ffmpeg options of an encoder and of its successor. What Chromium
// cannot decode comes first, where a player would take it by default.
var richLadder = []struct {
	name, rate string
	bitrate    int64
	encoders   []string
}{
	{"hevc", "25", 400_000, []string{testPattern + "-c:v libx265 -x265-params log-level=none:pools=1 -tag:v hvc1 -pix_fmt yuv420p10le " +
		"-color_primaries bt2020 -color_trc smpte2084 -colorspace bt2020nc"}},
	{"h264", "25", 300_000, []string{testPattern + "-c:v libx264 -profile:v baseline", testPattern + "-c:v libx264 -profile:v high -bf 3"}},
	{"dolby", "125/4", 192_000, []string{tone + "-c:a eac3 -ac 6 -b:a 192k -metadata:s:a language=eng"}},
	{"english", "375/8", 64_000, []string{tone + "-c:a aac -ac 2 -b:a 48k -metadata:s:a language=eng"}},
	{"spanish", "375/8", 128_000, []string{tone + "-c:a aac -ac 2 -b:a 96k -metadata:s:a language=spa"}},
}

// TestARichLadderPlaysRightly has two languages, Dolby and HEVC in a real cluster. While viewers
// watch, the H.264 encoder changes its profile, and then every track has a slot of slate.
func TestARichLadderPlaysRightly(t *testing.T) {
	t.Parallel()
	loops := make([][]loop, len(richLadder))
	for i, rung := range richLadder {
		for _, options := range rung.encoders {
			loops[i] = append(loops[i], encodeLoop(t, options))
		}
	}
	c := rig.Start(t, rig.Options{Edit: func(c *config.Cluster) {
		ch := *c.Channels[0]
		ch.External, ch.Slate, ch.Tracks = true, true, nil
		for i, rung := range richLadder {
			init := loops[i][0].init
			rate, _ := timeline.ParseRatio(rung.rate)
			grid, err := timeline.NewGrid(ch.Segment, rate, timeline.NewRatio(0, 1), init.Timescale)
			rig.Must(t, err)
			ch.Tracks = append(ch.Tracks, config.Track{Name: rung.name, Kind: config.Kind(init.Kind), Grid: grid, Bitrate: rung.bitrate, Width: init.Width, Height: init.Height})
		}
		c.Channels[0] = &ch
	}})
	h := &house{Cluster: c, t: t, channel: c.Config.Channels[0]}
	first := h.now()
	var changed atomic.Int64 // the successor's first slot
	changed.Store(math.MaxInt64 / 2)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for _, site := range c.Config.Sites {
		go h.feed(ctx, site, first, func(track int, n timeline.Slot) *loop {
			if n == changed.Load()+2 {
				return nil
			}
			return &loops[track][min(int(n/changed.Load()), len(loops[track])-1)]
		})
	}
	h.awaitSlots(first + settled - h.channel.First)

	spanish := map[audience.Player]string{
		audience.HLSJS:     `player.config.audioPreference = {lang: "es"}`,
		audience.DashJS:    `queueMicrotask(() => player.setInitialMediaSettingsFor("audio", {lang: "es"}))`,
		audience.ShakaHLS:  `player.configure({preferredAudio: [{language: "es"}]})`,
		audience.ShakaDASH: `player.configure({preferredAudio: [{language: "es"}]})`,
	}
	players := slices.Clone(audience.Players)
	for _, p := range audience.Players {
		p.Name, p.Setup = p.Name+"-spanish", spanish[p]
		players = append(players, p)
	}
	slow := audience.DashJS
	slow.Name, slow.Setup = slow.Name+"-slow", slowCodecChecks+spanish[slow]
	players = append(players, slow)
	h.seat(h.Viewers(0), players...)
	changed.Store(h.now() + 1)
	h.each(func(ctx context.Context, v *audience.Viewer) error { return v.UntilPastSlate(ctx) })

	var decodable []string
	rig.Must(t, h.viewers[0].Evaluate(`["hvc1.2.4.L90.90", "ec-3"].filter(c => MediaSource.isTypeSupported('video/mp4; codecs="' + c + '"'))`, &decodable))
	t.Logf("of HEVC and Dolby, this Chromium decodes %q", decodable)
	for i, v := range h.viewers {
		var fetched []string
		rig.Must(t, v.Evaluate(`[...new Set(performance.getEntriesByType("resource").flatMap(r => r.name.match(/(\w+)\/(slate\/)?\d+\.m4s/)?.[1] ?? []))].sort()`, &fetched))
		want := []string{"english", "h264"}
		if players[i].Setup != "" {
			want = []string{"h264", "spanish"}
		}
		if len(decodable) == 0 && !slices.Equal(fetched, want) || players[i].Setup != "" != slices.Contains(fetched, "spanish") {
			t.Errorf("%s played %v, want %v", players[i].Name, fetched, want)
		}
	}
	h.leave(seamless)
	h.expectFFmpegDecodes(changed.Load()-1, changed.Load()+4)
}

// expectFFmpegDecodes covers what Chromium cannot decode, as playlists and as clips. One of the slots is a gap.
func (h *house) expectFFmpegDecodes(from, to timeline.Slot) {
	h.t.Helper()
	start, end := h.channel.Start(from).Format(time.RFC3339), h.channel.Start(to).Format(time.RFC3339)
	expect := func(input, name string, filled bool) {
		track := h.channel.Tracks[h.channel.Track(name)]
		want := track.Grid.FirstFrame(to) - track.Grid.FirstFrame(from)
		if !filled {
			want -= track.Grid.Frames(from)
		}
		said, err := exec.CommandContext(h.t.Context(), "ffprobe", "-v", "error", "-select_streams", string(track.Kind[:1]),
			"-count_frames", "-show_entries", "stream=nb_read_frames", "-of", "csv=p=0", input).CombinedOutput()
		if count, _, _ := strings.Cut(string(said), "\n"); err != nil || strings.Trim(count, ",") != fmt.Sprint(want) {
			h.t.Errorf("%s of %s: want %d frames; ffprobe says %q, %v", name, input, want, said, err)
		}
	}
	for _, name := range []string{"hevc", "dolby"} {
		expect(h.folder(h.Viewers(1))+name+"/media.m3u8?start="+start+"&end="+end, name, true)
	}
	for video, audio := range map[string]string{"hevc": "dolby", "h264": "spanish"} {
		file := filepath.Join(h.t.TempDir(), "clip.mp4")
		h.Run("clip", "--channel", h.channel.Name, "--start", start, "--end", end, "--video", video, "--audio", audio, "-o", file)
		expect(file, video, false)
		expect(file, audio, true)
	}
}

// loop is two seconds of a track, which are sent over and over.
type loop struct {
	header  []byte
	init    cmaf.Init
	samples []cmaf.Sample
}

func encodeLoop(t *testing.T, options string) (l loop) {
	made, err := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-v error -f lavfi "+options+
		" -t 2 -f mp4 -use_editlist 0 -movflags empty_moov+delay_moov+default_base_moof+negative_cts_offsets+write_colr -")...).Output()
	rig.Must(t, err)
	l.header = made[:bytes.Index(made, []byte("moof"))-4]
	l.init, err = cmaf.ParseInit(l.header)
	rig.Must(t, err)
	l.samples, err = cmaf.Samples(made[len(l.header):], l.init)
	rig.Must(t, err)
	return l
}

func (l *loop) segment(g *timeline.Grid, n timeline.Slot) []byte {
	chunk, data := cmaf.Chunk{Sequence: uint32(n), DecodeTime: g.Name(n), SampleDuration: g.FrameTicks}, []byte(nil)
	for i := range int(g.Frames(n)) {
		s := l.samples[i%len(l.samples)]
		chunk.Sizes, chunk.Sync, chunk.Offsets = append(chunk.Sizes, s.Size), append(chunk.Sync, s.Sync), append(chunk.Offsets, int32(s.Offset))
		data = append(data, s.Data...)
	}
	return append(cmaf.AppendChunkHeader(nil, chunk), data...)
}

// feed is one site's encoder. It sends each slot as that ends, from the loop that is chosen for it.
func (h *house) feed(ctx context.Context, site config.Site, from timeline.Slot, choose func(track int, n timeline.Slot) *loop) {
	store := site.Stores[0]
	client := h.Credentials(config.IngestName(site.Name)).Client(store.Name)
	for n := from; ctx.Err() == nil; n++ {
		time.Sleep(time.Until(h.channel.Start(n + 1)))
		for i, track := range h.channel.Tracks {
			l := choose(i, n)
			if l == nil {
				continue
			}
			address := fmt.Sprintf("https://%s/ingest/%s/%s/%d.m4s", store.Address, h.channel.Name, track.Name, n)
			request, _ := http.NewRequestWithContext(ctx, http.MethodPut, address, bytes.NewReader(slices.Concat(l.header, l.segment(&track.Grid, n))))
			if response, err := client.Do(request); err == nil { // a refusal shows as a slot of slate too many
				_ = response.Body.Close()
			}
		}
	}
}
