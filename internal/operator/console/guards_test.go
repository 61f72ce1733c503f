package console

import (
	"io/fs"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
)

func TestNothingAnswersOnLoopbackWithoutTheSecret(t *testing.T) {
	r := newRig(t, underUp)
	for _, prefix := range []string{"", "/", "/" + r.secret[1:], "/" + r.secret + "x"} {
		for _, call := range append(everyCall(), "GET /", "GET /main.js", "POST /api/session", "POST /api/sites/ashford/kill") {
			method, path, _ := strings.Cut(call, " ")
			w := httptest.NewRecorder()
			r.ServeHTTP(w, httptest.NewRequest(method, "http://"+testHost+prefix+path, nil))
			if w.Code != http.StatusForbidden || strings.Contains(w.Body.String(), r.secret) {
				t.Errorf("%s %s: %d %s", method, prefix+path, w.Code, w.Body)
			}
		}
	}
	r.expect(200, "<title>Lockstep", "GET /", "")
}

func TestOtherSitesPagesAreTurnedAwayEvenWithASession(t *testing.T) {
	for _, served := range []string{forRoom, underUp} {
		r := newRig(t, served)
		maria := r.as("maria")
		for _, headers := range [][]string{
			{"Origin", "https://elsewhere.example"},
			{"Origin", "null"},
			{"Origin", "http://127.0.0.1:9"},
			{"Sec-Fetch-Site", "same-site"},
			{"Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document"}, // a form
		} {
			r.expect(403, "other sites", "POST /api/v1/channels/ch001/end", "", append(headers, maria...)...)
			r.expect(403, "other sites", "POST /api/session", r.credential("maria"), headers...)
		}
		for _, into := range []string{"iframe", "script", "empty", "video"} {
			r.expect(403, "other sites", "GET /api/report", "", append(maria, "Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", into)...)
		}
		for _, host := range []string{"rebound.example:8443", "127.0.0.1.rebound.example", "localhost.example", ""} {
			r.expect(421, "this name", "POST /api/v1/channels/ch001/end", "", append(maria, "Host", host, "Sec-Fetch-Site", "same-origin")...)
			r.expect(421, "this name", "GET /", "", "Host", host)
		}
		r.expectNoCall()

		linked := r.expect(200, "<title>Lockstep", "GET /", "", "Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document")
		for _, rule := range []string{"default-src 'self';", "frame-ancestors 'none'", "require-trusted-types-for 'script'"} {
			if !strings.Contains(linked.Header().Get("Content-Security-Policy"), rule) {
				t.Errorf("the page is served %s without %q", served, rule)
			}
		}
	}
}

// Not every browser enforces the policy's trusted types.
func TestThePageNeverMakesMarkupOfText(t *testing.T) {
	scripts, _ := fs.Glob(web, "web/*.js")
	sinks := regexp.MustCompile(`(inner|outer|Adjacent|set)HTML|document\.write|\beval\(|srcdoc|DOMParser`)
	for _, name := range scripts {
		text, _ := web.ReadFile(name)
		if sinks.Match(text) {
			t.Errorf("%s uses %s", name, sinks.Find(text))
		}
	}
	if len(scripts) == 0 {
		t.Error("there is no script")
	}
}
