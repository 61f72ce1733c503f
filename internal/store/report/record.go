package report

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/base/span"
	"lockstep/internal/store/slots"
)

// GapsRecord is the kind of record that has the causes of some of a track's gaps. The number is a released format.
const GapsRecord uint8 = 57

// AppendSnapshot adds a GapsRecord to b for each track that has had gaps.
func (ch *Channel) AppendSnapshot(b []byte) []byte {
	for i, runs := range ch.gaps[:min(len(ch.gaps), len(ch.Tracks))] {
		if len(runs) > 0 {
			b = appendGaps(b, ch.Tracks[i], runs)
		}
	}
	return b
}

// Replay reads a track's GapsRecord.
func (ch *Channel) Replay(t *slots.Track, c *codec.Coder) {
	var runs span.Map[gapRun]
	if codeGaps(c, &runs); c.Err() != nil {
		return
	}
	for _, run := range runs {
		ch.remember(t, run.From, run.To, run.Val.gapCause)
	}
}

func appendGaps(b []byte, t *slots.Track, runs span.Map[gapRun]) []byte {
	return t.AppendRecord(b, GapsRecord, func(c *codec.Coder) { codeGaps(c, &runs) })
}

func codeGaps(c *codec.Coder, runs *span.Map[gapRun]) {
	codec.Slice(c, runs, maxGapRuns, func(c *codec.Coder, run *span.Span[gapRun]) {
		codec.Int(c, &run.From)
		codec.Int(c, &run.To)
		codec.Uint(c, &run.Val.own)
		run.Val.why.Code(c)
		c.Check(run.From < run.To && run.Val.own <= slots.OwnChosen, "a gap's cause is out of range")
	})
}
