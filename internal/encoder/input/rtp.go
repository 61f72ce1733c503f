package input

import (
	"slices"

	"github.com/pion/rtp"

	"lockstep/internal/media/mpegts"
)

const (
	// reorderWindow is how many later datagrams may overtake one before it counts as lost. It delays only a feed that has a hole.
	reorderWindow = 16
	// maxMisorder is how far behind a number may be and still be a repeat, and not a sender's new count. It is RFC 3550's.
	maxMisorder = 100

	syncByte = 0x47
)

// rtpDatagrams takes the RTP headers off a stream that has them (RFC 2250, SMPTE 2022-2), puts its datagrams in order,
// drops repeats, and knows of losses by their numbers. Any other stream passes as it is.
type rtpDatagrams struct {
	datagrams

	packet rtp.Packet
	bare   bool // the last datagram had no header
	synced bool // sender and due are known
	sender uint32
	due    uint16
	early  []numbered // after due, in order
}

type numbered struct {
	number  uint16
	payload []byte
}

func (d *rtpDatagrams) next() (p []byte, missing uint32, err error) {
	for {
		if len(d.early) > reorderWindow || len(d.early) > 0 && d.early[0].number == d.due {
			first := d.early[0]
			missing, d.due, d.early = uint32(first.number-d.due), first.number+1, d.early[1:]
			return first.payload, missing, nil
		}
		p, missing, err = d.datagrams.next()
		if err != nil || !d.unwrap(p) {
			return p, missing, err
		}
		number, payload := d.packet.SequenceNumber, d.packet.Payload
		ahead := int16(number - d.due)
		if !d.synced || d.packet.SSRC != d.sender || ahead < -maxMisorder {
			d.synced, d.sender, d.due, d.early, ahead = true, d.packet.SSRC, number, nil, 0
		}
		switch {
		case ahead == 0:
			d.due++
			return payload, 0, nil
		case ahead > 0:
			d.hold(number, payload)
		}
	}
}

// unwrap reads a datagram into packet, and reports whether it is RTP. A bare stream that is cut anywhere has a datagram
// that looks like it now and then, so after one with no header it takes two in a row.
func (d *rtpDatagrams) unwrap(p []byte) bool {
	wasBare := d.bare
	d.bare = d.packet.Unmarshal(p) != nil || d.packet.Version != 2 || !isWholePackets(d.packet.Payload)
	return !d.bare && !wasBare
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
