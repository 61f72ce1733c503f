package uploader

import (
	"net/http"
	"slices"

	"lockstep/internal/media/timeline"
)

// A low-latency encoder usually sends a segment as one chunked request, and writes each part into it as
// it is made. That costs both ends one request and one answer, where the parts would cost one each.
//
// Invariant: every parcel of a chain but the last is complete, and all are kept and pending until the
// store has answered for the whole. If it fails, each goes again by itself.

// chainPatience is for how many slots after its newest part a chain waits for the next.
const chainPatience = 2

// firstChains is how many chains a store gets before it has answered any.
const firstChains = 128

// chains rations a store's chains. Each holds a connection, and a store that is late would be made later
// by a handshake for every track. So a track has one at a time, and their number doubles with each segment that
// the store takes in its stride, and falls when it does not answer. Other parts go by themselves, and share a few connections.
type chains struct{ open, earned int }

// beginChain reports whether the track's next upload to a store is a chain, and if so counts it.
func (t *Track) beginChain(s *store) bool {
	wanted := t.channel.uploader.Terms.Chains && t.channel.cfg.HasParts() && t.channel.cfg.Feed == nil // whose bodies start with an init segment
	unanswered := func(p *parcel) bool { return p.upload != nil && p.upload.chains }
	if !wanted || slices.ContainsFunc(t.parcels, unanswered) || !s.roomToStream() || s.chains.open >= firstChains+s.chains.earned {
		return false
	}
	s.chains.open++
	return true
}

func (c *chains) ended(status int) {
	switch c.open--; status {
	case http.StatusOK:
		c.earned = min(c.earned+1, maxStreams)
	case NoAnswer:
		c.earned /= 2
	}
}

// chain is the Body of consecutive parts.
type chain []Body

func (c chain) Pieces() (pieces int) {
	for _, part := range c {
		pieces += part.Pieces()
	}
	return pieces
}

func (c chain) AppendChunk(dst []byte, from int) ([]byte, int) {
	before := 0
	for from-before >= c[0].Pieces() {
		before, c = before+c[0].Pieces(), c[1:]
	}
	dst, next := c[0].AppendChunk(dst, from-before)
	return dst, before + next
}

// BodyOf returns as much of one slot as the upload has carried, up to this part.
func (p Part) BodyOf(n timeline.Slot) Body {
	if parts, ok := p.Body.(chain); ok {
		return parts[n-p.Slot]
	}
	return p.Body
}

// body returns all that has been made of the upload's parcels.
func (u *Upload) body() Body {
	if len(u.parcels) == 1 {
		return u.parcels[0].Body
	}
	parts := make(chain, len(u.parcels))
	for i, p := range u.parcels {
		parts[i] = p.Body
	}
	return parts
}

// pieces is body().Pieces(), without making the body.
func (u *Upload) pieces() (pieces int) {
	for _, p := range u.parcels {
		if p.Body != nil {
			pieces += p.Body.Pieces()
		}
	}
	return pieces
}

func (u *Upload) newest() *parcel { return u.parcels[len(u.parcels)-1] }

// awaitsPart reports whether an upload stays open for the part after its newest.
func (t *Track) awaitsPart(u *Upload) bool {
	ch, p := t.channel, u.newest()
	endsSegment, age := ch.cfg.SegmentStart(p.slot+1) == p.slot+1, ch.current-p.slot
	mayGrow := u.chains && !u.cut && u.route.hasInit
	return mayGrow && p.State == Complete && !endsSegment && max(age, -age) <= chainPatience
}

// join adds a part to the upload of the one before, if that waits for it.
func (t *Track) join(p *parcel) bool {
	at := slices.Index(t.parcels, p)
	if at == 0 || p.broken {
		return false
	}
	u := t.parcels[at-1].upload
	if u == nil || u.last.Last || u.newest().slot != p.slot-1 || !t.awaitsPart(u) || t.routeOf(p) != u.route {
		return false
	}
	p.upload, u.parcels = u, append(u.parcels, p)
	return true
}
