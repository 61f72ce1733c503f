//go:build system

package players

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockstep/internal/archive/clip"
	"lockstep/internal/packager/manifest"
	"lockstep/test/players/audience"
	"lockstep/test/rig"
)

// TestPlayersCrossAChangeOfInitSegment has two slots from an encoder whose pictures do not decode
// under the first one's init segment.
func TestPlayersCrossAChangeOfInitSegment(t *testing.T) {
	t.Parallel()
	playAll(t, map[string]audience.Gap{
		"live":        {Ahead: 1, Slots: 2, Retuned: true, Into: joinAt},
		"a recording": {Ahead: -12, Slots: 2, Lead: 2, Retuned: true, Form: manifest.Recording},
	}, seamless)
}

// TestAProgrammeOnAirPlaysToItsEnd has a range finish, and so change its form, under its viewers.
func TestAProgrammeOnAirPlaysToItsEnd(t *testing.T) {
	t.Parallel()
	playAll(t, map[string]audience.Gap{"on air": {Ahead: 2, Slots: 1, Lead: 7, Last: true, Form: manifest.Event, Into: joinAt}}, seamless)
}

func playAll(t *testing.T, gaps map[string]audience.Gap, judge func(audience.Player, audience.Experience) error) {
	browser := launch(t)
	for name, gap := range gaps {
		for _, p := range audience.Players {
			t.Run(name+"/"+p.Name, func(t *testing.T) {
				t.Parallel()
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				record, crossed, err := browser.Across(ctx, p, &audience.Script{Channel: audience.NewChannel(), Regions: 4}, gap)
				rig.Must(t, err)
				e := record.Judge(audience.Rate)
				t.Log(e)
				if err := judge(p, e); err != nil || !crossed {
					t.Errorf("got past it: %v; %v\n%s", crossed, err, strings.Join(record.Log, "\n"))
				}
			})
		}
	}
}

// TestAClipPlaysInStep plays from a web server. Chromium's clock follows the sound, so if a gap in
// that were left out, the file would end early.
func TestAClipPlaysInStep(t *testing.T) {
	t.Parallel()
	browser := launch(t)
	for name, gap := range map[string]audience.Gap{
		"across a gap":                    {Slots: 1, Lead: 1, Tracks: audience.AllTracks, Form: manifest.Recording},
		"across a change of init segment": {Slots: 1, Lead: 1, Retuned: true, Form: manifest.Recording},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			script, dir := &audience.Script{Channel: audience.NewChannel()}, t.TempDir()
			origin := script.Past(gap)
			defer origin.Close()
			address, _ := url.Parse(origin.URL)
			file, err := os.Create(filepath.Join(dir, "clip.mp4"))
			rig.Must(t, err)
			result, err := clip.Export(t.Context(), clip.Request{Origin: address, Channel: script.Channel.Name, End: time.Now()}, file)
			rig.Must(t, err)
			rig.Must(t, file.Close())
			site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Access-Control-Allow-Origin", "*")
				http.ServeFile(w, r, file.Name())
			}))
			defer site.Close()

			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			v, err := browser.Watch(audience.Player{Library: "file", Manifest: "clip.mp4"}, site.URL+"/")
			rig.Must(t, err)
			ended := v.Until(ctx, `document.querySelector("video").ended`)
			record, err := v.Stop()
			rig.Must(t, err)
			e := record.Judge(audience.Rate)
			if t.Log(e); ended != nil || !e.Played || e.Slipped > 0 || e.Jumped > 0 {
				t.Fatalf("%v\n%s", ended, strings.Join(record.Log, "\n"))
			}
			last := record.Pictures[len(record.Pictures)-1]
			if short := result.End.Sub(result.Start) - time.Duration(last.Time*1e9); short > time.Second || last.Number < 0 {
				t.Errorf("its last picture is number %d, %v before the end", last.Number, short)
			}
		})
	}
}
