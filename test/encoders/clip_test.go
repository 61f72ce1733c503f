//go:build system

package encoders

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"lockstep/internal/archive/clipapi"
	"lockstep/internal/encoder/survey"
	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

// The tones of a match's two commentaries, in hertz.
const englishTone, spanishTone = 400, 3000

// startMatch runs a protected channel from a real feed with two languages.
func startMatch(t *testing.T) (*rig.Cluster, *config.Channel) {
	port := rig.Ports(t)
	address := fmt.Sprint("udp://127.0.0.1:", port+1)
	rig.Background(t, strings.Fields(fmt.Sprintf(`ffmpeg -v error -re -f lavfi -i testsrc2=s=160x90:r=25[out0];sine=%d:r=48000[out1];sine=%d:r=48000[out2] -map 0
		-c:v libx264 -preset ultrafast -tune zerolatency -g 25 -c:a mp2 -metadata:s:a:0 language=spa -metadata:s:a:1 language=eng
		-pes_payload_size 0 -f mpegts %s?pkt_size=1316`, spanishTone, englishTone, address))...)
	c := rig.New(t, rig.Options{Edit: func(c *config.Cluster) {
		plan := local.Plan{Layout: local.Loopback(local.Size{}.For(1)), Port: port, Start: time.Now()}
		rig.Must(t, local.AddFeed(c, plan, address, survey.Feed{Rate: timeline.NewRatio(25, 1), HasSound: true}))
		c.Channels = c.Channels[1:]
		ch := c.Channels[0]
		english, spanish := ch.Tracks[2], ch.Tracks[2]
		english.Name, english.Language, spanish.Name, spanish.Language = "english", "en", "spanish", "es"
		ch.Tracks, ch.Protect = []config.Track{ch.Tracks[1], english, spanish}, config.Protection{Keys: config.BuiltInKeys}
	}})
	rig.Must(t, c.Processes.Start())
	c.AwaitLive()
	return c, c.Config.Channels[0]
}

func TestAHighlightWaitsForItsEndAndOutlivesItsPackager(t *testing.T) {
	t.Parallel()
	c, ch := startMatch(t)
	c.Run("certs", "user", "maria", "--role", "operator")
	c.Run("certs", "user", "watcher", "--role", "reader")
	rig.Eventually(t, time.Minute, func() error {
		_, text, err := rig.Get(t, http.DefaultClient, c.Viewers(0)+"/live/feed/180p/media.m3u8")
		if bytes.Count(text, []byte("#EXTINF")) <= bytes.Count(text, []byte("#EXT-X-GAP")) {
			return fmt.Errorf("no media is listed in %q: %w", text, err)
		}
		return nil
	})

	// It is asked for before it starts. It gets a gap, and then the packager that is waiting for it dies.
	n := ch.SlotAt(time.Now()) + 1
	query := clipapi.Query{Channel: ch.Name, Start: ch.Start(n), End: ch.Start(n + 5)}
	downloaded := make(chan error)
	var download *clipapi.File
	go func() {
		var err error
		download, err = clipapi.Download(t.Context(), c.Config, c.Credentials("maria"), query)
		downloaded <- err
	}()
	time.Sleep(time.Until(ch.Start(n + 2)))
	c.Run("drop", "--channel", ch.Name, "--sites", "ashford,brennan-point,coralline", "--for", "600ms")
	c.Processes.Named(c.Config.PackagersFor(ch)[0].Name).Kill()
	rig.Must(t, <-downloaded)
	defer func() { _ = download.Close() }()
	file, err := io.ReadAll(download)
	rig.Must(t, err)
	if s := download.Summary; len(s.Gaps) == 0 || s.End.Sub(s.Start).Round(time.Second) != 10*time.Second {
		t.Errorf("it should last 10 s, and have a gap: %+v", s)
	}
	expectTwoLanguages(t, file)

	member, packager := c.Config.Sites[0].Member(), c.Config.PackagersFor(ch)[1]
	ask := func(user, node, address string) (int, []byte) {
		client := *c.Credentials(user).Client(node)
		client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
		status, body, err := rig.Get(t, &client, "https://"+address+query.URI())
		rig.Must(t, err)
		return status, body
	}
	status, body := ask("maria", member.Name, member.Address)
	if status != http.StatusTemporaryRedirect || bytes.Contains(body, []byte(c.Config.PackagersFor(ch)[0].Address)) {
		t.Errorf("a member should redirect to a packager that runs: %d %s", status, body)
	}
	status, body = ask("watcher", packager.Name, packager.Address)
	if status != http.StatusForbidden {
		t.Errorf("a reader got %d %.100q", status, body)
	}
	status, body, err = rig.Get(t, http.DefaultClient, packager.ViewerURL()+query.URI())
	if status != http.StatusNotFound {
		t.Errorf("a viewer got %d %.100q: %v", status, body, err)
	}
}

// expectTwoLanguages has ffmpeg decode a whole clip, and find each language's tone in its track alone.
func expectTwoLanguages(t *testing.T, file []byte) {
	dir := t.TempDir()
	run := func(cmd *exec.Cmd) string {
		cmd.Dir = dir
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return string(out)
	}
	rig.Must(t, os.WriteFile(filepath.Join(dir, "clip.mp4"), file, 0o600))
	streams := run(exec.Command("ffprobe", "-v", "error", "-show_entries", "stream=codec_name:stream_disposition=default:stream_tags=language", "-of", "csv=p=0", "clip.mp4"))
	if got := strings.Join(strings.Fields(streams), " "); got != "h264,1,und aac,1,eng aac,0,spa" {
		t.Errorf("its streams are %s", got)
	}
	if said := run(exec.Command("ffmpeg", "-v", "error", "-i", "clip.mp4", "-map", "0", "-f", "null", "-")); said != "" {
		t.Errorf("ffmpeg says: %s", said)
	}
	for language, own := range map[string]int{"eng": englishTone, "spa": spanishTone} {
		for _, tone := range []int{englishTone, spanishTone} {
			said := run(exec.Command("ffmpeg", "-i", "clip.mp4", "-map", "0:m:language:"+language, "-af", fmt.Sprintf("bandpass=%d:q:10,volumedetect", tone), "-f", "null", "-"))
			level, _ := strconv.ParseFloat(regexp.MustCompile(`mean_volume: (\S+)`).FindStringSubmatch(said)[1], 64)
			if heard := level > -40; heard != (tone == own) {
				t.Errorf("%s has %d Hz at %v dBFS", language, tone, level)
			}
		}
	}
}
