package outcome

import "unique"

// Names is what an outcome, from version 3 on, names by digest, beside its media. Both are kept, fetched and archived
// as init segments of the outcome's track are. The zero Names names nothing, and equal Names share their memory.
type Names struct{ digests unique.Handle[named] }

type named struct{ gapInit, record Digest }

// NamesOf returns the Names with those digests, either of which may be zero.
func NamesOf(gapInit, record Digest) Names {
	if gapInit.IsZero() && record.IsZero() {
		return Names{}
	}
	return Names{unique.Make(named{gapInit, record})}
}

// IsZero reports whether n names nothing.
func (n Names) IsZero() bool { return n == Names{} }

func (n Names) value() named {
	if n.IsZero() {
		return named{}
	}
	return n.digests.Value()
}

// GapInit returns the init segment that a gap names: that of its track's format. A slate in its place is made like it.
func (n Names) GapInit() Digest { return n.value().gapInit }

// Record returns the presentation record that the outcome of a lead track names. See package presentation.
func (n Names) Record() Digest { return n.value().record }

// Each yields the digests that are not zero.
func (n Names) Each(yield func(Digest) bool) {
	v := n.value()
	for _, d := range [...]Digest{v.gapInit, v.record} {
		if !d.IsZero() && !yield(d) {
			return
		}
	}
}

// Needs yields all that must be at hand to list an outcome: its media's init segment, and its Names.
func (c Choice) Needs(yield func(Digest) bool) {
	if !c.NamesInit() || yield(c.Init) {
		c.Names.Each(yield)
	}
}

// Record returns the presentation record of the row's slots, or the zero Digest if they have none.
func (r Row) Record() Digest { return r.RecordName().Digest }

// RecordName returns the name of that record among Inits.
func (r Row) RecordName() InitName {
	for i := range r.Tracks {
		if record := r.Tracks[i].Names.Record(); !record.IsZero() {
			return InitName{i, record}
		}
	}
	return InitName{}
}
