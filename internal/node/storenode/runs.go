package storenode

import (
	"net/http"

	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
)

// serveRun answers with all the copies that the request names, verified, or with none.
func (n *node) serveRun(w http.ResponseWriter, r *http.Request) { n.serveFound(w, r, n.findRun) }

func (n *node) findRun(r *http.Request) ([]found, error) {
	names, err := wire.ParseRun(r.URL.Query().Get("copies"))
	if err != nil {
		return nil, refusal{http.StatusBadRequest, err}
	}
	channels, run := n.lineup.Load().channels, make([]found, len(names))
	for i, c := range names {
		ch, ok := channels[c.Channel]
		if !ok || c.Track >= len(ch.Tracks) {
			return nil, refuse(http.StatusNotFound, "the cluster file has no channel %.80q with a track %d", c.Channel, c.Track)
		}
		run[i] = found{ref: store.Ref{Channel: ch.Channel, Track: c.Track, Slot: c.Slot}, want: c.Digest}
	}
	if err := n.lookUp(run); err != nil {
		return nil, err
	}
	if size := sizeOf(run); size > wire.MaxRunBytes {
		return nil, refuse(http.StatusBadRequest, "the run is %d bytes; expected %d at most", size, wire.MaxRunBytes)
	}
	return run, nil
}
