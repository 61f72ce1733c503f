package storenode

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/mtls"
	"lockstep/internal/outcome"
	"lockstep/internal/pki"
	"lockstep/internal/store"
	"lockstep/internal/timeline"
)

func TestALineIsWarmedOnceAndUsedOnlyWhileItWorks(t *testing.T) {
	c := startCluster(t)
	const slotSize = 100_000
	var mu sync.Mutex
	var asked []string
	mux := http.NewServeMux()
	mux.HandleFunc("GET /padding/{size}", func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		asked = append(asked, r.Proto+" "+r.PathValue("size"))
		mu.Unlock()
		servePadding(w, r)
	})
	here, there := c.sites[0].Name, c.sites[1].Name
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	server := mtls.Server{Credentials: must(pki.Load(c.config.Current().Credentials, there)), Handler: mux, Log: slog.New(slog.DiscardHandler)}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() { _ = server.Serve(ctx, listener) }()

	l := &line{client: must(pki.Load(c.config.Current().Credentials, here)).Multiplexed(there)}
	probe := func() { l.probe(t.Context(), listener.Addr().String(), slotSize, new(sync.Mutex)) }
	if l.take() {
		t.Fatal("a line that was never probed was taken")
	}
	eventually(t, "the line works", func() bool { probe(); return l.take() })
	if l.leave(true); l.take() {
		t.Error("a line was taken straight after a fetch failed on it")
	}
	eventually(t, "the line works again", func() bool { probe(); return l.take() })
	l.client.CloseIdleConnections()
	eventually(t, "a new connection is warmed too", func() bool {
		probe()
		mu.Lock()
		defer mu.Unlock()
		return strings.Count(strings.Join(asked, ","), "HTTP/2.0 200000") == 2
	})
}

func TestSmallFetchesTakeAWorkingLineHoweverManyThereAre(t *testing.T) {
	c := startCluster(t)
	n := &node{creds: must(pki.Load(c.config.Current().Credentials, c.sites[0].Name))}
	l := n.lineTo("peer")
	onLine := func(size uint32, background bool) bool {
		client, _ := n.clientOf(store.Fetch{From: "peer", Value: outcome.Value{Size: size}, Background: background, Bulk: background}, int(size))
		return client == l.client
	}
	if onLine(1, false) {
		t.Error("a line that was never probed was taken")
	}
	l.goodUntil.Store(int64(timeline.Mono() + time.Hour))
	for i := range 2 * maxOnLine {
		if small, large := onLine(store.SmallSegment-1, false), onLine(store.SmallSegment, false); !small || large != (i < maxOnLine) {
			t.Fatalf("after %d of each, a small fetch is on the line: %t; a large one: %t", i, small, large)
		}
	}
	if onLine(1, true) {
		t.Error("a background fetch is on the line")
	}
}

func TestCopiesShareALine(t *testing.T) {
	c := startCluster(t)
	segment, from := c.publish(c.sites[0], c.sites[1]), c.sites[1]
	from.awaitCopy(segment)
	client := must(pki.Load(c.config.Current().Credentials, c.sites[0].Name)).Multiplexed(from.Name)
	defer client.CloseIdleConnections()
	var readers sync.WaitGroup
	for range maxOnLine {
		readers.Go(func() {
			response := must(client.Get("https://" + from.Address + from.copyPath(segment.Slot)))
			defer response.Body.Close()
			if body := must(io.ReadAll(response.Body)); response.ProtoMajor != 2 || string(body) != string(segment.Bytes()) {
				t.Errorf("%s gave %d bytes that are not the segment's %d", response.Proto, len(body), len(segment.Bytes()))
			}
		})
	}
	readers.Wait()
	from.expect(http.StatusBadRequest, "padding is 0 to", from.send(client, http.MethodGet, "/padding/99999999", nil))
}
