package socket

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"

	"golang.org/x/net/dns/dnsmessage"
)

// answerOnce answers one query for an IPv4 address, as a name server does over TCP.
func answerOnce(c net.Conn, address netip.Addr) {
	defer c.Close()
	var size uint16
	var m dnsmessage.Message
	_ = binary.Read(c, binary.BigEndian, &size)
	query, _ := io.ReadAll(io.LimitReader(c, int64(size)))
	if m.Unpack(query) != nil {
		return
	}
	m.Response, m.Authoritative, m.Additionals = true, true, nil
	if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
		m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: address.As4()}}}
	}
	answer, _ := m.Pack()
	_, _ = c.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
}

func TestANameKeepsItsLastAddressWhileNoServerAnswers(t *testing.T) {
	t.Setenv("GODEBUG", "netdns=go") // so that every query comes to dialServer
	var served atomic.Pointer[netip.Addr]
	n := names{dialServer: func(context.Context, string, string) (net.Conn, error) {
		address := served.Load()
		if address == nil {
			return nil, errors.New("it is down")
		}
		near, far := net.Pipe()
		go answerOnce(far, *address)
		return near, nil
	}}
	const name = "store.lockstep.test."
	if found, err := n.find(t.Context(), name); err == nil {
		t.Fatalf("found %v with no server", found)
	}
	for _, address := range []netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3")} {
		served.Store(&address)
		for found := []netip.Addr{{}}; found[0].Unmap() != address; { // a busy machine may give the last address first
			var err error
			if found, err = n.find(t.Context(), name); err != nil {
				t.Fatal(err)
			}
		}
		served.Store(nil)
		if found, err := n.find(t.Context(), name); err != nil || found[0].Unmap() != address {
			t.Errorf("with the server down, got %v, %v; want %v", found, err, address)
		}
	}
}

func TestLaterLookUpsPassOverEarlierServers(t *testing.T) {
	n := names{dialServer: func(context.Context, string, string) (net.Conn, error) { return nil, io.EOF }}
	for skipped := range nameServers {
		resolver := n.resolverAfter(skipped)
		for i, server := range []string{"first", "second", "third", "first"} {
			if _, err := resolver.Dial(t.Context(), "udp", server); errors.Is(err, io.EOF) != (i%nameServers >= skipped) {
				t.Errorf("after %d, the %s server gives %v", skipped, server, err)
			}
		}
	}
}
