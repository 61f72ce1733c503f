//go:build system

package cache

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"lockstep/test/nginx"
	"lockstep/test/rig"
)

// The packagers here only say who they are and how long they were given, so nothing depends on time.
func TestOneChannelsRefusalsMoveNoOtherChannel(t *testing.T) {
	t.Parallel()
	packager := func(name string) *httptest.Server {
		s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Cache-Control", "no-store")
			if name == "near" && strings.HasPrefix(r.URL.Path, "/live/sick/") {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			fmt.Fprint(w, name, " ", r.Header.Get("Prefer"), " ", strings.TrimRight(r.RequestURI, "?&"))
		}))
		t.Cleanup(s.Close)
		return s
	}
	near, far, listen := packager("near"), packager("far"), fmt.Sprint("127.0.0.1:", rig.Ports(t))
	text, err := nginx.Shipped(rig.Root(t), listen, near.Listener.Addr().String(), far.Listener.Addr().String())
	rig.Must(t, err)
	debian := fmt.Sprintf("server { listen %s default_server; server_name _; return 404; }", listen)
	p, err := nginx.New(t.TempDir(), 1, text+debian)
	rig.Must(t, err)
	rig.Background(t, p.Argv...)
	get := func(target string) (string, error) {
		_, body, err := rig.Get(t, http.DefaultClient, "http://"+listen+target)
		return string(body), err
	}
	rig.Eventually(t, time.Minute, func() error { _, err := get("/time"); return err })

	for round := range 3 {
		for _, file := range []string{"v/media.m3u8?_HLS_msn=%d", "v/media.m3u8?_HLS_msn=%d&_HLS_part=1", "v/%d.m4s", "v/part/%d.m4s"} {
			sick, well := fmt.Sprintf("/live/sick/"+file, round), fmt.Sprintf("/live/well/"+file, round)
			if got, err := get(sick); round < 2 && got != "far  "+sick {
				t.Errorf("%s gave %q, %v", sick, got, err)
			}
			if got, err := get(well); got != "near wait=8 "+well {
				t.Errorf("%s gave %q, %v", well, got, err)
			}
		}
		if round == 1 {
			far.Close()
		}
	}
}
