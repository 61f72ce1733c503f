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
	paths   paths // the holder's
	heardAt time.Time
	held    []datagram

	rival     sender
	rivalFrom time.Time // when its source number was first seen
	rivalAt   time.Time
	rivalSent time.Duration // since the holder was last heard
}

type datagram struct {
	from  sender
	bytes []byte
}

// sender is where a datagram came from, and what its RTP header says, if it has one.
type sender struct {
	address     netip.AddrPort
	isRTP       bool
	ssrc, stamp uint32
	number      uint16
}

func senderOf(p []byte, address netip.AddrPort) sender {
	var packet rtp.Packet
	isRTP := len(p) > 0 && p[0] != syncByte && packet.Unmarshal(p) == nil && packet.Version == 2 && isWholePackets(packet.Payload)
	return sender{address, isRTP, packet.SSRC, packet.Timestamp, packet.SequenceNumber}
}

func (s sender) hasSourceOf(other sender) bool { return s.isRTP && other.isRTP && s.ssrc == other.ssrc }

func (s sender) is(other sender) bool {
	return s.address == other.address && (s.ssrc == other.ssrc || !s.isRTP || !other.isRTP)
}

// follows reports whether its packet is among the next of another's stream.
func (s sender) follows(other sender) bool {
	return s.number-other.number-1 < reorderWindow && s.stamp-other.stamp+latestRepeat <= 2*latestRepeat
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
	isHolders := o.isHolders(p, from)
	if !isHolders && o.silence(from, now) < yieldAfter && len(o.held) < mostHeld {
		o.held = append(o.held, datagram{from, slices.Clone(p)})
		return ready, rival
	}
	for _, held := range o.held {
		if held.from.is(from) {
			ready = append(ready, held.bytes)
		} else if o.noteRival(held.from, now) {
			rival = held.from.address
		}
	}
	if !isHolders {
		o.paths = paths{}
	}
	o.paths.add(address)
	o.holder, o.heardAt, o.held = from, now, nil
	o.rivalAt, o.rivalSent = now, 0
	return append(ready, p), rival
}

// isHolders reports whether a datagram is of the stream that is being passed on, by whichever path.
func (o *oneSender) isHolders(p []byte, from sender) bool {
	if !from.hasSourceOf(o.holder) {
		return from.is(o.holder)
	}
	if o.paths.has(from.address) {
		if leading, found := o.paths.repeats(p, from, []netip.AddrPort{o.rival.address}); found {
			o.paths.add(leading)
		}
		return true
	}
	// A rival's count passes the holder's now and then.
	if _, found := o.paths.repeats(p, from, o.paths.addresses); found || from.follows(o.holder) && !from.is(o.rival) {
		o.paths.add(from.address)
	}
	return o.paths.has(from.address)
}

// noteRival takes a sender that the holder has gone on beside, and reports whether it can no longer prove to be a second path.
func (o *oneSender) noteRival(from sender, now time.Time) bool {
	if !from.hasSourceOf(o.rival) {
		o.rivalFrom = now
	}
	o.rival = from
	return !from.hasSourceOf(o.holder) || !o.paths.has(from.address) && now.Sub(o.rivalFrom) > provenWithin
}

// silence notes another sender's datagram, and returns how much of the holder's silence counts for that sender.
func (o *oneSender) silence(from sender, now time.Time) time.Duration {
	if !from.is(o.rival) && !from.hasSourceOf(o.rival) {
		return now.Sub(o.heardAt)
	}
	o.rivalAt, o.rivalSent = now, o.rivalSent+min(now.Sub(o.rivalAt), livingPause)
	return o.rivalSent
}
