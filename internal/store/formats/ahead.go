package formats

import "lockstep/internal/protocol/wire"

// sentAhead is the last record that was made before any slot needed it.
type sentAhead struct {
	inForce
	givenRecord
}

// SendNextRecord saves and sends a protected channel's next record half a segment before its first slot starts. With its keys'
// signalling a record takes some 20 KB, which would otherwise be written and sent with the votes, when every channel's slot ends.
// A node that misses it asks, as for any other.
func (ch *Channel) SendNextRecord() {
	if !ch.Cfg.Protected() || ch.RecordDigest.IsZero() {
		return
	}
	n := ch.SlotAt(ch.Now() + ch.Segment/2)
	next, membership := ch.inForceIn(n, n+1), ch.MembershipAt(n)
	if next.equal(ch.presenting.inForce) || next.equal(ch.presenting.ahead.inForce) || !membership.Member || n >= ch.Cfg.End {
		return
	}
	digest := ch.keepRecord(next)
	ch.presenting.ahead = sentAhead{next, givenRecord{digest, membership.VoterSet}}
	m := &wire.Init{Track: ch.lead().Index, Digest: digest, Bytes: ch.lead().Init(digest)}
	for _, p := range membership.Peers {
		ch.Tell(p, m)
	}
	ch.TellPackagers(m)
}
