//go:build system

package input

import (
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"
	"golang.org/x/net/ipv4"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func freePort(t *testing.T) int {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer socket.Close()
	return socket.LocalAddr().(*net.UDPAddr).Port
}

// expect calls send until ten datagrams have arrived at an address, all of which must be the feed's.
func expect(t *testing.T, address string, send func()) {
	var arrived, others atomic.Int64
	go Keep(t.Context(), address, slog.Default(), func(p []byte) {
		if arrived.Add(1); string(p) != "feed" {
			others.Add(1)
		}
	})
	for deadline := time.Now().Add(30 * time.Second); arrived.Load() < 10 && time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		send()
	}
	if arrived.Load() < 10 || others.Load() > 0 {
		t.Errorf("%d datagrams arrived, and %d were not the feed's", arrived.Load(), others.Load())
	}
}

func TestAMulticastGroupIsToldFromAnotherOnItsPort(t *testing.T) {
	port := freePort(t)
	loopback, err := net.InterfaceByName("lo")
	must(t, err)
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer socket.Close()
	must(t, ipv4.NewPacketConn(socket).SetMulticastInterface(loopback))
	must(t, ipv4.NewPacketConn(socket).SetMulticastTTL(0))
	go Keep(t.Context(), fmt.Sprintf("udp://239.255.77.2:%d?interface=lo", port), slog.Default(), func([]byte) {})
	expect(t, fmt.Sprintf("udp://@239.255.77.1:%d?interface=lo", port), func() {
		_, _ = socket.WriteToUDP([]byte("feed"), &net.UDPAddr{IP: net.IPv4(239, 255, 77, 1), Port: port})
		_, _ = socket.WriteToUDP([]byte("other"), &net.UDPAddr{IP: net.IPv4(239, 255, 77, 2), Port: port})
	})
}

func TestSRTIsReceivedAsListenerAndAsCaller(t *testing.T) {
	options := srt.DefaultConfig()
	options.Passphrase = "a long enough secret"
	for _, mode := range []string{"listener", "caller"} {
		address := fmt.Sprintf("127.0.0.1:%d", freePort(t))
		connect := func() (srt.Conn, error) { return srt.Dial("srt", address, options) }
		if mode == "caller" {
			listener, err := srt.Listen("srt", address, options)
			must(t, err)
			t.Cleanup(listener.Close)
			connect = func() (srt.Conn, error) { return accept(listener, options.Passphrase) }
		}
		var sender io.Writer
		expect(t, "srt://"+address+"?passphrase=a+long+enough+secret&mode="+mode, func() {
			if sender != nil {
				_, _ = sender.Write([]byte("feed"))
			} else if conn, err := connect(); err == nil {
				sender = conn
			}
		})
	}
}

// restamp relays one SRT caller's packets to a port, with other timestamps, and returns the address to call.
func restamp(t *testing.T, port int, change func(microseconds uint32) uint32) string {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	go func() {
		var caller *net.UDPAddr
		for p := make([]byte, 1500); ; {
			size, from, err := socket.ReadFromUDP(p)
			if err != nil {
				return
			}
			to := caller
			if from.Port != port {
				caller, to = from, &net.UDPAddr{IP: from.IP, Port: port}
				binary.BigEndian.PutUint32(p[8:], change(binary.BigEndian.Uint32(p[8:])))
			}
			_, _ = socket.WriteToUDP(p[:size], to)
		}
	}()
	return socket.LocalAddr().String()
}

// A caller's timestamps count from when it began to call, which here is ten minutes ago.
func TestAnSRTCallersWaitDoesNotDelayItsFeed(t *testing.T) {
	port := freePort(t)
	address := restamp(t, port, func(at uint32) uint32 { return at + 600_000_000 })
	var sender io.Writer
	expect(t, fmt.Sprintf("srt://127.0.0.1:%d?mode=listener", port), func() {
		if sender != nil {
			_, _ = sender.Write([]byte("feed"))
		} else if conn, err := srt.Dial("srt", address, srt.DefaultConfig()); err == nil {
			t.Cleanup(func() { _ = conn.Close() })
			sender = conn
		}
	})
}
