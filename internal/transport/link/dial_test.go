package link

import (
	"net"
	"sync/atomic"
	"testing"
	"time"
)

func TestPausedPeerIsNotFloodedWithDials(t *testing.T) {
	dir, cluster := credentials(t)
	stores := cluster.Stores()
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer paused.Close()
	var dials atomic.Int32
	go func() {
		for {
			socket, err := paused.Accept()
			if err != nil {
				return
			}
			defer socket.Close()
			dials.Add(1)
		}
	}()
	n, began := start(t, dir, stores[0].Name), time.Now()
	n.Dial(map[string]string{stores[1].Name: paused.Addr().String()})
	await(t, "it has dialed four times", func() bool { return dials.Load() >= 4 })
	if took := time.Since(began); took < unansweredRedial {
		t.Fatalf("four dials in %v", took)
	}
}
