package input

import (
	"context"
	"io"
	"net"
	"net/netip"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/packet"

	"lockstep/internal/media/mpegts"
)

// datagrams is a connection that may know what it has lost. A transport stream's own counters miss one burst in sixteen.
type datagrams interface {
	io.Closer
	// next returns a datagram, which is good until the next call, and how many are known to be missing just before it.
	next() (p []byte, missing uint32, err error)
}

// drain reads a connection until it fails or ctx ends, and closes it.
func drain(ctx context.Context, from datagrams, take func([]byte)) error {
	defer from.Close()
	defer context.AfterFunc(ctx, func() { _ = from.Close() })()
	largest := mpegts.Datagram
	for {
		p, missing, err := from.next()
		if err != nil {
			return err
		}
		largest = max(largest, len(p))
		if hole := mpegts.Hole(int64(missing) * int64(largest)); hole != nil {
			take(hole)
		}
		take(p)
	}
}

// udpDatagrams knows of those that this host dropped, as when the socket was full, and of none that were lost on the way.
type udpDatagrams struct {
	*net.UDPConn
	source          netip.Addr // if it is valid, other senders are ignored
	buffer, control []byte
	dropped         uint32

	sender  oneSender
	onRival func(netip.AddrPort) // may be nil
	ready   [][]byte
	one     [1][]byte // the usual room for those
}

func newUDPDatagrams(socket *net.UDPConn) *udpDatagrams {
	return &udpDatagrams{UDPConn: socket, buffer: make([]byte, 1<<16), control: make([]byte, 64)}
}

func (d *udpDatagrams) next() (p []byte, missing uint32, err error) {
	for len(d.ready) == 0 {
		size, controlSize, _, from, err := d.ReadMsgUDPAddrPort(d.buffer, d.control)
		if err != nil {
			return nil, 0, err
		}
		if d.source.IsValid() && from.Addr().Unmap().WithZone("") != d.source {
			continue
		}
		dropped := dropsIn(d.control[:controlSize])
		missing, d.dropped = missing+dropped-d.dropped, dropped
		var rival netip.AddrPort
		d.ready, rival = d.sender.offer(d.one[:0], d.buffer[:size], from, time.Now())
		if rival.IsValid() && d.onRival != nil {
			d.onRival(rival)
		}
	}
	p, d.ready = d.ready[0], d.ready[1:]
	return p, missing, nil
}

// srtDatagrams knows of all, by their sequence numbers. SRT gives up those that it cannot have sent again in time.
type srtDatagrams struct {
	srt.Conn
	last packet.Packet
	due  circular.Number
}

func (d *srtDatagrams) next() (p []byte, missing uint32, err error) {
	arrived, err := d.ReadPacket()
	if err != nil {
		return nil, 0, err
	}
	number := arrived.Header().PacketSequenceNumber
	if d.last != nil {
		d.last.Decommission()
		missing = number.Distance(d.due)
	}
	d.last, d.due = arrived, number.Inc()
	return arrived.Data(), missing, nil
}
