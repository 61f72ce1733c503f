package storenode

import (
	"net/http"

	"lockstep/internal/store"
)

// serveSegment is serveCopy, except that a segment's name stands for all its parts joined, as it does
// for viewers. Nodes always give a digest, and so get the one slot that has it.
func (n *node) serveSegment(w http.ResponseWriter, r *http.Request) {
	ref, _, err := n.lineup.Load().slotOf(r)
	if err != nil || !ref.Channel.HasParts() || r.URL.Query().Has("digest") {
		n.serveCopy(w, r)
		return
	}
	n.serveFound(w, r, func(*http.Request) ([]found, error) { return n.findParts(ref) })
}

// findParts returns this store's copies of a segment's parts, if it has them all.
func (n *node) findParts(first store.Ref) ([]found, error) {
	if first.Channel.SegmentStart(first.Slot) != first.Slot {
		return nil, refuse(http.StatusNotFound, "no segment starts there; a part is at part/{tfdt}.m4s")
	}
	copies := make([]found, first.Channel.Parts)
	for i := range copies {
		copies[i].ref = first
		copies[i].ref.Slot += int64(i)
	}
	return copies, n.lookUp(copies)
}
