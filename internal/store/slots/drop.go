package slots

import (
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// HasAnyCopy reports whether the disk has a decided, undecided or suspect copy of a slot that counts.
func (ch *Channel) HasAnyCopy(counts func(timeline.Slot) bool) bool {
	for _, t := range ch.Tracks {
		for _, e := range t.ledger {
			if e.Val.held && counts(e.From) {
				return true
			}
		}
		if t.HasRange(BeforeAll, config.Forever, func(r *Span) bool { return r.Val.HasCopy() && counts(r.From) }) {
			return true
		}
	}
	return slices.ContainsFunc(ch.Suspects.All(), func(u Suspect) bool { return u.Track.Channel == ch && counts(u.Slot) })
}

// Drop takes the channel out of the book, and frees its copies. No record says so: the ledger must be closed next, for a checkpoint that lacks it.
// It is left empty and never due, for any queue that still names it.
func (ch *Channel) Drop() {
	for _, t := range ch.Tracks {
		t.empty()
	}
	ch.Due.Cancel()
	ch.channels = slices.DeleteFunc(ch.channels, func(other *Channel) bool { return other == ch })
}

func (t *Track) empty() {
	t.Close(BeforeAll, config.Forever)
	t.Expire(0, config.Forever)
	t.dropSuspects()
}

// droppedSince reports whether what a ledger file says of the channel is from before the store dropped it. Other channels may still need that file.
func (ch *Channel) droppedSince(file uint32) bool { return file != 0 && file < ch.FirstLedger }

// ReplayFingerprint reads a record of a ledger file.
func (ch *Channel) ReplayFingerprint(c *codec.Coder, file uint32) {
	var fingerprint uint64
	codec.Fixed(c, &fingerprint)
	if !ch.droppedSince(file) {
		ch.Fingerprint = fingerprint
	}
}
