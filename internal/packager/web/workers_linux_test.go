package web_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"runtime"
	"sync"
	"testing"

	"lockstep/internal/base/usage"
	"lockstep/internal/packager/web"
)

// meeting answers a request only while it is answering another too.
type meeting struct {
	other  chan struct{}
	giveUp <-chan struct{}
}

func (m meeting) Serve(*web.Request, web.Replier) web.Response {
	select {
	case m.other <- struct{}{}:
	case <-m.other:
	case <-m.giveUp:
		return web.Text(http.StatusServiceUnavailable, "alone")
	}
	return ok(small)
}

func TestALoopThatIsStuckDoesNotHoldUpTheOthers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	defer func(cores int) { usage.Cores = cores }(usage.Cores)
	usage.Cores = 2
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	limits, err := web.DefaultLimits()
	if err != nil {
		t.Fatal(err)
	}
	var serving, asking sync.WaitGroup
	defer serving.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	server := &web.Server{Handler: meeting{make(chan struct{}), ctx.Done()}, Limits: limits}
	serving.Go(func() {
		if err := server.Serve(ctx, listener.(*net.TCPListener)); err != nil {
			t.Error(err)
		}
	})
	for range 2 {
		asking.Go(func() {
			client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
			response, err := client.Get("http://" + listener.Addr().String())
			if err != nil {
				t.Error(err)
				return
			}
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			if string(body) != string(small) {
				t.Errorf("the answer is %s: %q", response.Status, body)
			}
		})
	}
	asking.Wait()
}
