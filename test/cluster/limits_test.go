//go:build system

package cluster

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/test/rig"
)

func TestEveryPortRefusesHugeHeadsAndDropsSilentClientsWhilePublishing(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{})
	verdict := c.Watch(c.Config)
	clients := map[string]*http.Client{c.Viewers(0): http.DefaultClient}
	for _, p := range c.Processes.Where(func(n config.Node) bool { return n.Role != "encoder" }) {
		clients["https://"+p.Address] = c.Credentials(pki.OperatorName).Client(p.Name)
	}
	var silent sync.WaitGroup
	for base, client := range clients {
		_, address, _ := strings.Cut(base, "//")
		for range 20 {
			conn, err := net.Dial("tcp", address)
			rig.Must(t, err)
			rig.Must(t, conn.SetDeadline(time.Now().Add(30*time.Second)))
			_, err = conn.Write([]byte("G"))
			rig.Must(t, err)
			silent.Go(func() {
				defer conn.Close()
				if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
					t.Errorf("%s keeps a client that stopped after one byte", base)
				}
			})
		}
		// The server may hang up before the client has read its refusal.
		status, _, err := rig.Get(t, client, base+"/healthz?"+strings.Repeat("x", 32<<10))
		if err == nil && status != http.StatusRequestHeaderFieldsTooLarge && status != http.StatusRequestURITooLong {
			t.Errorf("%s answered %d to a head of 32 KiB", base, status)
		}
	}
	silent.Wait()
	expectNoGap(t, verdict())
}
