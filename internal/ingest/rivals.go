package ingest

import "slices"

// An encoder that restarts within a slot, or a standby that takes over, may have the same init segment as the one
// before. Nothing in a run says whose it is, so one that follows a copy's last frame is taken on trust. That trust
// ends once the slot has been sent two versions of a frame. A run must then prove itself, by repeating frames of the copy.

// rivalry is what is known of another encoder's work on a copy's slot.
type rivalry struct {
	opener       Sender
	serial       uint64  // among the track's copies, from 1
	contradicted bool    // other bytes have come for its frames, so what follows may be that encoder's
	replaced     *Sender // if it has other bytes than an earlier copy, who opened that
}

// trusts reports whether a request that repeats none of the copy's frames may carry it on.
func (r *rivalry) trusts(from Sender) bool {
	return !r.contradicted && (r.replaced == nil || from == r.opener || from != *r.replaced && from.sameProgram(r.opener))
}

// trustsParked is the same for a run that has waited. It may be the earlier encoder's if it is older than the copy,
// whoever sent it, or if it came ahead of its turn on another connection.
func (r *rivalry) trustsParked(p *parked) bool {
	return !r.contradicted && (r.replaced == nil || p.from == r.opener && p.after >= r.serial)
}

// compareCopies notes which unfinished copies of a slot have turned out to be of different encoders.
func (t *Track) compareCopies() {
	for i, earlier := range t.unfinished {
		for _, later := range t.unfinished[i+1:] {
			both := min(earlier.filled, later.filled)
			if earlier.ref.Slot == later.ref.Slot && earlier.encoding.digest == later.encoding.digest && !slices.Equal(earlier.frames[:both], later.frames[:both]) {
				earlier.contradicted, later.replaced = true, &earlier.opener
			}
		}
	}
}
