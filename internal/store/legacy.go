package store

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// An ended channel has no next voter set, and its low watermark never passes its last windows. Once the stores that decided
// those have left the cluster file, it falls to whichever store the file then names. So every store that has
// the channel learns its end, and the outcomes and init segments above its low watermark. The bytes stay with the archives.

// legacy is how far a store has come with that.
type legacy struct {
	whole   bool
	askedAt time.Duration
}

// isOver reports whether the store knows the channel's end, and every outcome from its low watermark to there.
func (ch *channel) isOver() bool {
	return ch.ending.decided != 0 && ch.firstUnknown() >= ch.ending.decided
}

// firstUnknown returns the first slot above the low watermark that some track has no outcome for.
func (ch *channel) firstUnknown() timeline.Slot {
	first := config.Forever
	for _, t := range ch.tracks {
		hole, _ := t.ledger.Hole(ch.lowWatermark.Below, config.Forever)
		first = min(first, hole)
	}
	return first
}

// askForLegacy asks for what the store lacks of a channel whose last slot should be decided by now.
func (ch *channel) askForLegacy() {
	s, l := ch.s, &ch.legacy
	if l.whole || ch.cfg.End == config.Forever || ch.late(ch.cfg.End-1) < ch.deadline() || s.since(l.askedAt) < policy.IdleChores {
		return
	}
	l.askedAt = s.now.Mono
	var wants []wire.Message
	if !ch.isOver() {
		from := ch.firstUnknown()
		wants = append(wants, &wire.Want{From: from, To: max(ch.cfg.End, from+1)})
	}
	for _, t := range ch.tracks {
		for _, d := range t.lackedInits() {
			wants = append(wants, &wire.WantInit{Track: t.index, Digest: d})
		}
	}
	l.whole = len(wants) == 0
	for _, p := range ch.concerned() {
		for _, m := range wants {
			ch.tell(p, m)
		}
	}
}

// lackedInits returns the init segments and presentation records that the ledger names, and that are not here.
func (t *track) lackedInits() (lacked []outcome.Digest) {
	for i := range t.ledger {
		for d := range t.ledger[i].Val.Needs {
			if t.inits.find(d) == nil && !slices.Contains(lacked, d) {
				lacked = append(lacked, d)
			}
		}
	}
	return lacked
}

// hearRow learns the row's slots that are this store's and, if the channel has ended, the others too.
func (ch *channel) hearRow(row outcome.Row) {
	for i, choice := range row.Tracks[:min(len(row.Tracks), len(ch.tracks))] {
		t := ch.tracks[i]
		if t.learn(row.From, row.To, choice); ch.active() {
			t.inherit(max(row.From, ch.lowWatermark.Below), min(row.To, ch.ending.decided), choice)
		}
	}
}

// inherit enters an outcome for the undecided slots of [from, to), and takes on no duty for its bytes.
func (t *track) inherit(from, to timeline.Slot, choice outcome.Choice) {
	choice.Holders &^= outcome.SiteSet(0).With(t.ch.s.site)
	for from < to {
		start, end := t.ledger.Hole(from, to)
		if start >= end {
			return
		}
		e := entry{Choice: choice}
		if kept, _ := t.closeRanges(start, end, choice.Value); !kept.IsGap() {
			t.hold(start, &e, kept.At)
		}
		t.put(start, end, e)
		from = end
	}
}
