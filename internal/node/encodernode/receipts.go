package encodernode

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lockstep/internal/encoder/synthetic/feed"
)

const receiptEvery = 50 * time.Millisecond

// receipts tells the simulated source what has reached the socket. It sees each datagram before the encoder does, so
// that a judge's account of what a site received owes nothing to the code that it judges.
type receipts struct {
	socket *net.UDPConn
	codec  *feed.Codec
	next   feed.Receipt
	sent   time.Time
}

func newReceipts(socket *net.UDPConn, codec *feed.Codec, encoder string) *receipts {
	return &receipts{socket: socket, codec: codec, next: feed.Receipt{Encoder: encoder, Life: rand.Uint64()}}
}

// note takes a datagram of frames that has been checked.
func (r *receipts) note(datagram []byte, from netip.AddrPort) {
	r.next.IDs = append(r.next.IDs, feed.IDOf(datagram))
	if len(r.next.IDs) < feed.MaxReceipted && time.Since(r.sent) < receiptEvery {
		return
	}
	var err error
	if r.next.Dropped, err = dropped(r.socket); err == nil {
		_, _ = r.socket.WriteToUDPAddrPort(r.codec.AppendReceipt(nil, r.next), from) // the source allows for lost receipts
	}
	r.next.First, r.next.IDs, r.sent = r.next.First+uint64(len(r.next.IDs)), r.next.IDs[:0], time.Now()
}

// dropped returns how many datagrams the kernel has had no room for in a socket.
func dropped(socket *net.UDPConn) (count uint32, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	var memory [unix.SK_MEMINFO_VARS]uint32
	size, refused := uint32(unsafe.Sizeof(memory)), unix.Errno(0)
	err = raw.Control(func(fd uintptr) {
		_, _, refused = unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&size)), 0)
	})
	if refused != 0 {
		return 0, refused
	}
	return memory[unix.SK_MEMINFO_DROPS], err
}
