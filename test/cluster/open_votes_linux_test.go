//go:build system

package cluster

import (
	"encoding/binary"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/link"
	"lockstep/internal/transport/pki"
	"lockstep/test/openbug"
	"lockstep/test/rig"
)

// A channel's votes take about 3 kbit/s, so these are a thousand channels'. At 3% loss and 60 ms, a Reno connection carries under half of that.
func TestVotesKeepUpOnALinkThatLosesPackets(t *testing.T) {
	rig.InOwnNetwork(t, 60*time.Millisecond, func(lossy *rig.LossyLink) {
		marked := openbug.Expect(t, "votes-queue-on-lossy-links", "behind")
		const sender, receiver = "ashford-store-1", "coralline-store-1"
		const every, size, sentFor = 20 * time.Millisecond, 7500, 5 * time.Second
		var newest atomic.Int64 // how long after the start the last envelope to arrive was sent
		a, b := twoMeshes(t, sender, receiver, func(_ string, envelope []byte) { newest.Store(int64(binary.BigEndian.Uint64(envelope))) })
		rig.Eventually(t, 20*time.Second, func() error {
			if !a.IsUp(receiver) || !b.IsUp(sender) {
				return net.ErrClosed
			}
			return nil
		})

		lossy.PerMille.Store(30)
		began := time.Now()
		for at := every; at <= sentFor; at += every {
			time.Sleep(time.Until(began.Add(at)))
			a.Send(receiver, binary.BigEndian.AppendUint64(make([]byte, 0, size), uint64(at))[:size])
		}
		if behind := sentFor - time.Duration(newest.Load()); behind > time.Second {
			marked.Errorf("after %v the votes are %v behind", sentFor, behind)
		}
	})
}

// twoMeshes has one store dial another at the far end of the link.
func twoMeshes(t *testing.T, dialing, accepting string, receive func(from string, envelope []byte)) (a, b *link.Mesh) {
	cluster, err := config.Load(filepath.Join(rig.Root(t), "deploy", "cluster.example.yaml"))
	rig.Must(t, err)
	dir := t.TempDir()
	rig.Must(t, pki.Issue(dir, cluster))
	start := func(name string) (*link.Mesh, *pki.Credentials) {
		credentials, err := pki.Load(dir, name)
		rig.Must(t, err)
		mesh := link.New(credentials, name, receive, slog.New(slog.DiscardHandler))
		t.Cleanup(mesh.Close)
		return mesh, credentials
	}
	a, _ = start(dialing)
	b, credentials := start(accepting)
	listener, err := net.Listen("tcp", ":0")
	rig.Must(t, err)
	server := &http.Server{Handler: b, TLSConfig: credentials.ServerTLS(), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	t.Cleanup(func() { _ = server.Close() })
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	a.Dial(map[string]string{accepting: net.JoinHostPort(rig.FarHost, port)})
	return a, b
}
