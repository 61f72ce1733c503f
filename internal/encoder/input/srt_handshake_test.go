package input

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
)

func handshakeWith(words ...uint32) []byte {
	p := append(binary.BigEndian.AppendUint32(nil, handshakePacket), make([]byte, extensionsAt-4)...)
	p, _ = binary.Append(p, binary.BigEndian, words)
	return p
}

func TestOnlyASendersVersionAndTwoFlagsAreRewritten(t *testing.T) {
	const streamID, options = 5<<16 | 2, 1<<16 | 3
	got := handshakeWith(streamID, options, 0, options, 0x010304, 0x27, 120)
	if conform(got); !bytes.Equal(got, handshakeWith(streamID, options, 0, options, 0x010401, 0x3f, 120)) {
		t.Errorf("the extensions become %x", got[extensionsAt:])
	}
}

func FuzzConform(f *testing.F) {
	f.Add(handshakeWith(1<<16|3, 0x010304, 0x27, 120))
	f.Add(append(binary.BigEndian.AppendUint32(nil, optionsPacket), make([]byte, 24)...))
	f.Fuzz(func(t *testing.T, sent []byte) {
		got := slices.Clone(sent)
		if latency := sendersLatency(sent); latency != 0 && sent[0] < 0x80 {
			t.Errorf("the media %x asks for %v", sent, latency)
		}
		if conform(got); !bytes.Equal(got, sent) && sent[0] < 0x80 {
			t.Errorf("the media %x becomes %x", sent, got)
		}
	})
}
