package socket

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"

	"lockstep/test/openbug"
)

// Each value of names is one life of a node's process.
func TestANameKeepsItsLastAddressThroughARestart(t *testing.T) {
	marked := openbug.Expect(t, "restart-forgets-addresses", "after a restart")
	t.Setenv("GODEBUG", "netdns=go") // so that every query comes to dialServer
	const name = "store.lockstep.test."
	var isDown atomic.Bool
	dialServer := func(context.Context, string, string) (net.Conn, error) {
		if isDown.Load() {
			return nil, errors.New("it is down")
		}
		near, far := net.Pipe()
		go answerOnce(far, netip.MustParseAddr("127.0.0.2"))
		return near, nil
	}
	before, after := &names{dialServer: dialServer}, &names{dialServer: dialServer}
	if _, err := before.find(t.Context(), name); err != nil {
		t.Fatal(err)
	}
	isDown.Store(true)
	if _, err := after.find(t.Context(), name); err != nil {
		marked.Errorf("after a restart: %v", err)
	}
}
