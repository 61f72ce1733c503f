package input

import (
	"encoding/binary"
	"iter"
	"time"

	srt "github.com/datarhei/gosrt"
)

// The first word of some SRT packets, and where their parts start.
const (
	handshakePacket = 0x8000_0000
	keepAlivePacket = 0x8001_0000
	shutdownPacket  = 0x8005_0000
	optionsPacket   = 0xffff_0001 // before SRT 1.3, a sender's options follow the handshake
	headerSize      = 16
	extensionsAt    = headerSize + 48
)

func isPacket(p []byte, kind uint32) bool {
	return len(p) >= headerSize && binary.BigEndian.Uint32(p) == kind
}

// optionsIn yields those in a packet of a handshake. Other packets have none.
func optionsIn(p []byte) iter.Seq[[]byte] {
	const request, response = 1, 2
	return func(yield func([]byte) bool) {
		if isPacket(p, optionsPacket) {
			yield(p[headerSize:])
		}
		for at := extensionsAt; isPacket(p, handshakePacket) && at+4 <= len(p); {
			kind, end := binary.BigEndian.Uint16(p[at:]), at+4+4*int(binary.BigEndian.Uint16(p[at+2:]))
			if end <= len(p) && (kind == request || kind == response) && !yield(p[at+4:end]) {
				return
			}
			at = end
		}
	}
}

// sendersLatency returns the one that a packet asks for the media, or 0.
func sendersLatency(p []byte) (latency time.Duration) {
	for options := range optionsIn(p) {
		if len(options) >= 12 {
			latency = max(latency, time.Duration(binary.BigEndian.Uint16(options[10:]))*time.Millisecond)
		}
	}
	return latency
}

// conform rewrites the options in a packet of a sender's handshake, so that gosrt accepts them. Other packets stay as they are.
func conform(p []byte) {
	leastVersion := uint32(srt.SRT_VERSION)
	if isPacket(p, optionsPacket) {
		leastVersion = 0
	}
	for options := range optionsIn(p) {
		conformOptions(options, leastVersion)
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
