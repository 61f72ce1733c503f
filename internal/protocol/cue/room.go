package cue

import (
	"slices"
	"time"
)

// Trimmed returns at most MaxSignals of some signals, in the order that they were sent. It drops those that matter least.
func Trimmed(all []Signal) []Signal {
	slices.SortFunc(all, bySending) // one that is placed anew comes after later words on its event
	if len(all) <= MaxSignals {
		return all
	}
	var b Board
	for _, s := range all {
		b.signals = append(b.signals, s.parse())
	}
	b.makeRoom()
	return b.Signals()
}

// Unexpired drops the signals that have expired, from some that are in the order of their sending. One that undoes another stays for as long as that does.
func Unexpired(all []Signal, hasExpired func(Signal) bool) (kept []Signal) {
	for _, s := range all {
		if !hasExpired(s) || slices.ContainsFunc(kept, func(earlier Signal) bool { return s.parse().rivals(earlier.parse()) }) {
			kept = append(kept, s)
		}
	}
	return kept
}

// Settle says that every slot before a time is decided.
func (b *Board) Settle(before time.Duration) { b.settled = before }

// makeRoom drops what is over MaxSignals: first those that are spent or stated anew, then repeats, then messages, and then the oldest.
func (b *Board) makeRoom() {
	for len(b.signals) > MaxSignals {
		i := b.leastNeeded()
		b.signals = slices.Delete(b.signals, i, i+1)
	}
}

func (b *Board) leastNeeded() int {
	for _, isNeedless := range []func(i int) bool{
		b.isSpent,
		b.isStatedAnew,
		func(i int) bool {
			return b.signals[i].Withdrawn == 0 && isRepeat(b.signals[:i+1]) && !b.moves(i) && !b.cameWithRival(i)
		},
		func(i int) bool { return b.signals[i].isMessage() },
	} {
		for i := range b.signals {
			if isNeedless(i) {
				return i
			}
		}
	}
	return 0
}

// isSpent reports whether outcomes have all that a signal did. One that undoes another stays for as long as that does.
func (b *Board) isSpent(i int) bool {
	h := b.signals[i]
	return max(h.At, h.Sent)+messageLasts < b.settled && !slices.ContainsFunc(b.signals[:i], h.rivals)
}

// isStatedAnew reports whether the same hearing of a cue that is still to come is there again, placed by a later anchor.
func (b *Board) isStatedAnew(i int) bool {
	h := b.signals[i]
	isPending := h.parsed.Timed && h.Withdrawn == 0 && h.At >= b.settled
	return isPending && slices.ContainsFunc(b.signals, func(other heard) bool {
		isSame := other.Sent == h.Sent && other.Source == h.Source && other.Section == h.Section
		return isSame && other.Decision > h.Decision && other.Withdrawn == 0 && !other.recalled && other.Sent < h.At
	})
}

// moves reports whether a signal is the first to put its cue where a new anchor does.
func (b *Board) moves(i int) bool {
	h := b.signals[i]
	return !slices.ContainsFunc(b.signals[:i], func(earlier heard) bool { return h.repeats(earlier.Signal) && earlier.Decision >= h.Decision })
}

// cameWithRival reports whether a signal was sent along with a rival's first hearing. Without it, its next repeat would pass for a new word.
func (b *Board) cameWithRival(i int) bool {
	h := b.signals[i]
	return slices.ContainsFunc(b.signals, func(other heard) bool {
		precedes := func(earlier heard) bool { return earlier.Sent < other.Sent && other.repeats(earlier.Signal) }
		return other.Sent == h.Sent && h.rivals(other) && !slices.ContainsFunc(b.signals, precedes)
	})
}

// fewestBreaks returns at most MaxSignals of some decided breaks. It drops the one that ended first, or else a message.
func fewestBreaks(all []Break) []Break {
	for len(all) > MaxSignals {
		least := max(0, slices.IndexFunc(all, Break.IsMessage))
		for i, one := range all {
			if one.Closed() && (!all[least].Closed() || one.Closes < all[least].Closes) {
				least = i
			}
		}
		all = slices.Delete(all, least, least+1)
	}
	return all
}
