package console

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"lockstep/internal/plan/config"
)

func TestThePreviewShowsTheCDNsSecretOnlyToThePlansPackagers(t *testing.T) {
	t.Setenv("LOCKSTEP_CDN_SECRET", "sesame")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		w.Header().Set("Content-Type", "text/html")
		fmt.Fprintf(w, "%s %s [%s]", r.URL.RequestURI(), r.Header.Get("Lockstep-CDN-Secret"), r.Header.Get("Authorization"))
	}))
	defer server.Close()
	r := newRig(t, forRoom)
	r.Config.Set(&config.Cluster{Regions: []config.Region{{Packagers: []config.Packager{{Name: "north-1", Viewers: server.Listener.Addr().String()}}}}})
	wall := r.as("wall")
	w := r.expect(200, "/live/news/360p/media.m3u8?_HLS_msn=7 sesame []", "GET /preview/north-1/news/360p/media.m3u8?_HLS_msn=7", "", wall...)
	if w.Header().Get("Access-Control-Allow-Origin") != "" || w.Header().Get("Content-Type") != "application/octet-stream" {
		t.Errorf("the packager's headers came through: %v", w.Header())
	}
	r.expect(404, "no such", "GET /preview/"+server.Listener.Addr().String()+"/news/master.m3u8", "", wall...)
	r.expect(404, "no such", "GET /preview/north-1/%2e%2e/out/abroad/news/master.m3u8", "", wall...)
}
