package slots

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
)

// Media that is decided beside tracks of another provenance is published as a gap (outcome.Row.Published). This file keeps that rare.
// Once one track of a slot is decided, a site sets aside its own copies that do not go with it, as if they had gone bad.
// So it takes another site's copy, and waits for that as long as it would with none of its own.
//
// Invariant: what is published is of one provenance whatever happens here.

// OutOfStep reports whether this site's own copy in a range is set aside.
func (t *Track) OutOfStep(sp *Span) bool {
	r := &sp.Val
	if t.misfits(sp, r.ownValue) {
		return true
	}
	if r.ownValue.Provenance.IsZero() || t.Channel.goesWithDecided(sp.From, r.ownValue.Provenance) {
		return false
	}
	return !r.backed(r.ownValue, r.Me) && !r.holdsUnofferable()
}

// holdsUnofferable reports whether this site has fetched a loan that no site has offered, after spending its own offer.
// That copy holds off a gap and may never be chosen, so the site's own must stay in play.
func (r *Range) holdsUnofferable() bool {
	return r.Mine().Offered() && slices.ContainsFunc(r.copies[:], func(c Copy) bool {
		offers := func(record paxos.Record) bool { return record.Offer.Value == c.Value }
		return !c.IsGap() && c.Value != r.ownValue && !slices.ContainsFunc(r.Records[:], offers)
	})
}

// goesWithDecided reports whether some track of slot n is decided for media of provenance p, or none for that of another.
func (ch *Channel) goesWithDecided(n timeline.Slot, p outcome.Provenance) bool {
	others := false
	for _, t := range ch.Tracks {
		e := t.Decided(n)
		if e == nil || e.Val.IsGap() || e.Val.Provenance.IsZero() {
			continue
		}
		if e.Val.Provenance == p {
			return true
		}
		others = true
	}
	return !others
}

// WakeOtherTracks makes due the tracks of slot n that wait for news of this one, or whose own copies its outcome has set aside.
func (t *Track) WakeOtherTracks(n timeline.Slot) {
	ch := t.Channel
	for _, other := range ch.Tracks {
		sp := other.open.At(n)
		if other != t && sp != nil && (sp.Val.AwaitsTracks() || other.OutOfStep(sp)) {
			ch.makeDue(&sp.Val)
		}
	}
}

// Published returns a decided row as packagers are to have it.
func (ch *Channel) Published(row outcome.Row) outcome.Row { return row.Published(ch.Cfg.HasParts()) }

// PublishedAt returns the tracks of slot n's row in that form, or none until all are decided.
func (ch *Channel) PublishedAt(n timeline.Slot) []outcome.Choice {
	row, decided := ch.RowFrom(n, n+1)
	if !decided {
		return nil
	}
	return ch.Published(row).Tracks
}
