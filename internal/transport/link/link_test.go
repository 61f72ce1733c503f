package link

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

const store, otherStore, packager, encoder = "ashford-store-1", "coralline-store-1", "north-packager-1", "ashford-encoder-1"

type delivery struct {
	from     string
	envelope []byte
}

type node struct {
	*Mesh
	address string
	inbox   chan delivery
}

func credentials(t *testing.T) (string, *config.Cluster) {
	cluster, err := config.Load("../../../deploy/cluster.example.yaml")
	must(t, err)
	dir := t.TempDir()
	must(t, pki.Issue(dir, cluster))
	return dir, cluster
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(t *testing.T, dir, name string) *node {
	creds, err := pki.Load(dir, name)
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	n := &node{address: listener.Addr().String(), inbox: make(chan delivery, 16)}
	n.Mesh = New(creds, name, func(from string, envelope []byte) {
		select {
		case n.inbox <- delivery{from, envelope}:
		case <-t.Context().Done():
		}
	}, slog.New(slog.DiscardHandler))
	server := &http.Server{Handler: n, TLSConfig: creds.ServerTLS(), ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0)}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	t.Cleanup(func() { _ = server.Close(); n.Close() })
	return n
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never saw %s", what)
		}
	}
}

func (n *node) up() bool { return len(n.Stats().Connected) > 0 }

func join(t *testing.T, dialing, accepting *node, address string) {
	dialing.Dial(map[string]string{accepting.self: address})
	await(t, "the link come up", func() bool { return dialing.up() && accepting.up() })
}

func TestEnvelopesArriveWholeAndInOrderBothWays(t *testing.T) {
	dir, _ := credentials(t)
	a, b := start(t, dir, packager), start(t, dir, store)
	join(t, a, b, b.address)
	a.Dial(map[string]string{store: b.address}) // the same set again must not break the link
	sizes := []int{1, 70_000, MaxEnvelope, 3}
	for _, pair := range [][2]*node{{a, b}, {b, a}} {
		from, to := pair[0], pair[1]
		from.Send(to.self, make([]byte, MaxEnvelope+1))
		for i, size := range sizes {
			from.Send(to.self, bytes.Repeat([]byte{byte(i)}, size))
		}
		for i, size := range sizes {
			if got := <-to.inbox; got.from != from.self || !bytes.Equal(got.envelope, bytes.Repeat([]byte{byte(i)}, size)) {
				t.Fatalf("envelope %d: got %d bytes from %s", i, len(got.envelope), got.from)
			}
		}
	}
	a.Dial(nil)
	await(t, "the link end", func() bool { return !a.up() && !b.up() })
}

func TestStalledPeerCostsBoundedMemoryAndKeepsOrder(t *testing.T) {
	dir, _ := credentials(t)
	a, b := start(t, dir, packager), start(t, dir, store)
	join(t, a, b, b.address)
	const count, size = 4000, 64 << 10
	for i := range uint32(count) {
		a.Send(store, binary.BigEndian.AppendUint32(make([]byte, size-4, size), i))
	}
	stats := a.Stats()
	if stats.Dropped == 0 || stats.SentBytes > 3*maxQueuedBytes {
		t.Fatalf("took %d bytes and dropped %d envelopes", stats.SentBytes, stats.Dropped)
	}
	last := -1
	for range count - stats.Dropped {
		i := int(binary.BigEndian.Uint32((<-b.inbox).envelope[size-4:]))
		if i <= last {
			t.Fatalf("%d came after %d", i, last)
		}
		last = i
	}
}

// blackHole forwards to target. A connection that has met cut loses everything from then on.
func blackHole(t *testing.T, target string, cut *atomic.Bool) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	pump := func(to io.Writer, from net.Conn) {
		defer from.Close()
		for buffer := make([]byte, 4096); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			if cut.Load() {
				to = io.Discard
			}
			_, _ = to.Write(buffer[:n])
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", target); err == nil {
				go pump(near, far)
				go pump(far, near)
			}
		}
	}()
	return listener.Addr().String()
}

func TestSilentPartitionIsNoticedAndHeals(t *testing.T) {
	t.Parallel()
	dir, _ := credentials(t)
	a, b := start(t, dir, store), start(t, dir, otherStore)
	var cut atomic.Bool
	join(t, a, b, blackHole(t, b.address, &cut))
	cut.Store(true)
	await(t, "both ends notice", func() bool { return !a.up() && !b.up() })
	a.Send(otherStore, []byte("stale"))
	cut.Store(false)
	await(t, "the link come back", func() bool { return a.up() && b.up() })
	a.Send(otherStore, []byte("fresh"))
	if got := <-b.inbox; string(got.envelope) != "fresh" {
		t.Errorf("got %q", got.envelope)
	}
}

func TestOnlyStoresAndPackagersMayLink(t *testing.T) {
	dir, _ := credentials(t)
	b := start(t, dir, store)
	for name, want := range map[string]int{encoder: 403, pki.OperatorName: 403, "source": 403, packager: 426} {
		creds, err := pki.Load(dir, name)
		must(t, err)
		answer, err := creds.Client(store).Get("https://" + b.address + Path)
		must(t, err)
		must(t, answer.Body.Close())
		if answer.StatusCode != want {
			t.Errorf("%s got %d, want %d", name, answer.StatusCode, want)
		}
	}
}

func TestLinkDoesNotOutliveARetiredAuthority(t *testing.T) {
	t.Parallel()
	dir, cluster := credentials(t)
	left := t.TempDir()
	must(t, os.CopyFS(left, os.DirFS(dir)))
	a, b := start(t, left, packager), start(t, dir, store)
	join(t, a, b, b.address)
	must(t, pki.AddAuthority(dir, ""))
	must(t, pki.Renew(dir, cluster))
	must(t, pki.RetireAuthority(dir, cluster))
	await(t, "the link end", func() bool { return !a.up() && !b.up() })
}

func FuzzReadFrames(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 0, 0, 0, 2, 'h', 'i', 0xff, 0, 0, 0})
	f.Fuzz(func(t *testing.T, stream []byte) {
		read := func(stream []byte) (envelopes [][]byte) {
			_ = readFrames(bytes.NewReader(stream), func(envelope []byte) { envelopes = append(envelopes, envelope) })
			return envelopes
		}
		var again bytes.Buffer
		out := bufio.NewWriter(&again)
		envelopes := read(stream)
		for _, envelope := range envelopes {
			writeFrame(out, envelope)
		}
		must(t, out.Flush())
		if again.Len() > len(stream) || !slices.EqualFunc(read(again.Bytes()), envelopes, bytes.Equal) {
			t.Fatalf("%x was read as %x", stream, envelopes)
		}
	})
}
