//go:build system

package venue

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/control/api"
	"lockstep/internal/control/client"
	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/test/rig"
)

const (
	rate = 30
	bits = 14 // in a picture's number, each an upright bar
	// tone is loud for the first fifth of each second, so that it shows both a break and a slip.
	tone = "aevalsrc='sin(2*PI*1000*t)*if(lt(mod(t,1),0.2),0.6,0.2)':sample_rate=44100"
)

// crowding is held by each test that runs dozens of ffmpegs. On four cores they would starve each other's clusters.
var crowding sync.Mutex

// inTurn is t.Parallel for such a test.
func inTurn(t *testing.T) {
	t.Parallel()
	time.Sleep(time.Second / 4) // lets the test go first whose end overlaps the next one's turn
	takeTurn(t)
}

// takeTurn returns what ends the turn before the test does.
func takeTurn(t *testing.T) (endTurn func()) {
	crowding.Lock()
	endTurn = sync.OnceFunc(crowding.Unlock)
	t.Cleanup(endTurn)
	return endTurn
}

// cluster has two encoders at each site. The first is the gateway, and either may have a channel.
type cluster struct {
	*rig.Cluster
	api *client.Client
}

func start(t *testing.T, edits ...func(*config.Cluster)) *cluster {
	c := &cluster{Cluster: rig.New(t, rig.Options{Size: local.Size{Encoders: 2}, Edit: func(c *config.Cluster) {
		c.Channels, c.SpreadEpochs = nil, true
		for i := range c.Sites {
			c.Sites[i].Encoders[0].Push = fmt.Sprint("127.0.0.1:", local.PortOf(c)+local.Ports-1-i)
		}
		for _, edit := range edits {
			edit(c)
		}
	}})}
	rig.Must(t, c.Processes.Start())
	c.AwaitLive()
	c.api = client.Of(c.Config, c.Credentials(pki.OperatorName))
	c.call(t, http.MethodPut, "ladders/school", []object{
		{"name": "video", "kind": "video", "rate": rate, "width": 112, "height": 64, "bitrate": "100k"},
		{"name": "audio", "kind": "audio", "bitrate": "64k"},
	}, new(any))
	return c
}

type object = map[string]any

func (c *cluster) call(t *testing.T, method, path string, body, into any) {
	t.Helper()
	_, err := c.api.Do(t.Context(), client.Request{Method: method, Path: path, Body: body}, into)
	rig.Must(t, err)
}

// event is a booked channel.
type event struct {
	*cluster
	t      *testing.T
	name   string
	epoch  time.Time
	booked time.Time // the start of its first segment
}

// book returns once the channel has started, unless the keys give a start.
func (c *cluster) book(t *testing.T, name string, more object) *event {
	t.Helper()
	keys := object{"ladder": "school", "feed": object{"input": "push"}}
	for key, value := range more {
		keys[key] = value
	}
	var booked struct{ Epoch, Start time.Time }
	c.call(t, http.MethodPut, client.ChannelPath(name), keys, &booked)
	e := &event{cluster: c, t: t, name: name, epoch: booked.Epoch}
	if e.booked = e.firstSegment(booked.Start); more["start"] == nil {
		time.Sleep(time.Until(e.booked))
	}
	return e
}

// firstSegment returns the start of the first one from a time on.
func (e *event) firstSegment(from time.Time) time.Time {
	grid := config.Channel{Epoch: e.epoch, Segment: timeline.NewRatio(2, 1)}
	return grid.Start(grid.SlotFrom(from))
}

func (e *event) push() (p api.Push) {
	e.t.Helper()
	e.call(e.t, http.MethodGet, client.ChannelPath(e.name)+"/push", nil, &p)
	return p
}

// awaitSender waits until the API describes the channel's sender with some words.
func (e *event) awaitSender(words string) {
	e.t.Helper()
	rig.Eventually(e.t, 20*time.Second, func() error {
		if said := fmt.Sprint(e.push().Sender); !strings.Contains(said, words) {
			return fmt.Errorf("the sender is %s, want %q", said, words)
		}
		return nil
	})
}

// film makes a transport stream whose pictures show their numbers, with B-frames and with keyframes that follow no slot.
func film(t *testing.T, seconds int, filters string, more ...string) (path string) {
	path = filepath.Join(t.TempDir(), "film.ts")
	pictures := fmt.Sprintf("color=size=%dx2:rate=%d,format=gray,geq='255*mod(floor(N/pow(2,X)),2)',scale=224:128:flags=neighbor,settb=1/90000,%s", bits, rate, filters)
	ffmpeg(t, nil, slices.Concat([]string{"-f", "lavfi", "-i", pictures, "-f", "lavfi", "-i", tone}, strings.Fields(fmt.Sprint("-t ", seconds,
		" -fps_mode passthrough -enc_time_base:v 1/90000 -c:v libx264 -preset veryfast -pix_fmt yuv420p -g 47 -bf 2 -sc_threshold 0 -c:a aac -muxdelay 0.1 -pes_payload_size 0")), more, []string{path})...)
	return path
}

func ffmpeg(t *testing.T, input []byte, args ...string) []byte {
	t.Helper()
	var complaints bytes.Buffer
	cmd := exec.CommandContext(t.Context(), "ffmpeg", append([]string{"-v", "error", "-xerror"}, args...)...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &complaints
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("ffmpeg: %v: %s", err, &complaints)
	}
	return out
}

// send pushes a film in real time, with timestamps from zero.
func send(t *testing.T, film, url string) *local.Process {
	container := "flv"
	if strings.HasPrefix(url, "srt:") {
		container, url = "mpegts", url+"&linger=2" // or ffmpeg closes with its last packets unsent
	}
	return rig.Background(t, "ffmpeg", "-nostdin", "-v", "error", "-progress", "-", "-stats_period", "0.2", "-re", "-i", film, "-c", "copy", "-max_interleave_delta", "300000", "-f", container, url)
}

// sentBy returns how much of its film a sender has said that it has sent.
func sentBy(t *testing.T, sender *local.Process) time.Duration {
	said, err := os.ReadFile(sender.Log)
	rig.Must(t, err)
	times := regexp.MustCompile(`out_time_us=(\d+)\n`).FindAllSubmatch(said, -1)
	sent, err := time.ParseDuration(string(times[len(times)-1][1]) + "us")
	rig.Must(t, err)
	return sent
}

// listed returns a track's segments since the channel's start, with "" for each gap.
func (e *event) listed(track string) (segments []string) {
	e.t.Helper()
	_, playlist, err := rig.Get(e.t, http.DefaultClient, e.url(track, "media.m3u8?start="+e.booked.Format(time.RFC3339)))
	rig.Must(e.t, err)
	isGap := false
	for line := range strings.Lines(string(playlist)) {
		switch line = strings.TrimSpace(line); {
		case line == "#EXT-X-GAP":
			isGap = true
		case !strings.HasSuffix(line, ".m4s"):
		case isGap:
			segments, isGap = append(segments, ""), false
		default:
			segments = append(segments, line)
		}
	}
	return segments
}

func (e *event) url(track, file string) string {
	return fmt.Sprintf("%s/live/%s/%s/%s", e.Viewers(1), e.name, track, file)
}

func isMedia(segment string) bool { return segment != "" }

// awaitMedia returns once the channel lists media of a slot that starts after a time.
func (e *event) awaitMedia(after time.Time, within time.Duration) {
	e.t.Helper()
	rig.Eventually(e.t, within, func() error {
		all := e.listed("video")
		if !slices.ContainsFunc(all[min(int(after.Sub(e.booked)/(2*time.Second))+1, len(all)):], isMedia) {
			return fmt.Errorf("%s lists %q", e.name, all)
		}
		return nil
	})
}

// recording waits for the slots until now. It returns a track from its first media to its last as a file, and how many gaps lie between.
func (e *event) recording(track string, until time.Time) (file []byte, gaps int) {
	e.t.Helper()
	var all []string
	rig.Eventually(e.t, 20*time.Second, func() error {
		if all = e.listed(track); time.Duration(len(all))*2*time.Second < until.Sub(e.booked) {
			return fmt.Errorf("%s lists only %q", e.name, all)
		}
		return nil
	})
	pending := 0
	for _, name := range append([]string{"init.mp4"}, all[max(slices.IndexFunc(all, isMedia), 0):]...) {
		if !isMedia(name) {
			pending++
			continue
		}
		status, body, err := rig.Get(e.t, http.DefaultClient, e.url(track, name))
		if err != nil || status != http.StatusOK {
			e.t.Fatalf("%s of %s: %d, %v", name, e.name, status, err)
		}
		file, gaps, pending = append(file, body...), gaps+pending, 0
	}
	return file, gaps
}

// numbers returns those of a file's pictures.
func numbers(t *testing.T, file []byte) (all []int) {
	bars := ffmpeg(t, file, "-i", "-", "-an", "-fps_mode", "passthrough", "-vf", fmt.Sprintf("scale=%d:1:flags=area,format=gray", bits), "-f", "rawvideo", "-")
	for picture := range slices.Chunk(bars, bits) {
		number := 0
		for bit, level := range picture {
			number |= int(level>>7) << bit
		}
		all = append(all, number)
	}
	return all
}

// levels returns the peak of each hundredth of a second of a file's sound.
func levels(t *testing.T, file []byte) (all []float64) {
	for window := range slices.Chunk(ffmpeg(t, file, "-i", "-", "-af", "pan=mono|c0=c0", "-f", "s16le", "-"), 2*480) {
		peak := 0.0
		for sample := range slices.Chunk(window, 2) {
			peak = max(peak, math.Abs(float64(int16(binary.LittleEndian.Uint16(sample)))/32768))
		}
		all = append(all, peak)
	}
	return all
}

// lacking returns the numbers [from, to) that no picture shows.
func lacking(shown []int, from, to int) (lacked []int) {
	for number := from; number < to; number++ {
		if !slices.Contains(shown, number) {
			lacked = append(lacked, number)
		}
	}
	return lacked
}
