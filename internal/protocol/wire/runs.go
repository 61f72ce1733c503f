package wire

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// A run is several copies, which a store sends as one answer. It has at most so many copies and
// bytes, and so takes a small part of a low-priority lane.
const MaxRun, MaxRunBytes = 64, 4 << 20

// StartOfRun is a parameter of a RunPath. With it, a store that lacks a later copy answers with those before that one.
// Earlier releases ignore it, and answer with all or none.
const StartOfRun = "or-start"

// RunCopy names one copy of a run.
type RunCopy struct {
	Channel string
	Track   int
	Slot    timeline.Slot
	Digest  outcome.Digest
}

// RunLength returns how many of the first items make a run: one at least, if there are any.
func RunLength[T any](items []T, size func(T) uint32) int {
	bytes := 0
	for i, item := range items {
		if bytes += int(size(item)); i == MaxRun || i > 0 && bytes > MaxRunBytes {
			return i
		}
	}
	return len(items)
}

// RunPath returns the request for a run.
func RunPath(run []RunCopy) string {
	path := []byte("/runs?copies=")
	for _, c := range run {
		path = strconv.AppendInt(append(append(path, c.Channel...), '/'), int64(c.Track), 10)
		path = strconv.AppendInt(append(path, '.'), c.Slot, 10)
		path = append(hex.AppendEncode(append(path, '.'), c.Digest[:]), ',')
	}
	return strings.TrimSuffix(string(path), ",")
}

// ParseRun reads the copies parameter of a RunPath.
func ParseRun(copies string) (run []RunCopy, err error) {
	for name := range strings.SplitSeq(copies, ",") {
		channel, rest, _ := strings.Cut(name, "/")
		trackText, rest, _ := strings.Cut(rest, ".")
		slotText, digestText, _ := strings.Cut(rest, ".")
		track, badTrack := strconv.ParseUint(trackText, 10, 8)
		slot, badSlot := strconv.ParseUint(slotText, 10, 53)
		digest, badDigest := outcome.ParseDigest(digestText)
		if errors.Join(badTrack, badSlot, badDigest) != nil || len(run) == MaxRun {
			return nil, fmt.Errorf("expected ?copies=CHANNEL/TRACK.SLOT.DIGEST, up to %d with commas between, and tracks counted from 0", MaxRun)
		}
		run = append(run, RunCopy{channel, int(track), int64(slot), digest})
	}
	return run, nil
}
