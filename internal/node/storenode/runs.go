package storenode

import (
	"net/http"
	"slices"

	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
)

// serveRun answers with all the copies that the request names, verified, or with none; but see wire.StartOfRun.
func (n *node) serveRun(w http.ResponseWriter, r *http.Request) { n.serveFound(w, r, n.findRun) }

func (n *node) findRun(r *http.Request) ([]found, error) {
	query := r.URL.Query()
	names, err := wire.ParseRun(query.Get("copies"))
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
		held := slices.IndexFunc(run, func(f found) bool { return f.Size == 0 }) // it stops at the first that it lacks
		if held < 1 || !query.Has(wire.StartOfRun) {
			return nil, err
		}
		run = run[:held]
	}
	if size := sizeOf(run); size > wire.MaxRunBytes {
		return nil, refuse(http.StatusBadRequest, "the run is %d bytes; expected %d at most", size, wire.MaxRunBytes)
	}
	return run, nil
}
