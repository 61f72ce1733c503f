//go:build system

package input

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"
	"golang.org/x/net/ipv4"

	"lockstep/internal/plan/config"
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
			connect = func() (srt.Conn, error) {
				request, err := listener.Accept2()
				if err != nil {
					return nil, err
				}
				must(t, request.SetPassphrase(options.Passphrase))
				return request.Accept()
			}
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

// relay carries packets between an SRT caller and a port, and returns the address to call. passes may change each, or lose it.
func relay(t *testing.T, port int, passes func(packet []byte, isCallers bool) bool) string {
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
			}
			if passes(p[:size], from.Port != port) {
				_, _ = socket.WriteToUDP(p[:size], to)
			}
		}
	}()
	return socket.LocalAddr().String()
}

// A caller's timestamps count from when it began to call, which here is ten minutes ago.
func TestAnSRTCallersWaitDoesNotDelayItsFeed(t *testing.T) {
	port := freePort(t)
	address := relay(t, port, func(p []byte, isCallers bool) bool {
		if isCallers {
			binary.BigEndian.PutUint32(p[8:], binary.BigEndian.Uint32(p[8:])+600_000_000)
		}
		return true
	})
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

func TestOnlyTheNamedSourceOfAGroupIsTaken(t *testing.T) {
	group := &net.UDPAddr{IP: net.IPv4(232, 77, 0, 1), Port: freePort(t)}
	loopback, err := net.InterfaceByName("lo")
	must(t, err)
	senders := map[string]*net.UDPConn{}
	for says, host := range map[string]byte{"feed": 2, "other": 3} {
		socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, host)})
		must(t, err)
		defer socket.Close()
		must(t, ipv4.NewPacketConn(socket).SetMulticastInterface(loopback))
		must(t, ipv4.NewPacketConn(socket).SetMulticastTTL(0))
		senders[says] = socket
	}
	go Keep(t.Context(), fmt.Sprintf("udp://127.0.0.3@%s?interface=lo", group), slog.Default(), func([]byte) {})
	expect(t, fmt.Sprintf("udp://127.0.0.2@%s?interface=lo", group), func() {
		for says, socket := range senders {
			_, _ = socket.WriteToUDP([]byte(says), group)
		}
	})
}

// inbox is a subscription that keeps the last thing to arrive.
type inbox struct {
	*Subscription
	last atomic.Pointer[string]
}

func subscribe(t *testing.T, inputs *Inputs, text string) *inbox {
	address, err := config.ParseFeedAddress(text)
	must(t, err)
	in := new(inbox)
	in.Subscription = inputs.Subscribe(address, slog.Default(), func(p []byte) { in.last.Store(new(string(p))) })
	t.Cleanup(in.Close)
	return in
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never: " + what)
		}
	}
}

func TestCallersOfOneSRTPortReachOnlyTheFeedThatTheyName(t *testing.T) {
	const secret = "a long enough secret"
	var inputs Inputs
	port := fmt.Sprintf("127.0.0.1:%d", freePort(t))
	red := subscribe(t, &inputs, "srt://"+port+"?mode=listener&streamid=red")
	blue := subscribe(t, &inputs, "srt://"+port+"?mode=listener&streamid=#!::r=blue&passphrase="+secret)
	call := func(streamID, passphrase string) (srt.Conn, error) {
		options := srt.DefaultConfig()
		options.StreamId, options.Passphrase = streamID, passphrase
		return srt.Dial("srt", port, options)
	}
	reaches := func(streamID, passphrase string, in *inbox) {
		var conn srt.Conn
		eventually(t, streamID+" arrives", func() bool {
			if conn == nil {
				conn, _ = call(streamID, passphrase)
				return false
			}
			_, _ = conn.Write([]byte(streamID))
			return in.last.Load() != nil
		})
		t.Cleanup(func() { _ = conn.Close() })
	}
	reaches("#!::m=publish,r=blue", secret, blue)
	if red.last.Load() != nil {
		t.Fatalf("red got %q", *red.last.Load())
	}
	for _, stranger := range [][2]string{{"green", ""}, {"", ""}, {"blue", ""}, {"blue", "another long secret"}, {"red", secret}} {
		if _, err := call(stranger[0], stranger[1]); err == nil {
			t.Errorf("a caller with the id %q and the passphrase %q was let in", stranger[0], stranger[1])
		}
	}
	if err := red.Err(); err == nil || !strings.Contains(err.Error(), "passphrase") {
		t.Errorf("red gives the cause %v", err)
	}
	blue.Close()
	reaches("red", "", red)
	if _, err := call("blue", secret); err == nil {
		t.Error("a feed that is closed still takes callers")
	}
}

func TestAPortThatIsTakenIsNamedAndIsUsedOnceItIsFree(t *testing.T) {
	for _, form := range []string{"udp://127.0.0.1:%d", "srt://127.0.0.1:%d?mode=listener"} {
		var ours, theirs Inputs
		port := freePort(t)
		address := fmt.Sprintf(form, port)
		first, second := subscribe(t, &theirs, address), subscribe(t, &ours, address)
		inUse := func(in *inbox) bool { return errors.Is(in.Err(), syscall.EADDRINUSE) }
		eventually(t, "one of two finds the port in use", func() bool { return inUse(first) || inUse(second) })
		if inUse(first) {
			first, second = second, first
		}
		first.Close()
		eventually(t, "the other gets the port", func() bool { return second.Err() == nil })
	}
}

func TestAnSRTListenerOnAHostNameSaysWhyItRefusesACaller(t *testing.T) {
	var inputs Inputs
	port := freePort(t)
	in := subscribe(t, &inputs, fmt.Sprintf("srt://localhost:%d?mode=listener", port))
	eventually(t, "the cause is given", func() bool {
		to := fmt.Sprintf("srt://127.0.0.1:%d?transtype=file", port)
		_ = exec.CommandContext(t.Context(), "ffmpeg", "-nostdin", "-f", "lavfi", "-i", "sine=d=0.1", "-f", "mpegts", to).Run()
		return strings.Contains(fmt.Sprint(in.Err()), "tsbpd")
	})
}

func TestAnSRTSenderIsHeardWhateverItDoesAboutLosses(t *testing.T) {
	for _, option := range []string{"tlpktdrop", "nakreport"} {
		t.Run(option, func(t *testing.T) {
			var inputs Inputs
			address := fmt.Sprintf("srt://127.0.0.1:%d?", freePort(t))
			in := subscribe(t, &inputs, address+"mode=listener")
			eventually(t, "the sender is heard, or the cause is given", func() bool {
				_ = exec.CommandContext(t.Context(), "ffmpeg", "-nostdin", "-re", "-f", "lavfi", "-i", "sine=d=1", "-f", "mpegts", address+option+"=0").Run()
				return in.last.Load() != nil || strings.Contains(fmt.Sprint(in.Err()), "refused")
			})
			if in.last.Load() == nil {
				t.Errorf("the sender is refused: %v", in.Err())
			}
		})
	}
}

func TestAnSRTSenderThatListensIsHeardWhateverItDoesAboutLosses(t *testing.T) {
	var inputs Inputs
	address := fmt.Sprintf("srt://127.0.0.1:%d?passphrase=0123456789", freePort(t))
	in := subscribe(t, &inputs, address)
	sender := exec.CommandContext(t.Context(), "ffmpeg", "-nostdin", "-re", "-f", "lavfi", "-i", "sine", "-f", "mpegts", address+"&mode=listener&tlpktdrop=0&nakreport=0")
	if err := sender.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = sender.Wait() })
	eventually(t, "the sender is heard", func() bool { return in.last.Load() != nil })
}

func TestAnSRTSenderThatStatesAnOldVersionIsHeard(t *testing.T) {
	var inputs Inputs
	port := freePort(t)
	in := subscribe(t, &inputs, fmt.Sprintf("srt://0.0.0.0:%d?mode=listener", port))
	address := relay(t, port, func(p []byte, isCallers bool) bool {
		if isCallers && isPacket(p, handshakePacket) && len(p) > extensionsAt {
			binary.BigEndian.PutUint32(p[extensionsAt+4:], 0x010304)
		}
		return true
	})
	eventually(t, "the sender is heard", func() bool {
		_ = exec.CommandContext(t.Context(), "ffmpeg", "-nostdin", "-re", "-f", "lavfi", "-i", "sine=d=1", "-f", "mpegts", "srt://"+address).Run()
		return in.last.Load() != nil
	})
}

func TestAnSRTCallSurvivesTheLossOfItsAnswer(t *testing.T) {
	const handshake, socketAt, typeAt, conclusion = 0x8000_0000, 12, 36, 0xffff_ffff
	var inputs Inputs
	var unanswered string // the socket id of that call
	var repeated atomic.Bool
	port := freePort(t)
	in := subscribe(t, &inputs, fmt.Sprintf("srt://127.0.0.1:%d?mode=listener", port))
	address := relay(t, port, func(p []byte, isCallers bool) bool {
		accepts := !isCallers && len(p) >= typeAt+4 && binary.BigEndian.Uint32(p) == handshake && binary.BigEndian.Uint32(p[typeAt:]) == conclusion
		if !accepts {
			return true
		}
		switch socket := string(p[socketAt:][:4]); unanswered {
		case "":
			unanswered = socket
			return false
		case socket:
			repeated.Store(true)
		}
		return true
	})
	eventually(t, "a call is heard", func() bool {
		_ = exec.CommandContext(t.Context(), "ffmpeg", "-nostdin", "-re", "-f", "lavfi", "-i", "sine=d=1", "-f", "mpegts", "srt://"+address).Run()
		return in.last.Load() != nil
	})
	if !repeated.Load() {
		t.Error("the call whose answer was lost got no other")
	}
}
