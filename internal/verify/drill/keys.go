package drill

import (
	"context"
	"net"
	"net/http"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/verify/drill/scenario"
)

// serveKeys starts the mock key server, if the cluster names it, and gives the cluster its address.
func (st *stage) serveKeys(c *config.Cluster) (stop func(), err error) {
	source, named := c.KeyServers[scenario.MockKeyServer]
	if !named {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	source.SPEKE = "http://" + listener.Addr().String()
	c.KeyServers[scenario.MockKeyServer] = source
	server := &http.Server{Handler: &st.keys, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // until it is closed
	return func() { _ = server.Close() }, nil
}

// silenceKeys notes no outage, since a silent key server excuses nothing.
func (d *director) silenceKeys(ctx context.Context, step scenario.Step) {
	end := d.stage.keys.Silence()
	d.await(ctx, step.At+step.For)
	end()
}
