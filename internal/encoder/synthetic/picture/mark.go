package picture

import (
	"encoding/binary"

	"lockstep/internal/encoder/synthetic/feed"
)

// Mark says which frame a sample is. Video carries it in an SEI message and audio in a data element.
type Mark struct {
	Channel uint32 // low half of the channel's ID
	Track   uint8
	Frame   int64 // on the track's grid
	Token   feed.Token
	Variant uint8
}

const markSize = 18

func (m Mark) append(dst []byte) []byte {
	dst = append(binary.BigEndian.AppendUint32(dst, m.Channel), m.Track)
	dst = binary.BigEndian.AppendUint64(dst, uint64(m.Frame))
	return append(binary.BigEndian.AppendUint32(dst, uint32(m.Token)), m.Variant)
}
