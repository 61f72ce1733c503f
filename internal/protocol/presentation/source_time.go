package presentation

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/outcome"
)

// reading is how far one site has found the source to be ahead of its host's clock. The zero reading is of a source on time.
type reading struct {
	number uint64 // rises with each of the site's readings
	ahead  time.Duration
}

// Ahead returns how far the source is ahead of the hosts' clocks. It is the median of the sites' readings, so no one site's
// input, clock or absence moves it. It says nothing unless the record is Corrected.
func (r *Record) Ahead() time.Duration {
	all := r.readings
	slices.SortFunc(all[:], func(a, b reading) int { return cmp.Compare(a.ahead, b.ahead) })
	return all[1].ahead
}

// NoteAhead takes a site's reading unless the last is within a tolerance of it, and reports whether that changed anything.
func (r *Record) NoteAhead(site outcome.Site, ahead, tolerance time.Duration) bool {
	last := &r.readings[site]
	if (ahead - last.ahead).Abs() <= tolerance {
		return false
	}
	*last = reading{last.number + 1, ahead}
	return true
}

// HasReading reports whether a site has ever found the source early or late.
func (r *Record) HasReading(site outcome.Site) bool { return r.readings[site].number > 0 }

func (r *Record) mergeReadings(others [outcome.Sites]reading) (changed bool) {
	for site, other := range others {
		if own := &r.readings[site]; cmp.Or(cmp.Compare(other.number, own.number), cmp.Compare(own.ahead, other.ahead)) > 0 {
			*own, changed = other, true
		}
	}
	return changed
}

func (r *Record) codeReadings(c *codec.Coder) {
	for site := range r.readings {
		codec.Uint(c, &r.readings[site].number)
		codec.Int(c, &r.readings[site].ahead)
	}
}
