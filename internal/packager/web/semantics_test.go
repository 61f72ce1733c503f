package web_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
)

// One connection carries every case, so a wrong length or a stray body breaks the next.
func TestMethodsRangesAndConditions(t *testing.T) {
	const badPeriod = "Lockstep-Period must be two times within 10 s, as in 1799106692.123-1799106693.699\n"
	type fields = map[string]string
	cases := []struct {
		line, headers string
		status        int
		body          string
		fields        fields
	}{
		{"GET /small", "", 200, "0123456789", fields{"Etag": `"tag"`, "Cache-Control": "max-age=5", "Content-Type": "video/mp4", "Accept-Ranges": "bytes"}},
		{"GET http://origin/small", "", 200, "0123456789", nil},
		{"GET /hasty", "Range: bytes=1-2", 206, "12", nil},
		{"HEAD /small", "", 200, "", fields{"Content-Length": "10", "Etag": `"tag"`}},
		{"HEAD /small", "Range: bytes=1-2", 200, "", fields{"Content-Length": "10"}},
		{"HEAD /large", "", 200, "", fields{"Content-Length": "25165824"}},
		{"HEAD /missing", "", 404, "", nil},
		{"GET /missing", "Range: bytes=1-2|If-None-Match: *", 404, "no /missing\n", fields{"Cache-Control": "no-store, max-age=0", "X-Content-Type-Options": "nosniff"}},

		{"GET /small", "Range: bytes=2-4", 206, "234", fields{"Content-Range": "bytes 2-4/10"}},
		{"GET /small", "range: BYTES=7-", 206, "789", fields{"Content-Range": "bytes 7-9/10"}},
		{"GET /small", "Range: bytes=-2", 206, "89", nil},
		{"GET /small", "Range: bytes=-99", 206, "0123456789", nil},
		{"GET /small", "Range: bytes=8-99999999999999999999999", 206, "89", nil},
		{"GET /small", "Range: bytes=10-", 416, "", fields{"Content-Range": "bytes */10", "Cache-Control": "no-store, max-age=0"}},
		{"GET /small", "Range: bytes=-0", 416, "", nil},
		{"GET /small", "Range: bytes=4-2", 200, "0123456789", nil},
		{"GET /small", "Range: bytes=0-1,4-5", 200, "0123456789", nil},
		{"GET /small", "Range: frames=0-1", 200, "0123456789", nil},
		{"GET /small", `Range: bytes=2-4|If-Range: "tag"`, 206, "234", nil},
		{"GET /small", `Range: bytes=2-4|If-Range: W/"tag"`, 200, "0123456789", nil},
		{"GET /small", `Range: bytes=2-4|If-Range: Mon, 04 Jan 2027 22:00:00 GMT`, 200, "0123456789", nil},

		{"GET /small", `If-None-Match: "tag"`, 304, "", fields{"Etag": `"tag"`, "Cache-Control": "max-age=5"}},
		{"GET /small", `If-None-Match: "a", W/"tag"|Range: bytes=2-4`, 304, "", nil},
		{"GET /small", `If-None-Match: "a"|If-None-Match: "tag"`, 304, "", nil},
		{"GET /small", `If-None-Match: "other"`, 200, "0123456789", nil},
		{"GET /small", `If-Match: "tag"`, 200, "0123456789", nil},
		{"GET /small", `If-Match: W/"tag"`, 412, "", nil},

		{"GET /echo?a=b%20c", "Accept-Encoding: br, GZIP;q=0.5", 200, "a=b%20c gzip=true shared=0s", fields{"Vary": "Accept-Encoding"}},
		{"GET /echo", "Accept-Encoding: gzip;q=0.000, br", 200, " gzip=false shared=0s", nil},
		{"GET /echo", "Lockstep-Period: 1799106692.950-1799106693.699", 200, " gzip=false shared=750ms", nil},
		{"GET /echo", "Lockstep-Period: 5.000-15.000", 400, badPeriod, nil},
		{"GET /echo", "Lockstep-Period: 5.000-4.999", 400, badPeriod, nil},
		{"GET /echo", "Lockstep-Period: 5.000-", 400, badPeriod, nil},
		{"GET /echo", `If-None-Match: "tag"`, 304, "", fields{"Vary": "Accept-Encoding"}},

		{"OPTIONS /small", "Origin: https://player.example|Access-Control-Request-Method: GET", 204, "",
			fields{"Access-Control-Allow-Methods": "GET, HEAD, OPTIONS", "Access-Control-Allow-Headers": "*"}},
		{"DELETE /small", "", 405, "only GET, HEAD and OPTIONS are served\n", fields{"Allow": "GET, HEAD, OPTIONS"}},
	}
	eachServer(t, nil, func(r *rig) {
		v := r.dial()
		for _, c := range cases {
			method, target, _ := strings.Cut(c.line, " ")
			got := v.ask(method, target, strings.FieldsFunc(c.headers, func(c rune) bool { return c == '|' })...)
			if got.StatusCode != c.status || string(got.body) != c.body {
				r.Errorf("%s [%s]: got %d %q, want %d %q", c.line, c.headers, got.StatusCode, got.body, c.status, c.body)
			}
			if _, err := http.ParseTime(got.Header.Get("Date")); err != nil || got.Header.Get("Access-Control-Allow-Origin") != "*" {
				r.Errorf("%s [%s] lacks Date or CORS: %v", c.line, c.headers, got.Header)
			}
			for name, want := range c.fields {
				if value := got.Header.Get(name); value != want {
					r.Errorf("%s [%s]: %s is %q, want %q", c.line, c.headers, name, value, want)
				}
			}
		}
		r.eventually("every response is counted", func() bool {
			responses := &r.server.Stats.Responses
			return responses[2].Load()+responses[3].Load()+responses[4].Load() == int64(len(cases))
		})
	})
}

func TestLargeBodiesArriveWhole(t *testing.T) {
	eachServer(t, nil, func(r *rig) {
		r.openFiles()
		v := r.dial()
		for _, path := range []string{"/large", "/low", "/file", "/closed-file"} {
			v.send(request("GET", path) + request("GET", path, "Range: bytes=1000001-9000000"))
			v.expect(200, large)
			v.expect(206, large[1000001:9000001])
		}
	})
}

func TestAFileMayCloseWhileItIsSent(t *testing.T) {
	eachServer(t, nil, func(r *rig) {
		r.openFiles()
		v := r.dial()
		v.send(request("GET", "/file"))
		_, err := v.in.Peek(1000)
		must(r, err)
		must(r, r.file.Load().Close())
		v.expect(200, large)
	})
}

func TestHTTP2OverTLS(t *testing.T) {
	t.Parallel()
	r := start(t, overTLS, nil)
	transport := &http.Transport{TLSClientConfig: r.secure, ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Get("https://" + r.address + "/large")
	must(t, err)
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.ProtoMajor != 2 || !bytes.Equal(body, large) {
		t.Fatalf("got %d bytes over %s: %v", len(body), response.Proto, err)
	}
}
