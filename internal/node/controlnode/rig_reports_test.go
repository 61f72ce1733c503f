package controlnode_test

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"lockstep/internal/control/load"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/node/controlnode"
)

// clientOf returns a client that calls stores as a node of this release does.
func (c *cluster) clientOf(node string) *http.Client {
	creds := c.credentials(node)
	client := raftlog.NewClient(func(ctx context.Context, store string) (net.Conn, error) {
		return (&tls.Dialer{Config: creds.ClientTLS(store)}).DialContext(ctx, "tcp", c.known.Store(store).Address)
	})
	c.t.Cleanup(client.CloseIdleConnections)
	return client
}

// keepReporting tells the members that every store of the file is well and idle, until the test ends. Reports come from a node's role,
// which does not run here. Without them, a member that has run for load.FailedAfter takes all stores for dead, and refuses bookings.
func (c *cluster) keepReporting() {
	var reporters sync.WaitGroup
	c.t.Cleanup(reporters.Wait)
	for _, store := range c.known.Stores() {
		client := c.clientOf(store.Name)
		for _, member := range stores {
			report := func() {
				ctx, cancel := context.WithTimeout(c.t.Context(), load.SilentAfter)
				defer cancel()
				_ = raftlog.CallJSON(ctx, client, member, controlnode.Prefix+"report", load.Report{Cores: 64}, &struct{}{}) // the member may be stopped
			}
			reporters.Go(func() { timeline.Every(c.t.Context(), load.ReportEvery, report) })
		}
	}
}
