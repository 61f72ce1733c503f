package console

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
)

type sites struct{ killed []string }

func (s *sites) Running(site string) bool { return !slices.Contains(s.killed, site) }
func (s *sites) Kill(site string) error   { s.killed = append(s.killed, site); return nil }
func (s *sites) Start(string) error       { return nil }

func newConsole(control SiteControl) *Console {
	cluster := &config.Cluster{Channels: []*config.Channel{local.ReferenceChannel(0, 1, time.Now())}}
	cluster.Sites[0].Name = "ashford"
	return New(Options{Config: config.Fixed(cluster), Sites: control})
}

func send(c *Console, method, path, form string) *httptest.ResponseRecorder {
	r := httptest.NewRequest(method, path, strings.NewReader(form))
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	w := httptest.NewRecorder()
	c.ServeHTTP(w, r)
	return w
}

func TestNothingAnswersWithoutTheSecret(t *testing.T) {
	control := &sites{}
	c := newConsole(control)
	for _, prefix := range []string{"", "/", "/" + c.secret[1:], "/" + c.secret + "x", "/" + newConsole(nil).secret} {
		for _, path := range []string{"/", "/main.js", "/api/report", "/api/channels/ch001", "/api/sites/ashford/kill"} {
			for _, method := range []string{http.MethodGet, http.MethodPost} {
				if w := send(c, method, prefix+path, ""); w.Code != http.StatusForbidden || strings.Contains(w.Body.String(), c.secret) {
					t.Errorf("%s %s: %d %s", method, prefix+path, w.Code, w.Body)
				}
			}
		}
	}
	if len(control.killed) > 0 {
		t.Errorf("killed %v", control.killed)
	}
	if w := send(c, http.MethodGet, "/"+c.secret+"/", ""); !strings.Contains(w.Body.String(), "<title>Lockstep") ||
		!strings.HasPrefix(w.Header().Get("Content-Security-Policy"), "default-src 'self';") {
		t.Errorf("with the secret: %d %v", w.Code, w.Header())
	}
}

func TestOnlyAConsoleWithControlsActs(t *testing.T) {
	c := newConsole(nil)
	for _, path := range []string{"/api/sites/ashford/kill", "/api/sites/ashford/start", "/api/channels/ch001/drop"} {
		if w := send(c, http.MethodPost, "/"+c.secret+path, "length=1s&site=ashford"); w.Code != http.StatusMethodNotAllowed {
			t.Errorf("%s: %d", path, w.Code)
		}
	}
}

func TestBadOrdersAreRefusedWithTheirCause(t *testing.T) {
	control := &sites{}
	c := newConsole(control)
	for _, order := range [][3]string{
		{"sites/paris/kill", "", `no site "paris"`},
		{"channels/ch9/drop", "length=1s&site=ashford", `no channel "ch9"`},
		{"channels/ch001/drop", "length=1h&site=ashford", "up to 1m0s"},
		{"channels/ch001/drop", "length=1s", "choose one or more"},
		{"channels/ch001/drop", "length=1s&site=paris", "choose one or more"},
		{"channels/ch001/drop", "length=1s&site=ashford", "other encoders feed"},
	} {
		if w := send(c, http.MethodPost, "/"+c.secret+"/api/"+order[0], order[1]); w.Code/100 != 4 || !strings.Contains(w.Body.String(), order[2]) {
			t.Errorf("%s %s: %d %s", order[0], order[1], w.Code, w.Body)
		}
	}
	send(c, http.MethodGet, "/"+c.secret+"/api/sites/ashford/kill", "")
	send(c, http.MethodPost, "/"+c.secret+"/api/sites/ashford/kill", "")
	if !slices.Equal(control.killed, []string{"ashford"}) {
		t.Errorf("killed %v, want ashford once", control.killed)
	}
}

func TestThePreviewShowsTheCDNsSecretOnlyToThePlansPackagers(t *testing.T) {
	t.Setenv("LOCKSTEP_CDN_SECRET", "sesame")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = w.Write([]byte(r.URL.RequestURI() + " " + r.Header.Get("Lockstep-CDN-Secret")))
	}))
	defer server.Close()
	c := newConsole(nil)
	path := "/preview/" + url.PathEscape(server.URL) + "/news/360p/media.m3u8?_HLS_msn=7"
	if w := send(c, http.MethodGet, "/"+c.secret+path, ""); w.Code != http.StatusNotFound {
		t.Errorf("for a stranger: %d %s", w.Code, w.Body)
	}
	c.Config = config.Fixed(&config.Cluster{Regions: []config.Region{{Packagers: []config.Packager{{Viewers: server.Listener.Addr().String()}}}}})
	if w := send(c, http.MethodGet, "/"+c.secret+path, ""); w.Body.String() != "/live/news/360p/media.m3u8?_HLS_msn=7 sesame" {
		t.Errorf("for a packager: %d %s", w.Code, w.Body)
	}
}
