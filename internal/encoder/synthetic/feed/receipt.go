package feed

import (
	"encoding/binary"
	"errors"
)

// A receipt's datagram goes from an encoder to the source. It is big-endian:
//
//	"LSR"  version  life (8 bytes)  first (8)  dropped (4)  the length of the name (1)  the encoder's name
//	for each datagram: its id (8)
//	the same tag as a datagram of frames
const (
	receiptHeader = "LSR\x01"
	receiptFields = len(receiptHeader) + 21
	// MaxReceipted is the most datagrams that a receipt names.
	MaxReceipted = 128
)

var errNoReceipt = errors.New("not a receipt")

// Receipt names datagrams of frames that have reached an encoder's socket. With the two counts, the source can
// tell those that the network lost from those that the encoder was too slow to read.
type Receipt struct {
	Encoder string
	Life    uint64 // differs after a restart
	First   uint64 // how many datagrams earlier receipts of this life have named
	Dropped uint32 // how many the kernel has dropped for want of room in the socket
	IDs     []uint64
}

// IDOf returns what a receipt calls a datagram that Parse accepts.
func IDOf(datagram []byte) uint64 { return binary.BigEndian.Uint64(datagram[len(datagram)-tagSize:]) }

// AppendReceipt appends a receipt's datagram.
func (c *Codec) AppendReceipt(dst []byte, r Receipt) []byte {
	start := len(dst)
	dst = binary.BigEndian.AppendUint64(append(dst, receiptHeader...), r.Life)
	dst = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(dst, r.First), r.Dropped)
	dst = append(append(dst, byte(len(r.Encoder))), r.Encoder...)
	for _, id := range r.IDs {
		dst = binary.BigEndian.AppendUint64(dst, id)
	}
	return append(dst, c.tag(dst[start:])...)
}

// ParseReceipt reads a receipt, and checks it with the codec of the encoder that it names, which is nil for an unknown one.
func ParseReceipt(datagram []byte, codecOf func(encoder string) *Codec) (Receipt, error) {
	if len(datagram) < receiptFields+tagSize || string(datagram[:len(receiptHeader)]) != receiptHeader {
		return Receipt{}, errNoReceipt
	}
	fields, rest := datagram[len(receiptHeader):], datagram[receiptFields:len(datagram)-tagSize]
	name := int(datagram[receiptFields-1])
	if name > len(rest) || (len(rest)-name)%8 != 0 {
		return Receipt{}, errNoReceipt
	}
	r := Receipt{Encoder: string(rest[:name]), Life: binary.BigEndian.Uint64(fields), First: binary.BigEndian.Uint64(fields[8:]), Dropped: binary.BigEndian.Uint32(fields[16:])}
	if c := codecOf(r.Encoder); c == nil || !c.signed(datagram) {
		return Receipt{}, errors.New("the receipt was not made with its site's feed key")
	}
	for ids := rest[name:]; len(ids) > 0; ids = ids[8:] {
		r.IDs = append(r.IDs, binary.BigEndian.Uint64(ids))
	}
	return r, nil
}
