//go:build system

package players

import (
	"bytes"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"lockstep/internal/operator/local"
	"lockstep/test/rig"
)

// schemaSetting names DASH-MPD.xsd, whose licence keeps it out of this repository.
const schemaSetting = "LOCKSTEP_DASH_SCHEMA"

func TestManifestsAsServed(t *testing.T) {
	t.Parallel()
	h := open(t, false)
	first := max(h.channel.First, h.now()-3) // after a slow start, the channel's own first slots are gaps
	lost := h.drop(300*time.Millisecond, local.SiteNames[:]...)
	h.awaitSlots(lost + 3 - h.channel.First)
	start := "?start=" + h.channel.Start(first).Format(time.RFC3339)
	forms := []string{"", start, start + "&end=" + h.channel.Start(lost+2).Format(time.RFC3339)}

	t.Run("an independent parser reads the playlists", func(t *testing.T) {
		for _, query := range forms {
			address, err := url.Parse(h.folder(h.Viewers(1)) + "master.m3u8" + query)
			rig.Must(t, err)
			var master playlist.Multivariant
			rig.Must(t, master.Unmarshal(fetch(t, address.String())))
			var links []string
			for _, v := range master.Variants {
				links = append(links, v.URI)
			}
			for _, r := range master.Renditions {
				links = append(links, *r.URI)
			}
			if want := len(h.channel.Tracks) * (1 + len(h.Config.Regions)); len(links) != want {
				t.Errorf("%s links %d playlists, want %d", address, len(links), want)
			}
			for _, link := range links {
				target, err := address.Parse(link)
				rig.Must(t, err)
				var media playlist.Media
				rig.Must(t, media.Unmarshal(fetch(t, target.String())))
				gap := slices.IndexFunc(media.Segments, func(s *playlist.MediaSegment) bool { return s.Gap })
				if gap < 0 || int64(media.MediaSequence+gap) != lost {
					t.Errorf("%s starts at %d and has a gap at position %d, want one in slot %d", target, media.MediaSequence, gap, lost)
				}
			}
		}
	})

	t.Run("the MPDs follow the DASH schema", func(t *testing.T) {
		schema := os.Getenv(schemaSetting)
		if schema == "" {
			t.Skipf("set %s to the path of DASH-MPD.xsd from MPEG's DASHSchema repository", schemaSetting)
		}
		golden, err := filepath.Glob("../../internal/packager/manifest/testdata/*.mpd")
		rig.Must(t, err)
		mpds := map[string][]byte{}
		for _, path := range golden {
			mpds[path], err = os.ReadFile(path)
			rig.Must(t, err)
		}
		for _, query := range forms {
			mpds["manifest.mpd"+query] = fetch(t, h.folder(h.Viewers(1))+"manifest.mpd"+query)
		}
		for name, mpd := range mpds {
			if err := validate(t, schema, mpd); err != nil {
				t.Errorf("%s: %v", name, err)
			}
			if validate(t, schema, bytes.Replace(mpd, []byte("minBufferTime"), []byte("bufferTime"), 1)) == nil {
				t.Errorf("%s passes with a misspelt attribute too", name)
			}
		}
	})

	// Last, since it is slow, and the others need the gap to be in the live window.
	t.Run("an I-frame playlist shows each slot's first picture", func(t *testing.T) {
		for region, query := range forms {
			rig.ExpectIFrames(t, h.folder(h.Viewers(region))+h.channel.Tracks[2].Name+"/", query)
		}
	})
}

func validate(t *testing.T, schema string, mpd []byte) error {
	xmllint := exec.CommandContext(t.Context(), "xmllint", "--nonet", "--noent", "--noout", "--schema", schema, "-")
	xmllint.Stdin, xmllint.Env = bytes.NewReader(mpd), append(os.Environ(), "XML_CATALOG_FILES=testdata/catalog.xml")
	if output, err := xmllint.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

func fetch(t *testing.T, address string) []byte {
	t.Helper()
	status, body, err := rig.Get(t, http.DefaultClient, address)
	if err != nil || status != http.StatusOK {
		t.Fatalf("%s: %d %s %v", address, status, body, err)
	}
	return body
}
