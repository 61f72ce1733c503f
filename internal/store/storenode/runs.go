package storenode

import (
	"errors"
	"net/http"
	"strconv"
	"strings"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/store"
	"lockstep/internal/wire"
)

// serveRun answers with all the copies that the request names, verified, or with none.
func (n *node) serveRun(w http.ResponseWriter, r *http.Request) { n.serveFound(w, r, n.findRun) }

func (n *node) findRun(r *http.Request) ([]found, error) {
	ch, err := n.lineup.Load().channelOf(r)
	if err != nil {
		return nil, err
	}
	run, err := parseRun(ch.Channel, r.URL.Query().Get("copies"))
	if err != nil {
		return nil, err
	}
	if err := n.lookUp(run); err != nil {
		return nil, err
	}
	if size := sizeOf(run); size > wire.MaxRunBytes {
		return nil, refuse(http.StatusBadRequest, "the run is %d bytes; expected %d at most", size, wire.MaxRunBytes)
	}
	return run, nil
}

func parseRun(ch *config.Channel, text string) (run []found, err error) {
	for name := range strings.SplitSeq(text, ",") {
		trackText, rest, _ := strings.Cut(name, ".")
		slotText, digestText, _ := strings.Cut(rest, ".")
		track, badTrack := strconv.ParseUint(trackText, 10, 8)
		slot, badSlot := strconv.ParseUint(slotText, 10, 53)
		digest, badDigest := outcome.ParseDigest(digestText)
		if errors.Join(badTrack, badSlot, badDigest) != nil || int(track) >= len(ch.Tracks) || len(run) == wire.MaxRun {
			return nil, refuse(http.StatusBadRequest, "expected ?copies=TRACK.SLOT.DIGEST, up to %d with commas between, and tracks counted from 0", wire.MaxRun)
		}
		run = append(run, found{ref: store.Ref{Channel: ch, Track: int(track), Slot: int64(slot)}, want: digest})
	}
	return run, nil
}
