package rig

import (
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lockstep/test/needs"
)

// FarHost is this host again, at the far end of a LossyLink.
const FarHost = "192.0.2.2"

const insideVariable = "LOCKSTEP_TEST_IN_OWN_NETWORK"

// InOwnNetwork runs a test's body in a second process, which has a network namespace of its own. There TCP uses Reno,
// which takes every lost packet for congestion, and FarHost has that round trip.
func InOwnNetwork(t *testing.T, roundTrip time.Duration, body func(*LossyLink)) {
	if os.Getenv(insideVariable) != "" {
		body(newLossyLink(t, roundTrip))
		return
	}
	t.Parallel()
	own := &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	trial := exec.Command("ip", "tuntap", "add", "trial", "mode", "tun")
	trial.SysProcAttr = own
	needs.Require(t, "iproute2, and the right to make a network namespace with a tunnel", trial.Run())
	inside := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	inside.Env, inside.SysProcAttr = append(os.Environ(), insideVariable+"=1"), own
	output, err := inside.CombinedOutput()
	t.Logf("%s", output)
	Must(t, err)
}

// LossyLink is a tunnel that sends every packet back with its addresses swapped, late, and with some lost.
type LossyLink struct {
	// PerMille is how many of a thousand packets are lost, each way.
	PerMille atomic.Int32
	// Lost counts them.
	Lost atomic.Int64
}

type packet struct {
	bytes []byte
	due   time.Time
}

func newLossyLink(t *testing.T, roundTrip time.Duration) *LossyLink {
	if links, _ := net.Interfaces(); slices.ContainsFunc(links, func(l net.Interface) bool { return l.Flags&net.FlagUp != 0 }) {
		t.Fatalf("%s is set, and this is no new network namespace", insideVariable)
	}
	Must(t, os.WriteFile("/proc/sys/net/ipv4/tcp_congestion_control", []byte("reno"), 0))
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	Must(t, err)
	request, err := unix.NewIfreq("far")
	Must(t, err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	Must(t, unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	tunnel := os.NewFile(uintptr(fd), "tunnel")
	t.Cleanup(func() { Must(t, tunnel.Close()) })
	for _, words := range [][]string{
		{"link", "set", "lo", "up"}, {"addr", "add", "192.0.2.1/24", "dev", "far"}, {"link", "set", "far", "txqueuelen", "20000", "up"},
	} {
		Must(t, exec.Command("ip", words...).Run())
	}
	l, line := new(LossyLink), make(chan packet, 1<<16)
	go l.take(tunnel, line, roundTrip/2)
	go func() {
		for p := range line {
			time.Sleep(time.Until(p.due))
			_, _ = tunnel.Write(p.bytes) // it is one more lost packet
		}
	}()
	return l
}

// take puts packets on the delay line until the tunnel is closed. Swapping their addresses leaves their checksums right.
func (l *LossyLink) take(tunnel *os.File, line chan<- packet, delay time.Duration) {
	defer close(line)
	for {
		bytes := make([]byte, 1500)
		size, err := tunnel.Read(bytes)
		switch {
		case err != nil:
			return
		case bytes[0]>>4 != 4: // only IPv4 crosses
		case rand.Int32N(1000) < l.PerMille.Load():
			l.Lost.Add(1)
		default:
			copy(bytes[12:], slices.Concat(bytes[16:20], bytes[12:16]))
			line <- packet{bytes[:size], time.Now().Add(delay)}
		}
	}
}
