package cue

import (
	"lockstep/internal/media/scte35"
	"slices"
)

// A source repeats each cue, every site hears each repeat, and playout may change its mind and then change it back.
// The board keeps the hearings. This file says which of them are new words on their events, and when each is due.

// rivals reports whether two signals say different things of one event.
func (h heard) rivals(other heard) bool {
	if h.Section == other.Section || !h.Source.bearsOn(other.Source) {
		return false
	}
	return slices.ContainsFunc(h.parsed.Actions, func(a scte35.Action) bool {
		return slices.ContainsFunc(other.parsed.Actions, func(b scte35.Action) bool {
			return a.Event == b.Event && a.Verb != scte35.Pass && b.Verb != scte35.Pass
		})
	})
}

// isLate reports whether a splice was due by the time that it was sent. An encoder that was paused may date an old cue so.
func (h heard) isLate() bool {
	return h.Sent >= h.At && !slices.ContainsFunc(h.parsed.Actions, func(a scte35.Action) bool { return a.Verb == scte35.Cancel })
}

// isRepeat reports whether the last of some signals, which are in order, says again what nothing has contradicted since.
// A rival that was sent along with it does not count: a carrier may repeat a cue beside its cancel, and after.
func isRepeat(all []heard) bool {
	h, before := all[len(all)-1], all[:len(all)-1]
	for i, earlier := range slices.Backward(before) {
		if h.repeats(earlier.Signal) {
			return h.isLate() || !slices.ContainsFunc(before[i+1:], func(between heard) bool {
				return earlier.Sent < between.Sent && between.Sent < h.Sent && h.rivals(between)
			})
		}
	}
	return false
}

func (b *Board) isWithdrawn(h heard) bool {
	return h.Withdrawn != 0 || h.starts() && slices.ContainsFunc(b.signals, func(other heard) bool { return other.Withdrawn != 0 && h.repeats(other.Signal) })
}

// words returns the signals that are no repeats, each due where the newest anchor puts its picture.
func (b *Board) words() (words []heard) {
	placed := slices.DeleteFunc(slices.Clone(b.signals), b.isWithdrawn)
	for i := range placed {
		h := &placed[i]
		for _, other := range b.signals {
			switch {
			case other.Decision <= h.Decision || other.Source != h.Source || other.Section != h.Section:
			case h.parsed.Timed && other.Sent < h.At:
				h.At, h.Ends, h.Decision = other.At, other.Ends, other.Decision
			case !h.parsed.Timed && (other.At-h.At).Abs() < sameSpliceWithin:
				h.Ends, h.Decision = other.Ends, other.Decision
			}
		}
		if !isRepeat(placed[:i+1]) {
			words = append(words, *h)
		}
	}
	return words
}
