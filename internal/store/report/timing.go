package report

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/evidence"
	"lockstep/internal/store/gaprule"
)

// Timing is how long after a slot's end, by this host's clock, it passed each step on its slowest
// track. Zero says that it has not, or did so before the store started. It is only for operators.
type Timing struct {
	Copied  time.Duration `json:"copied_ns,omitempty"` // the site's own copy was complete
	Decided time.Duration `json:"decided_ns,omitempty"`
	// Why is what an undecided slot waits for, or why this store gave it up, on some track.
	Why string `json:"why,omitempty"`
}

// TimedSlot is a slot's report, and its timing, which unlike the report does not outlast a restart.
type TimedSlot struct {
	SlotReport
	Timing
	Evidence []evidence.Account `json:"evidence,omitempty"` // which does not outlast one either

	FreedGaps []FreedGap `json:"freed_gaps,omitempty"`
}

// Timing returns slot n's.
func (ch *Channel) Timing(n timeline.Slot) (timing Timing) {
	if known := ch.timings.At(n); known != nil {
		timing = known.Val
	}
	for _, t := range ch.Tracks {
		if r := t.Open().At(n); r != nil && timing.Why == "" {
			timing.Why = ch.whyOpen(r.Val.Why)
		}
	}
	if timing.Why == "" && n >= ch.LowWatermark.Below {
		timing.Why = ch.whyGap(n)
	}
	if slices.ContainsFunc(ch.PublishedAt(n), outcome.Choice.IsWithheld) {
		timing.Why = "a track's copy was from another input or anchor than the rest of the slot"
	}
	return timing
}

func (ch *Channel) whyOpen(why gaprule.Reason) string {
	if why == gaprule.OwnEncoder && ch.supply.AwaitsSilentEncoder() {
		return "this site's encoder is silent, and is waited for: it has a backlog, or the channel has wait_for_encoder"
	}
	return why.String()
}

// NoteCopied says that this site's copy of slot n is complete on some track.
func (ch *Channel) NoteCopied(n timeline.Slot) {
	if timing := ch.timingToSet(n); timing != nil {
		timing.Copied = ch.Clock.Now.Wall.Sub(ch.Cfg.Start(n + 1))
	}
}

// NoteDecided says that some track has decided [from, to). It leaves ranges out, so that a day's outage costs nothing here either.
func (ch *Channel) NoteDecided(from, to timeline.Slot) {
	if to != from+1 {
		return
	}
	if timing := ch.timingToSet(from); timing != nil {
		timing.Decided = ch.Clock.Now.Wall.Sub(ch.Cfg.Start(to))
	}
}

// NoteGivenUp keeps the rule's reason for a gap. A store that only joined its peers has none.
func (ch *Channel) NoteGivenUp(from, to timeline.Slot, why gaprule.Reason) {
	if to != from+1 || why.Waits() {
		return
	}
	if timing := ch.timingToSet(from); timing != nil {
		timing.Why = why.String()
	}
}

// timingToSet returns nil for a slot that is older than the retention, and forgets those.
func (ch *Channel) timingToSet(n timeline.Slot) *Timing {
	timings := &ch.timings
	if known := timings.At(n); known != nil {
		return &known.Val
	}
	oldest := ch.ExpiredBelow()
	if *timings = (*timings)[timings.Search(oldest):]; n < oldest {
		return nil
	}
	timings.Set(n, n+1, Timing{})
	return &timings.At(n).Val
}
