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
	return run, n.lookUpRun(run)
}

// serveBundle is serveRun for copies that each name their channel.
func (n *node) serveBundle(w http.ResponseWriter, r *http.Request) { n.serveFound(w, r, n.findBundle) }

func (n *node) findBundle(r *http.Request) (run []found, err error) {
	channels := n.lineup.Load().channels
	for text := range strings.SplitSeq(r.URL.Query().Get("copies"), ",") {
		name, text, _ := strings.Cut(text, "/")
		ch, ok := channels[name]
		if !ok {
			return nil, refuse(http.StatusNotFound, "the cluster file has no channel %.80q", name)
		} else if len(run) == wire.MaxRun {
			return nil, refuse(http.StatusBadRequest, "expected ?copies=CHANNEL/TRACK.SLOT.DIGEST, up to %d", wire.MaxRun)
		}
		one, err := parseRun(ch.Channel, text)
		if err != nil {
			return nil, err
		}
		run = append(run, one...)
	}
	return run, n.lookUpRun(run)
}

func (n *node) lookUpRun(run []found) error {
	if err := n.lookUp(run); err != nil {
		return err
	}
	if size := sizeOf(run); size > wire.MaxRunBytes {
		return refuse(http.StatusBadRequest, "the run is %d bytes; expected %d at most", size, wire.MaxRunBytes)
	}
	return nil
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
