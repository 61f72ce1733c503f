package retention

import (
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/fields"
	"lockstep/internal/protocol/holdings"
	"lockstep/internal/protocol/wire"
)

// The layouts here are a released format. A release that reads only the first fields keeps more than this one, and never less.

// maxListed bounds the lists in a record.
const maxListed = 1 << 20

func (ch *Recordings) save() {
	if !slices.Contains(ch.all.unsaved, ch) {
		ch.all.unsaved = append(ch.all.unsaved, ch)
	}
}

// takeUnsaved returns the channels whose records must be written before anything more is said or freed.
func (all *archives) takeUnsaved() []*Recordings {
	unsaved := all.unsaved
	all.unsaved = nil
	return unsaved
}

// hasRecord reports whether a snapshot needs the channel's record.
func (ch *Recordings) hasRecord() bool { return len(ch.reports)+len(ch.kept) > 0 }

// CodeMarks writes or reads the part that lies in the store's own record of the channel.
func (ch *Recordings) CodeMarks(c *codec.Coder) {
	codec.Slice(c, &ch.marks, maxListed, fields.Bookmark)
}

// record is Recordings as it is saved. Its reports all go by its terms.
type record struct {
	unproven   timeline.Slot
	reports    []report
	retentions []report // of each, only the region and basis.inForce

	hasKept bool // and the fields after it
	kept    Slots
	terms   wire.Terms
}

func (r *record) code(c *codec.Coder) {
	codec.Int(c, &r.unproven)
	c.Check(r.unproven >= 0, "a count of slots is negative")
	codec.Slice(c, &r.reports, maxListed, func(c *codec.Coder, r *report) {
		codec.Bytes(c, &r.Region)
		codec.Fixed(c, &r.Archive)
		codec.Int(c, &r.below)
	})
	if c.Later() {
		codec.Slice(c, &r.retentions, maxListed, func(c *codec.Coder, r *report) {
			codec.Bytes(c, &r.Region)
			codec.Int(c, &r.basis.inForce)
		})
	}
	if c.Later() {
		codec.Bool(c, new(true)) // tells an older release not to rely on those
	}
	if c.Later() {
		codec.Uint(c, new(uint64)) // that release's number of its cluster file
	}
	r.hasKept = c.Later()
	if r.hasKept {
		fields.Slots(c, &r.kept)
		r.terms.Code(c)
		for i := range r.reports {
			fields.Slots(c, &r.reports[i].Verified)
		}
	}
}

// write adds the channel's record.
func (ch *Recordings) write(c *codec.Coder, lowWatermark timeline.Slot) {
	saved := record{kept: ch.kept, terms: ch.reportedTerms()}
	if len(ch.kept) > 0 {
		saved.unproven = max(lowWatermark-ch.kept[0], 0)
	}
	for _, r := range ch.reports {
		if r.basis.inForce > 0 {
			saved.retentions = append(saved.retentions, *r)
		}
		counted := *r
		if r.Terms.Serial != 0 {
			counted.Verified = holdings.HeldBy(holdings.DutyOf(saved.terms, r.Region), []holdings.Report{r.Report})
		}
		if r.Archive != 0 {
			saved.reports = append(saved.reports, counted)
		}
	}
	saved.code(c)
}

// Read takes the channel's record in place of any earlier one.
func (ch *Recordings) Read(c *codec.Coder) {
	var saved record
	saved.code(c)
	ch.reports, ch.kept, ch.unproven, ch.hasKept = nil, saved.kept, saved.unproven, saved.hasKept
	for _, r := range saved.reports {
		r.Terms = saved.terms
		if !saved.hasKept {
			r.Verified = below(r.below)
		}
		*ch.reportOf(r.Region) = r
	}
	for _, r := range saved.retentions {
		ch.reportOf(r.Region).basis.inForce = r.basis.inForce
	}
}

// LedgerFrom returns the slot below which a disk that is being read has no outcome worth keeping.
func (ch *Recordings) LedgerFrom(lowWatermark timeline.Slot) timeline.Slot {
	return lowWatermark - ch.unproven
}

// loaded ends the reading of a disk, and returns the slots whose outcomes had gone. undecided is the spans
// below the low watermark that have a copy and no outcome, which an older release did not list.
func (ch *Recordings) loaded(lowWatermark timeline.Slot, undecided Slots) (expired Slots) {
	if !ch.hasKept {
		ch.kept = undecided.Union(span.Range(max(ch.LedgerFrom(lowWatermark), 0), lowWatermark))
	}
	ch.kept = ch.kept.Intersect(below(lowWatermark))
	return below(lowWatermark).Minus(ch.kept)
}
