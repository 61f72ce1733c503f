package report

import (
	"math"
	"slices"

	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store/gaprule"
	"lockstep/internal/store/slots"
)

// maxGapRuns is how many runs of gaps a track remembers the causes of. It is twice the incidents that a channel may have.
const maxGapRuns = 64

// gapCause is what this store knew when a track's slot was decided to be a gap.
type gapCause struct {
	own slots.Own
	why gaprule.Reason
}

// gapRun is gaps in a row with one cause.
type gapRun struct {
	gapCause
	quiet int64 // how many slots before it had no gap
}

// FreedGap is the cause of one track's gap, in a slot that the store has freed. Its incident is listed for much longer than the slot is kept.
type FreedGap struct {
	Track int    `json:"track"`
	Own   string `json:"own"` // as in a TrackReport
	Why   string `json:"why,omitempty"`
}

// NoteGap remembers the cause of the gap that a track's ledger has just got for [from, to).
func (ch *Channel) NoteGap(t *slots.Track, from, to timeline.Slot, own slots.Own, why gaprule.Reason) {
	if why.Waits() {
		why = gaprule.Undecided // this store only joined its peers
	}
	cause := gapCause{own, why}
	ch.remember(t, from, to, cause)
	ch.Commits.Records = appendGaps(ch.Commits.Records, t, span.Map[gapRun]{{From: from, To: to, Val: gapRun{gapCause: cause}}})
}

func (ch *Channel) remember(t *slots.Track, from, to timeline.Slot, cause gapCause) {
	for len(ch.gaps) <= int(t.Index) {
		ch.gaps = append(ch.gaps, nil)
	}
	runs, run := &ch.gaps[t.Index], gapRun{cause, math.MaxInt64}
	earlier := (*runs)[:runs.Search(from)]
	if len(earlier) > 0 {
		before := earlier[len(earlier)-1]
		run.quiet = from - before.To
		if run.quiet == 0 && before.Val.gapCause == run.gapCause {
			from, run = before.From, before.Val
		}
	}
	runs.Set(from, to, run)
	if len(*runs) > maxGapRuns {
		i := leastApart(*runs)
		*runs = slices.Delete(*runs, i, i+1)
	}
}

// leastApart returns the run that is least likely to be where an incident starts, since incidents that lie close are joined.
func leastApart(runs span.Map[gapRun]) (least int) {
	for i := range runs {
		if runs[i].Val.quiet < runs[least].Val.quiet {
			least = i
		}
	}
	return least
}

// whyGap returns why this store gave up slot n on some track, or "".
func (ch *Channel) whyGap(n timeline.Slot) string {
	for _, runs := range ch.gaps {
		if run := runs.At(n); run != nil && !run.Val.why.Waits() {
			return run.Val.why.String()
		}
	}
	return ""
}

// FreedGaps returns what is remembered of slot n's gaps, once the ledger no longer has them.
func (ch *Channel) FreedGaps(n timeline.Slot) (all []FreedGap) {
	for track, runs := range ch.gaps {
		run := runs.At(n)
		if run == nil || n >= ch.LowWatermark.Below {
			continue
		}
		gap := FreedGap{Track: track, Own: ch.ownWord(run.Val.own, n)}
		if !run.Val.why.Waits() {
			gap.Why = run.Val.why.String()
		}
		all = append(all, gap)
	}
	return all
}
