package input

import (
	"encoding/binary"

	srt "github.com/datarhei/gosrt"
)

// The first word of some SRT packets, and where their parts start.
const (
	handshakePacket = 0x8000_0000
	shutdownPacket  = 0x8005_0000
	optionsPacket   = 0xffff_0001 // before SRT 1.3, a sender's options follow the handshake
	headerSize      = 16
	extensionsAt    = headerSize + 48
)

func isPacket(p []byte, kind uint32) bool {
	return len(p) >= headerSize && binary.BigEndian.Uint32(p) == kind
}

// conform rewrites the options in a packet of a sender's handshake, so that gosrt accepts them. Other packets stay as they are.
func conform(p []byte) {
	if isPacket(p, optionsPacket) {
		conformOptions(p[headerSize:], 0)
	}
	if !isPacket(p, handshakePacket) {
		return
	}
	const request, response = 1, 2
	for at := extensionsAt; at+4 <= len(p); {
		kind, end := binary.BigEndian.Uint16(p[at:]), at+4+4*int(binary.BigEndian.Uint16(p[at+2:]))
		if end <= len(p) && (kind == request || kind == response) {
			conformOptions(p[at+4:end], srt.SRT_VERSION)
		}
		at = end
	}
}

// conformOptions takes a version and flags. The two flags that it sets say how the peer would receive, which a sender never does.
// Versions since 1.3 differ only in extensions that a peer must ask for.
func conformOptions(options []byte, leastVersion uint32) {
	const dropsLatePackets, repeatsLossReports = 0x08, 0x10
	if len(options) >= 8 {
		binary.BigEndian.PutUint32(options, max(binary.BigEndian.Uint32(options), leastVersion))
		options[7] |= dropsLatePackets | repeatsLossReports
	}
}
