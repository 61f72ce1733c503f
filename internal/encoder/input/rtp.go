package input

import (
	"hash/crc32"
	"slices"

	"github.com/pion/rtp"

	"lockstep/internal/media/mpegts"
)

const (
	// reorderWindow is how many later datagrams may overtake one before it counts as lost. It delays only a feed that has a hole.
	reorderWindow = 16
	// maxMisorder is how far behind a number may be and still be a repeat, and not a sender's new count. It is RFC 3550's.
	maxMisorder = 100

	// latestRepeat is how far, in RTP's 90 kHz ticks, a second path may trail the first.
	latestRepeat = 2 * 90_000
	// mostRepeats is how many of that path's datagrams may come in a row, as when the first path fails.
	mostRepeats = 4096
	// bareAfter is how many datagrams in a row show that a sender has stopped using RTP.
	bareAfter = 8

	syncByte = 0x47
)

// rtpDatagrams takes the RTP headers off a stream that has them (RFC 2250, SMPTE 2022-2), puts its datagrams in order,
// drops repeats and whatever else shares its port, and knows of losses by their numbers. Any other stream passes as it is.
type rtpDatagrams struct {
	datagrams
	packet rtp.Packet
	last   rtp.Header // of the newest that has looked like RTP
	bare   bool       // the stream has no headers
	others int        // datagrams in a row that were no kind of RTP

	synced bool // sender and due are known
	counts bool // its numbers change; some senders leave them at 0
	sender uint32
	due    uint16
	stamp  uint32     // the newest timestamp
	early  []numbered // from due on, in order
	anew   []numbered // in a row, and of another count than that
	sums   []uint32   // of the last datagram that was taken under each number; 0 if it was lost, or none has come
}

type numbered struct {
	number  uint16
	payload []byte
}

func (d *rtpDatagrams) next() (p []byte, missing uint32, err error) {
	for {
		if len(d.early) > reorderWindow || len(d.early) > 0 && d.early[0].number == d.due {
			first := d.early[0]
			for lost := d.due; lost != first.number; lost++ {
				d.sums[lost] = 0
			}
			missing, d.due, d.early = uint32(first.number-d.due), first.number+1, d.early[1:]
			return first.payload, missing, nil
		}
		if p, missing, err = d.datagrams.next(); err != nil {
			return nil, 0, err
		}
		carries := d.unwrap(p)
		if d.bare {
			return p, missing, nil
		}
		if carries && d.isNext() {
			return d.packet.Payload, 0, nil
		}
	}
}

// unwrap reads a datagram into packet, and reports whether it is RTP that carries a transport stream. It also settles
// whether the stream is bare. A bare one that is cut anywhere has a datagram that looks like RTP now and then.
func (d *rtpDatagrams) unwrap(p []byte) bool {
	if d.packet.Unmarshal(p) == nil && d.packet.Version == 2 && isWholePackets(d.packet.Payload) {
		follows := d.packet.SSRC == d.last.SSRC && d.packet.SequenceNumber == d.last.SequenceNumber+1
		d.last, d.bare, d.others = d.packet.Header, d.bare && !follows, 0
		return true
	}
	if !mayBeRTP(p) {
		d.others++
	}
	if !d.synced || d.others >= bareAfter {
		d.bare, d.synced = true, false
	}
	return false
}

// mayBeRTP is also true of RTCP, of error correction, and of the empty datagrams that keep a path open.
func mayBeRTP(p []byte) bool { return len(p) == 0 || p[0]>>6 == 2 }

// isNext reports whether packet is the one that is due. Any other is held or dropped.
func (d *rtpDatagrams) isNext() bool {
	number := d.packet.SequenceNumber
	if !d.synced {
		d.synced, d.counts, d.sender, d.due, d.early = true, false, d.packet.SSRC, number, nil
		d.sums = append(d.sums[:0], make([]uint32, 1<<16)...)
	} else if d.counts = d.counts || number != d.due-1; !d.counts {
		return true
	}
	ahead := int16(number - d.due)
	if d.packet.SSRC != d.sender || ahead < -maxMisorder {
		d.countAnew()
		return false
	}
	d.anew, d.stamp, d.sums[number] = nil, d.packet.Timestamp, d.sum()
	if ahead > 0 {
		d.hold(number, d.packet.Payload)
	} else if ahead == 0 {
		d.due++
		d.early = slices.DeleteFunc(d.early, func(stray numbered) bool { return stray.number-d.due > maxMisorder })
	}
	return ahead == 0
}

// countAnew takes a packet that is far from the count. As in RFC 3550, A.1, it takes two in a row to start a new one.
// A second path brings repeats in bursts, so those need many more.
func (d *rtpDatagrams) countAnew() {
	number := d.packet.SequenceNumber
	if n := len(d.anew); n > 0 && d.anew[n-1].number+1 != number {
		d.anew = nil
	}
	d.anew = append(d.anew, numbered{number, slices.Clone(d.packet.Payload)})
	needed := 2
	if d.packet.SSRC == d.sender && d.mayBeRepeat() {
		needed = mostRepeats
	}
	if len(d.anew) >= needed {
		d.sender, d.due, d.early, d.anew = d.packet.SSRC, d.anew[0].number, d.anew, nil
	}
}

// mayBeRepeat reports whether packet's timestamp has only just passed. Some senders' timestamps are out of order,
// so it need only be near if the same packet has been taken before. It is no repeat if another has had its number.
func (d *rtpDatagrams) mayBeRepeat() bool {
	behind := int32(d.stamp - d.packet.Timestamp)
	taken := d.sums[d.packet.SequenceNumber]
	if taken == d.sum() {
		return -latestRepeat <= behind && behind <= 2*latestRepeat
	}
	return taken == 0 && 0 < behind && behind <= latestRepeat
}

// sum tells packet from others that have had its number.
func (d *rtpDatagrams) sum() uint32 {
	return crc32.Update(d.packet.Timestamp, crc32.IEEETable, d.packet.Payload)
}

func isWholePackets(p []byte) bool {
	return len(p) > 0 && len(p)%mpegts.PacketSize == 0 && p[0] == syncByte
}

func (d *rtpDatagrams) hold(number uint16, payload []byte) {
	i, repeated := slices.BinarySearchFunc(d.early, number, func(held numbered, number uint16) int { return int(int16(held.number - number)) })
	if !repeated {
		d.early = slices.Insert(d.early, i, numbered{number, slices.Clone(payload)})
	}
}
