package web_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockstep/internal/packager/web"
)

// logged starts a server with an access log, and returns what makes a request of it.
func logged(t *testing.T, kind string) (r *rig, path string, get func(target string, headers http.Header)) {
	path = filepath.Join(t.TempDir(), "access.log")
	log, err := web.NewAccessLog(path)
	must(t, err)
	r = startWith(t, kind, func(s *web.Server) { s.Access = log })
	client, base := &http.Client{Transport: &http.Transport{TLSClientConfig: r.secure, ForceAttemptHTTP2: true}}, "http://"+r.address
	if t.Cleanup(client.CloseIdleConnections); r.secure != nil {
		base = "https://" + r.address
	}
	return r, path, func(target string, headers http.Header) {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, base+target, nil)
		request.Header = headers
		response, err := client.Do(request)
		must(t, err)
		_, _ = io.Copy(io.Discard, response.Body)
		must(t, response.Body.Close())
	}
}

// flush writes what is queued, and returns how many writes failed.
func flush(log *web.AccessLog) (failures int) {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	log.Run(ended, func(error) { failures++ })
	return failures
}

func expectLines(t *testing.T, path string, want ...string) {
	t.Helper()
	text, err := os.ReadFile(path)
	must(t, err)
	var got []string
	for line := range strings.Lines(string(text)) {
		var v struct {
			Client, Method, Target string
			Status, Bytes          int
		}
		must(t, json.Unmarshal([]byte(line), &v))
		host, _, _ := strings.Cut(v.Client, ":")
		got = append(got, fmt.Sprintf("%s %s %s %d %d", host, v.Method, v.Target, v.Status, v.Bytes))
	}
	if got, want := strings.Join(got, "\n"), strings.Join(want, "\n"); got != want {
		t.Errorf("the log has\n%s\nwant\n%s", got, want)
	}
}

func TestTheAccessLogHasALineForEachReplyAndFollowsARotation(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{eventLoop, standard, overTLS, standardTLS} {
		r, path, get := logged(t, kind)
		const hostile = `/small?"},{"status":500,\n<b>`
		long := "/small?" + strings.Repeat("x", 2000)
		get("/small", http.Header{"Range": {"bytes=2-4"}})
		get("/hasty", http.Header{})
		get(hostile, http.Header{})
		flush(r.server.Access)
		must(t, os.Rename(path, path+".1"))
		get(long, http.Header{"If-None-Match": {`"tag"`}})
		flush(r.server.Access)
		expectLines(t, path+".1", "127.0.0.1 GET /small 206 3", "127.0.0.1 GET /hasty 200 10", "127.0.0.1 GET "+hostile+" 200 10")
		expectLines(t, path, "127.0.0.1 GET "+long[:512]+" 304 0")
	}
}

func TestAnAccessLogThatIsNotWrittenHoldsUpNobody(t *testing.T) {
	t.Parallel()
	r, path, _ := logged(t, eventLoop)
	const requests, batch = 17_000, 100 // more than its queue holds
	v := r.dial()
	for range requests / batch {
		_, err := io.WriteString(v.conn, strings.Repeat(request("HEAD", "/small"), batch))
		must(t, err)
		for range batch {
			response, err := http.ReadResponse(v.in, &http.Request{Method: http.MethodHead})
			must(t, err)
			must(t, response.Body.Close())
		}
	}
	log := r.server.Access
	overflowed := log.Lost.Load()
	must(t, os.RemoveAll(filepath.Dir(path)))
	if failures := flush(log); overflowed == 0 || failures != 1 || log.Lost.Load() != requests {
		t.Errorf("%d lines overflowed, %d writes failed, and %d lines are counted as lost", overflowed, failures, log.Lost.Load())
	}
}
