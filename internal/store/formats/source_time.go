package formats

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/policy"
)

// lastReading is when the store last compared the source's time with its record.
type lastReading struct {
	at           time.Duration // running time
	ahead        time.Duration
	decidedBelow timeline.Slot
}

// NoteAhead puts into the record how far the source is ahead of this host's clock, so that packagers learn it with the slots
// and need no control log. It does so at most once a segment.
//
// The peers get the record at once, since offers that name different ones cost a ballot. They get it again until an outcome
// names it, since a slow site only ever repeats the others' offers.
func (ch *Channel) NoteAhead(ahead time.Duration) {
	last, record := ch.presenting.lastReading, &ch.presenting.record
	if ch.Clock.RanSince(last.at) < ch.Segment {
		return
	}
	n := max(ch.AiredBelow(), ch.Cfg.First)
	ch.presenting.lastReading = lastReading{ch.Clock.Running(), ahead, n}
	tolerance := policy.SteadyReading
	if ch.Clock.Saturated || (ahead-last.ahead).Abs() > policy.ReadingJitter {
		tolerance = policy.MovingReading
	}
	switch {
	case n >= ch.Cfg.End || ch.awaitsRecord(n):
		return
	case record.NoteAhead(ch.Site, ahead, tolerance):
		ch.RecordDigest = outcome.Digest{}
	case !record.HasReading(ch.Site) || n == last.decidedBelow || ch.RecordDigest == ch.lead().inits.lastNames.Record():
		return
	}
	digest := ch.saveRecord(n, n+1)
	for _, p := range ch.MembershipAt(n).Peers {
		ch.lead().SendInit(p, digest)
	}
}
