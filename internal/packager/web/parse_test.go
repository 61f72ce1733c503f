package web_test

import (
	"net/http"
	"testing"
	"time"

	"lockstep/internal/packager/web"
)

func TestABodyThatProxiesCouldFrameOtherwiseIsRefused(t *testing.T) {
	for _, text := range []string{
		request("GET", "/", "Transfer-Encoding: chunked", "Content-Length: 5"),
		request("GET", "/", "Content-Length: 0", "Transfer-Encoding: chunked"),
		"GET / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n",
	} {
		if got := web.Parse([]byte(text), new(web.Request)); got.Refusal == nil || got.Refusal.Status != http.StatusBadRequest || got.Connection != "close" {
			t.Errorf("%q gave %+v", text, got)
		}
	}
}

func TestARequestMaySayHowLongItWaits(t *testing.T) {
	for value, want := range map[string]time.Duration{
		"wait=8": 8 * time.Second, "respond-async, Wait = 2": 2 * time.Second, "wait=99999999999": time.Hour, "wait=-1": 0, "wait": 0, "x=3": 0,
	} {
		var r web.Request
		if got := web.Parse([]byte(request("GET", "/", "Prefer: "+value)), &r); got.Refusal != nil || r.Patience != want {
			t.Errorf("%q gave %v, %+v", value, r.Patience, got)
		}
	}
}
