//go:build system

package input

import (
	"encoding/binary"
	"net"
	"testing"
	"time"

	"lockstep/internal/media/mpegts"
)

func TestDatagramsThatAFullSocketDroppedAreCounted(t *testing.T) {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer socket.Close()
	must(t, socket.SetReadBuffer(16<<10))
	must(t, countDrops(socket))
	must(t, socket.SetReadDeadline(time.Now().Add(time.Minute)))
	sender, err := net.Dial("udp", socket.LocalAddr().String())
	must(t, err)
	defer sender.Close()
	sent := uint32(0)
	send := func() {
		_, err := sender.Write(binary.BigEndian.AppendUint32(make([]byte, mpegts.Datagram-4), sent))
		must(t, err)
		sent++
	}
	const flood = 200
	for range flood {
		send()
	}
	from, dropped := newUDPDatagrams(socket), uint32(0)
	for due := uint32(0); due <= flood; send() {
		p, missing, err := from.next()
		must(t, err)
		number := binary.BigEndian.Uint32(p[len(p)-4:])
		if number != due+missing {
			t.Fatalf("datagram %d comes when %d is due, and %d are said to be missing", number, due, missing)
		}
		due, dropped = number+1, dropped+missing
	}
	if dropped == 0 {
		t.Error("the socket dropped nothing")
	}
}
