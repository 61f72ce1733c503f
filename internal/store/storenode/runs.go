package storenode

import (
	"errors"
	"net/http"
	"strconv"
	"strings"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/store"
)

// A run is several copies of one channel, sent as one answer. It takes no more of a low-priority lane
// than the smallest copy is charged.
const maxRun, maxRunBytes = 64, 1 << 20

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
	if size := sizeOf(run); size > maxRunBytes {
		return nil, refuse(http.StatusBadRequest, "the run is %d bytes; expected %d at most", size, maxRunBytes)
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
		if errors.Join(badTrack, badSlot, badDigest) != nil || int(track) >= len(ch.Tracks) || len(run) == maxRun {
			return nil, refuse(http.StatusBadRequest, "expected ?copies=TRACK.SLOT.DIGEST, up to %d with commas between, and tracks counted from 0", maxRun)
		}
		run = append(run, found{ref: store.Ref{Channel: ch, Track: int(track), Slot: int64(slot)}, want: digest})
	}
	return run, nil
}
