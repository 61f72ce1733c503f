package origin_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/plan/config"
)

func TestOperatorsAloneGetTheRecordingClearAndWithNoBlackout(t *testing.T) {
	simulateProtected(t, nil, func(r *protectedRig) {
		hidden, shown := r.edge-2, r.edge-1
		record, usual := r.record(r.rotation), r.leadNames
		record.Blackouts = []config.Blackout{{To: config.Forever}}
		slated := r.name(record)
		r.leadNames = func(n timeline.Slot) outcome.Names {
			if n == hidden {
				return slated
			}
			return usual(n)
		}
		r.list()
		recordings := r.origin.Recordings()
		recorded := func(path string, status int) []byte {
			w := httptest.NewRecorder()
			recordings.ServeHTTP(w, httptest.NewRequestWithContext(r.Context(), http.MethodGet, strings.Replace(path, "/live/", manifest.RecordingsPath, 1), nil))
			if w.Code != status {
				r.Fatalf("%s: %d %s", path, w.Code, w.Body)
			}
			return w.Body.Bytes()
		}
		rewind := playlist + "?start=" + r.timeOf(hidden-1) + "&end=" + r.timeOf(r.edge)
		for range 2 { // neither gets what is cached for the other
			if text := string(recorded(rewind, 200)); strings.Contains(text, "KEY") || strings.Contains(text, "slate") {
				r.Errorf("the recording is listed as\n%s", text)
			}
			for path, want := range map[string][]byte{r.pathIn("", hidden): r.bytesOf(0, hidden), r.pathIn("", shown): r.bytesOf(0, shown), "/live/news/360p/init.mp4": r.inits[0]} {
				if !bytes.Equal(recorded(path, 200), want) {
					r.Errorf("%s is not as recorded", path)
				}
			}
			recorded(r.pathIn("iframe/", shown), 404)
			r.get(rewind).has("slate/")
			r.get(rewind).has("KEY")
			r.get(r.pathIn("", hidden)).is(410)
			r.serves(r.pathIn("", shown), r.encrypted(shown, shown))
		}
		for _, folder := range []string{manifest.RecordingsPath, "/out/" + url.PathEscape(manifest.AsRecorded) + "/"} {
			r.get(strings.Replace(r.pathIn("", shown), "/live/", folder, 1)).is(404)
		}
	})
}
