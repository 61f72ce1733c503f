package feed

import (
	"bytes"
	"testing"
)

// FuzzParseReceipt demands that only the very bytes that an encoder wrote are taken.
func FuzzParseReceipt(f *testing.F) {
	codec := NewCodec(func() []byte { return []byte("key") })
	written := codec.AppendReceipt(nil, Receipt{Encoder: "a-1", Life: 1, First: 2, Dropped: 3, IDs: []uint64{4, 5}})
	f.Add(written)
	f.Add(written[:len(written)-8])
	f.Fuzz(func(t *testing.T, datagram []byte) {
		r, err := ParseReceipt(datagram, func(string) *Codec { return codec })
		if (err == nil) != bytes.Equal(datagram, written) || err == nil && !bytes.Equal(codec.AppendReceipt(nil, r), written) {
			t.Errorf("got %+v, %v", r, err)
		}
	})
}
