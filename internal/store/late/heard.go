package late

import (
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// A backlog's second copies may be spread over both other sites, and one copy alone shows no pace. But each site hears of every offer,
// so it remembers when those uploads came, whether or not it fetches them.

// mostHeard is how many are remembered at least. Twice as many may be, at about 60 bytes each.
const mostHeard = MaxSlots / 4

// upload names one encoder's of a slot.
type upload struct {
	Key
	maker outcome.SiteSet
}

// heardUploads says how far behind each came. The older half is forgotten when the newer is full.
type heardUploads struct{ newer, older map[upload]time.Duration }

// NoteUpload takes each offer of another site.
func (b *Book) NoteUpload(key Key, offer *wire.LateOffer) {
	if !offer.Unjudged || offer.Upload.Segment == 0 {
		return
	}
	h := &b.heard
	if h.newer == nil || len(h.newer) >= mostHeard {
		h.older, h.newer = h.newer, map[upload]time.Duration{}
	}
	h.newer[upload{key, offer.Maker}] = offer.Upload.Behind
}

// uploadOf returns how far behind one came, if its copy is here or has been heard of.
func (b *Book) uploadOf(u upload) (behind time.Duration, isKnown bool) {
	if e := b.find(u.Key); e != nil && e.Maker == u.maker && e.Upload.Segment != 0 {
		return e.Upload.Behind, true
	}
	if behind, isKnown = b.heard.newer[u]; !isKnown {
		behind, isKnown = b.heard.older[u]
	}
	return behind, isKnown
}
