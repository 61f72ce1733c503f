package input

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	srt "github.com/datarhei/gosrt"

	udp "lockstep/internal/base/socket"
)

const (
	// maxUnaccepted bounds the sockets that strangers can have a proxy open. The oldest makes way.
	maxUnaccepted = 256
	// pathIdle is far longer than either end of a connection goes without a packet.
	pathIdle    = 30 * time.Second
	lastPackets = 20 * time.Millisecond
	// maxSRTPacket is above the 1,500 bytes that SRT allows.
	maxSRTPacket = 2048
)

// proxy carries the packets between SRT's callers and a listener, and passes each through conform. gosrt is at one end,
// on the loopback interface. It opens its own socket, and refuses a sender before any hook is called, so there is no other way in.
type proxy struct {
	front    *net.UDPConn
	listener *net.UDPAddr
	options  srt.Config // gosrt's
	calls    bool       // gosrt is the caller
	running  sync.WaitGroup

	mu     sync.Mutex
	paths  map[netip.AddrPort]*path
	newest []*path
}

// path is one caller's own socket to the listener, which tells callers apart by their addresses.
type path struct {
	*net.UDPConn
	caller   netip.AddrPort
	called   []byte // the control messages of its first packet
	accepted atomic.Bool
	// Each passes a packet on. The one towards gosrt does so through an srtEnd.
	toListener, toCaller func([]byte)
}

// startProxy returns once it listens at the front address.
func startProxy(front, listener *net.UDPAddr, options srt.Config, calls bool) (*proxy, error) {
	network := "udp"
	if front.IP.To4() != nil {
		network = "udp4"
	}
	conn, err := net.ListenUDP(network, front)
	if err != nil {
		return nil, err
	}
	_ = conn.SetReadBuffer(receiveBuffer) // with less, SRT asks again for what is dropped
	udp.NoteDestinations(conn)
	x := &proxy{front: conn, listener: listener, options: options, calls: calls, paths: map[netip.AddrPort]*path{}}
	x.running.Go(x.carryCalls)
	return x, nil
}

// close first lets gosrt's last packets through. They tell the sender that the connection is over, which it would otherwise take seconds to find out.
func (x *proxy) close() {
	time.Sleep(lastPackets)
	_ = x.front.Close()
	x.running.Wait()
}

func (x *proxy) carryCalls() {
	packet, control := make([]byte, maxSRTPacket), make([]byte, 128)
	for {
		size, controlSize, _, caller, err := x.front.ReadMsgUDPAddrPort(packet, control)
		if errors.Is(err, net.ErrClosed) {
			break
		} else if err != nil {
			continue
		}
		if to := x.pathOf(caller, control[:controlSize], isPacket(packet[:size], handshakePacket)); to != nil {
			conform(packet[:size])
			to.toListener(packet[:size])
		}
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, p := range x.paths {
		_ = p.Close()
	}
}

// pathOf returns nil if the caller has none, and is to get none.
func (x *proxy) pathOf(caller netip.AddrPort, control []byte, opens bool) *path {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.paths[caller] != nil || !opens {
		return x.paths[caller]
	}
	conn, err := net.DialUDP("udp", nil, x.listener)
	if err != nil {
		return nil // the call times out
	}
	_ = conn.SetReadBuffer(receiveBuffer)
	p := &path{UDPConn: conn, caller: caller, called: slices.Clone(control)}
	p.toListener = func(packet []byte) { _, _ = conn.Write(packet) } // SRT makes up for a loss
	p.toCaller = func(packet []byte) { _ = udp.Reply(x.front, packet, p.called, caller) }
	toGosrt := &p.toListener
	if x.calls {
		toGosrt = &p.toCaller
	}
	*toGosrt = (&srtEnd{toGosrt: *toGosrt, idle: x.options.PeerIdleTimeout, latency: max(x.options.Latency, x.options.ReceiverLatency)}).pass
	if x.paths[caller], x.newest = p, append(x.newest, p); len(x.newest) > maxUnaccepted {
		if oldest := x.newest[0]; !oldest.accepted.Load() {
			_ = oldest.Close()
		}
		x.newest = x.newest[1:]
	}
	x.running.Go(func() { x.carryAnswers(p) })
	return p
}

func (x *proxy) carryAnswers(p *path) {
	packet := make([]byte, maxSRTPacket)
	for {
		_ = p.SetReadDeadline(time.Now().Add(pathIdle))
		size, err := p.Read(packet)
		if errors.Is(err, net.ErrClosed) || errors.Is(err, os.ErrDeadlineExceeded) {
			break
		} else if err != nil {
			continue // nobody listens yet
		}
		if !isPacket(packet[:size], handshakePacket) {
			p.accepted.Store(true)
		}
		conform(packet[:size])
		p.toCaller(packet[:size])
	}
	_ = p.Close()
	x.mu.Lock()
	defer x.mu.Unlock()
	delete(x.paths, p.caller)
}

// callerAt returns the true address of the caller that the listener sees at another.
func (x *proxy) callerAt(seen net.Addr) string {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, p := range x.paths {
		if p.LocalAddr().String() == seen.String() {
			return p.caller.String()
		}
	}
	return "an unknown address"
}
