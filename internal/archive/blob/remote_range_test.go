package blob

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestRangesThatAreReadToTheirLastByteShareAConnection(t *testing.T) {
	const size = 100_000
	folder := NewFolder(t.TempDir())
	must(t, Write(t.Context(), folder.Put, "a", make([]byte, 2*size)))
	// The answer's end comes only once its reader has, or is about to take, the last byte.
	reading := make(chan struct{}, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		Handler(folder).ServeHTTP(w, r)
		_ = http.NewResponseController(w).Flush()
		<-reading
	}))
	var connections atomic.Int64
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connections.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	for range 20 {
		body, err := Remote{server.Client(), server.URL}.Get(t.Context(), "a", 7, size)
		must(t, err)
		_, err = io.ReadFull(body, make([]byte, size-1))
		must(t, err)
		reading <- struct{}{}
		_, err = io.ReadFull(body, make([]byte, 1))
		must(t, err)
		must(t, body.Close())
	}
	if connections.Load() != 1 {
		t.Errorf("they took %d connections", connections.Load())
	}
}
