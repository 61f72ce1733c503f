package input

import (
	"net/netip"
	"slices"
	"time"

	"github.com/pion/rtp"
)

// mostHeld is yieldAfter of 100 Mbit/s, in datagrams.
const mostHeld = 5000

// livingPause is the longest that a living feed leaves between its clock references.
const livingPause = 100 * time.Millisecond

// oneSender passes on one sender's datagrams of a UDP port, since two that are mixed make a feed of neither.
//
// Another's are held until it is clear what that sender is. If the first goes on, it is a rival, and they are dropped. If the
// first stays silent for yieldAfter, it is the first restarted or replaced, and they are passed on with none missing.
// A pause of the network or of this host silences both, so a known rival must itself send for that long.
type oneSender struct {
	holder  sender
	heardAt time.Time
	held    []datagram

	rival     sender
	rivalAt   time.Time
	rivalSent time.Duration // since the holder was last heard
}

type datagram struct {
	from  sender
	bytes []byte
}

// sender is known by its RTP source if it has one, since the copies of a stream that come over two paths have two addresses.
type sender struct {
	address netip.AddrPort
	isRTP   bool
	ssrc    uint32
}

func senderOf(p []byte, address netip.AddrPort) sender {
	var packet rtp.Packet
	isRTP := len(p) > 0 && p[0] != syncByte && packet.Unmarshal(p) == nil && packet.Version == 2 && isWholePackets(packet.Payload)
	return sender{address, isRTP, packet.SSRC}
}

func (s sender) is(other sender) bool {
	if s.isRTP && other.isRTP {
		return s.ssrc == other.ssrc
	}
	return s.address == other.address
}

// offer takes a datagram, and appends those that are now to be passed on. It also returns the address of a rival, if this has shown one.
func (o *oneSender) offer(ready [][]byte, p []byte, address netip.AddrPort, now time.Time) (_ [][]byte, rival netip.AddrPort) {
	from := senderOf(p, address)
	if o.holder.isRTP && !from.isRTP && mayBeRTP(p) { // reports and error correction go with a feed, and are not another
		if address == o.holder.address {
			ready = append(ready, p)
		}
		return ready, rival
	}
	if !from.is(o.holder) && o.silence(from, now) < yieldAfter && len(o.held) < mostHeld {
		o.held = append(o.held, datagram{from, slices.Clone(p)})
		return ready, rival
	}
	for _, held := range o.held {
		if held.from.is(from) {
			ready = append(ready, held.bytes)
		} else {
			o.rival, rival = held.from, held.from.address
		}
	}
	o.holder, o.heardAt, o.held = from, now, nil
	o.rivalAt, o.rivalSent = now, 0
	return append(ready, p), rival
}

// silence notes another sender's datagram, and returns how much of the holder's silence counts for that sender.
func (o *oneSender) silence(from sender, now time.Time) time.Duration {
	if !from.is(o.rival) {
		return now.Sub(o.heardAt)
	}
	o.rivalAt, o.rivalSent = now, o.rivalSent+min(now.Sub(o.rivalAt), livingPause)
	return o.rivalSent
}
