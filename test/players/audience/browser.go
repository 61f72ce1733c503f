// Package audience plays streams in real players in Chromium and measures what a viewer would see.
package audience

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// Player is a player and the format that it is given.
type Player struct {
	Name, Library, Manifest string
	Advised                 bool   // it has the settings of web/advised.js
	Mended                  bool   // it is Shaka without the races of web/mended.js, or hls.js without its stall after a switch
	Licences                string // the URL of a Clear Key licence server; see web/clearkey.js
	Setup                   string // JavaScript that changes the defaults; it sees player and video
}

// The players under test.
var (
	HLSJS     = Player{Name: "hls.js", Library: "hlsjs", Manifest: "master.m3u8"}
	ShakaHLS  = Player{Name: "shaka-hls", Library: "shaka", Manifest: "master.m3u8"}
	DashJS    = Player{Name: "dash.js", Library: "dashjs", Manifest: "manifest.mpd"}
	ShakaDASH = Player{Name: "shaka-dash", Library: "shaka", Manifest: "manifest.mpd"}
	Players   = []Player{HLSJS, ShakaHLS, DashJS, ShakaDASH}
)

// Browser is one Chromium process, driven through drive.js.
type Browser struct {
	driver *exec.Cmd
	site   *httptest.Server
	pages  atomic.Int64

	mu       sync.Mutex // one request at a time
	requests io.WriteCloser
	answers  *json.Decoder
}

// Launch starts Chromium. dir is test/players, with its packages installed.
func Launch(dir string) (*Browser, error) {
	driver := exec.Command("node", "drive.js")
	driver.Dir, driver.Stderr = dir, os.Stderr
	requests, err := driver.StdinPipe()
	if err != nil {
		return nil, err
	}
	answers, err := driver.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := driver.Start(); err != nil {
		return nil, err
	}
	site := httptest.NewServer(http.FileServer(http.Dir(dir)))
	return &Browser{driver: driver, site: site, requests: requests, answers: json.NewDecoder(answers)}, nil
}

// Close ends Chromium.
func (b *Browser) Close() error {
	defer b.site.Close()
	return errors.Join(b.requests.Close(), b.driver.Wait())
}

func (b *Browser) call(request map[string]any, result any) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := json.NewEncoder(b.requests).Encode(request); err != nil {
		return err
	}
	answer := struct {
		Value any
		Error string
	}{Value: result}
	if err := b.answers.Decode(&answer); err != nil {
		return fmt.Errorf("drive.js has ended (was npm ci run?): %w", err)
	}
	if answer.Error != "" {
		return errors.New(answer.Error)
	}
	return nil
}

// Viewer is one page that plays one stream.
type Viewer struct {
	browser *Browser
	page    string
}

// Watch opens a page that plays the channel whose URLs start with folder.
func (b *Browser) Watch(p Player, folder string) (*Viewer, error) {
	v := &Viewer{b, strconv.FormatInt(b.pages.Add(1), 10)}
	page := url.Values{
		"player": {p.Library}, "advised": {strconv.FormatBool(p.Advised)}, "mended": {strconv.FormatBool(p.Mended)},
		"licences": {p.Licences}, "setup": {p.Setup}, "url": {folder + p.Manifest},
	}
	return v, b.call(map[string]any{"page": v.page, "open": b.site.URL + "/web/?" + page.Encode()}, nil)
}

// Until waits for a JavaScript condition on the page's record (see web/watch.js) to hold.
func (v *Viewer) Until(ctx context.Context, condition string) error {
	for {
		var holds bool
		if err := v.Evaluate("Boolean("+condition+")", &holds); err != nil || holds {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("still waiting for %s", condition)
		case <-time.After(250 * time.Millisecond):
		}
	}
}

// Evaluate returns the value of a JavaScript expression on the page.
func (v *Viewer) Evaluate(expression string, result any) error {
	return v.browser.call(map[string]any{"page": v.page, "evaluate": expression}, result)
}

// UntilPlaying waits until the picture has moved for a while.
func (v *Viewer) UntilPlaying(ctx context.Context) error {
	return v.Until(ctx, "record.pictures.length > 20")
}

// UntilFrame waits until frame k, or a later one, is on the screen.
func (v *Viewer) UntilFrame(ctx context.Context, k int64) error {
	return v.Until(ctx, fmt.Sprintf("record.pictures.slice(-1).some(p => p.number >= 0 && (p.number - %d) << 8 >= 0)", k%barCodes))
}

// UntilPastSlate waits until a slate has come and gone, and other pictures have followed for a while.
func (v *Viewer) UntilPastSlate(ctx context.Context) error {
	return v.Until(ctx, fmt.Sprintf("((last) => last >= 0 && last < record.pictures.length - 60)(record.pictures.findLastIndex(p => p.number == %d))", slate))
}

// Stop closes the page and returns what it showed.
func (v *Viewer) Stop() (Record, error) {
	var r Record
	err := v.browser.call(map[string]any{"page": v.page, "evaluate": "record", "close": true}, &r)
	return r, err
}
