package ownership

import (
	"context"
	"maps"
	"slices"
	"time"

	"lockstep/internal/archive/blob"
)

// Revision rises with each writing of a note, but for one that confirms only some channels.
// It is 0 in one that is missing, or from a release that did not count.
type Revision uint64

// Overruling returns a revision that is above r, and above any that packagers can have counted up to. It is for an
// operator's word, which must stand even if the note that it replaces was damaged or came from a backup.
func (r Revision) Overruling(now time.Time) Revision {
	return max(r+1, Revision(max(now.UnixMilli(), 0)))
}

// Record is both of an archive's notes on how long it keeps things.
type Record struct {
	Own           Retention `json:"own"`
	OwnRevision   Revision  `json:"own_revision"`
	Channels      AllTerms  `json:"channels"`
	TermsRevision Revision  `json:"terms_revision"`

	Confirmed Confirmations `json:"confirmed,omitempty"`
}

// Record reads both notes.
func (c Claim) Record(ctx context.Context, r blob.Reader) (Record, error) {
	own, err := c.readRetention(ctx, r)
	if err != nil {
		return Record{}, err
	}
	terms, err := readTerms(ctx, r)
	return Record{own.Retention, own.Revision, terms.Channels, terms.Revision, terms.Confirmed}, err
}

// Then returns what is in force if an archive that was known to record r is found to record something else. A later
// revision replaces r's. Any other may be a backup's, so it can add to what is kept and never take away,
// but for a channel that an operator has confirmed since.
func (r Record) Then(found Record) Record {
	next := found
	if found.OwnRevision <= r.OwnRevision {
		next.Own, next.OwnRevision = r.Own.atLeast(found.Own), r.OwnRevision
	}
	if found.TermsRevision <= r.TermsRevision {
		next.Channels, next.TermsRevision = AllTerms{}, r.TermsRevision
		maps.Copy(next.Channels, r.Channels)
		for name, terms := range found.Channels {
			next.Channels[name] = r.Channels.Of(name, next.Own).atLeast(terms)
		}
	}
	return r.heed(found, next)
}

// Inherited returns what is in force if the archive that recorded r is followed by another, which records found. That may be
// an earlier one's snapshot, or have its backup copied in, so it keeps at least what r kept, unless an operator has confirmed
// otherwise since. Nothing tells which of the two is the later, so every notice starts again.
func (r Record) Inherited(found Record) Record {
	next := found
	next.OwnRevision, next.TermsRevision = max(found.OwnRevision, r.OwnRevision), max(found.TermsRevision, r.TermsRevision)
	if found.Confirmed[Everything] <= r.Confirmed[Everything] {
		next.Own, next.Channels = Retention{InForce: Longer(found.Own.InForce, r.Own.InForce)}, AllTerms{}
		for _, named := range []AllTerms{r.Channels, found.Channels} {
			for name := range named {
				next.Channels[name] = found.Channels.Of(name, found.Own).atLeast(r.Channels.Of(name, r.Own)).withoutNotices()
			}
		}
	}
	return r.heed(found, next)
}

// heed returns next with found's own terms for each channel that an operator has confirmed since r.
func (r Record) heed(found, next Record) Record {
	next.Channels, next.Confirmed = maps.Clone(next.Channels), r.Confirmed.with(found.Confirmed)
	for name, stamp := range found.Confirmed {
		if stamp <= r.Confirmed[name] {
			continue
		}
		if terms, named := found.Channels[name]; named {
			next.Channels[name] = terms
		} else {
			delete(next.Channels, name)
		}
	}
	return next
}

func (t Terms) withoutNotices() Terms {
	kept := Terms{Retention: Retention{InForce: t.InForce}}
	for _, h := range t.Holds {
		kept.Holds = append(kept.Holds, KeptHold{Hold: h.Hold})
	}
	return kept
}

// atLeast never takes the other's notice, which may have been cancelled and have run out since.
func (r Retention) atLeast(other Retention) Retention {
	if Longer(r.InForce, other.InForce) == r.InForce {
		return r
	}
	return Retention{InForce: other.InForce}
}

func (t Terms) atLeast(other Terms) Terms {
	holds := slices.Clone(t.Holds)
	for _, kept := range other.Holds {
		if !slices.ContainsFunc(t.Holds, func(h KeptHold) bool { return h.Equal(kept.Hold) }) {
			holds = append(holds, kept)
		}
	}
	return Terms{t.Retention.atLeast(other.Retention), holds}
}

// KeepMore reports whether the terms have a longer retention in force than others, or a hold that those lack.
func (t Terms) KeepMore(other Terms) bool {
	both := other.atLeast(t)
	return both.InForce != other.InForce || len(both.Holds) > len(other.Holds)
}
