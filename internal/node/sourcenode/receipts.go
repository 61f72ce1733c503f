package sourcenode

import (
	"net"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
)

// receiptsBuffer is how many bytes of receipts a socket holds while the node's lock is taken.
const receiptsBuffer = 4 << 20

// hearReceipts puts what encoders have missed into the source's record, until the socket is closed.
func (n *node) hearReceipts(socket *net.UDPConn) {
	datagram := make([]byte, feed.MaxDatagram)
	for {
		size, err := socket.Read(datagram)
		if err != nil {
			return
		}
		n.mu.Lock()
		var from *target
		receipt, err := feed.ParseReceipt(datagram[:size], func(encoder string) *feed.Codec {
			if from = n.out.target(encoder); from == nil {
				return nil
			}
			return from.codec
		})
		if err == nil {
			n.core.Missed(from.site, from.name, from.deliveries.Hear(receipt), time.Now())
		}
		n.mu.Unlock()
	}
}
