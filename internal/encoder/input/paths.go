package input

import (
	"hash/crc32"
	"hash/maphash"
	"net/netip"
	"slices"
	"time"
)

const (
	// mostPaths bounds the addresses of one stream. The oldest makes way.
	mostPaths = 8
	// provenWithin is how long a second path may take to repeat a packet.
	provenWithin = latestRepeat * time.Second / 90_000
)

// paths is the addresses from which one RTP stream comes. Its source number does not show that, since many senders have a fixed one.
// An address belongs once it has brought the very packet that another has, or has opened with the next.
type paths struct {
	addresses []netip.AddrPort
	// newest is the last packet under each number. It is nil until a second address has used the stream's source number.
	newest []sighting
	seed   maphash.Seed
}

type sighting struct{ sum, from uint32 }

func (ps *paths) has(address netip.AddrPort) bool { return slices.Contains(ps.addresses, address) }

func (ps *paths) add(address netip.AddrPort) {
	if !ps.has(address) {
		ps.addresses = append(ps.addresses[max(len(ps.addresses)+1-mostPaths, 0):], address)
	}
}

// repeats takes each packet that has the stream's source number. It returns which of some addresses had brought the same.
func (ps *paths) repeats(p []byte, from sender, among []netip.AddrPort) (earlier netip.AddrPort, found bool) {
	if ps.newest == nil {
		if ps.has(from.address) {
			return earlier, false
		}
		ps.newest, ps.seed = make([]sighting, 1<<16), maphash.MakeSeed()
	}
	hash := func(address netip.AddrPort) uint32 { return uint32(maphash.Comparable(ps.seed, address)) }
	before, now := ps.newest[from.number], sighting{crc32.ChecksumIEEE(p), hash(from.address)}
	ps.newest[from.number] = now
	if i := slices.IndexFunc(among, func(a netip.AddrPort) bool { return hash(a) == before.from }); i >= 0 && before.sum == now.sum {
		return among[i], true
	}
	return earlier, false
}
