package ingest

import "slices"

// An encoder that restarts within a slot, or a standby that takes over, may have the same init segment as the one
// before. Nothing in a run says whose it is, so one that follows a copy's last frame is taken on trust. That trust
// ends once the slot has been sent two versions of a frame. A run must then prove itself, by repeating frames of the copy.
//
// A copy that starts the slot again may still meet the earlier encoder's late requests. Its own are known by their
// connection, or by their fragments' numbers. Any other waits, and unopposed.go says for what.

// origin is the signs of whose a request's runs of one slot are.
type origin struct {
	from   Sender
	number uint64 // one more than the sequence number of their first fragment; 0 if that is not known
}

// countsOn reports whether o's number may have come after first's, in a slot of so many frames.
func (o origin) countsOn(first origin, frames int64) bool {
	return first.number <= o.number && o.number-first.number < uint64(frames)
}

// rivalry is what is known of another encoder's work on a copy's slot.
type rivalry struct {
	opener       origin
	serial       uint64   // among the track's copies, from 1
	contradicted bool     // other bytes have come for its frames, so what follows may be that encoder's
	replaced     []origin // who opened the earlier copies that have other bytes
	awaited      int64    // the first frame, by its decoding, that those encoders may still send
	leftBehind   bool     // its encoder has gone on to a later slot
}

// numbered reports whether a request's number shows it to be the opener's, or an earlier encoder's. Encoders
// disagree on what the numbers mean, so they show something only if they fit one of the two and not the other.
func (a *assembly) numbered(o origin) (ours, theirs bool) {
	unknown := func(o origin) bool { return o.number == 0 }
	if len(a.replaced) == 0 || unknown(o) || unknown(a.opener) || slices.ContainsFunc(a.replaced, unknown) {
		return false, false
	}
	ours = o.countsOn(a.opener, a.wanted) && o.from.sameProgram(a.opener.from)
	theirs = slices.ContainsFunc(a.replaced, func(first origin) bool { return o.countsOn(first, a.wanted) })
	return ours && !theirs, theirs && !o.countsOn(a.opener, a.wanted)
}

func (r *rivalry) isReplaced(from Sender) bool {
	return from != r.opener.from && slices.ContainsFunc(r.replaced, func(o origin) bool { return o.from == from })
}

// mayOwn reports whether nothing shows a request to be another encoder's.
func (a *assembly) mayOwn(o origin) bool {
	ours, theirs := a.numbered(o)
	return len(a.replaced) == 0 || ours || !theirs && !a.isReplaced(o.from) && o.from.sameProgram(a.opener.from)
}

// suspects reports whether a request that starts with this frame may be an earlier encoder's, come late.
func (a *assembly) suspects(o origin, first frame) bool {
	ours, _ := a.numbered(o)
	return len(a.replaced) > 0 && !ours && o.from != a.opener.from && first.decoded >= a.awaited
}

// trusts reports whether a request that repeats none of the copy's frames may carry it on, from this one.
func (a *assembly) trusts(o origin, first frame) bool {
	return !a.contradicted && a.mayOwn(o) && !a.suspects(o, first)
}

// trustsParked is the same for a run that has waited. It may be the earlier encoder's if it is older than the copy,
// whoever sent it, or if it came ahead of its turn on another connection.
func (a *assembly) trustsParked(p *parked) bool {
	ours, _ := a.numbered(p.origin)
	return !a.contradicted && (len(a.replaced) == 0 || ours || p.from == a.opener.from && p.after >= a.serial)
}

// hearEarly notes a run that is ahead of the copy. If it is in the earlier encoder's turn, that one's is no longer to come.
func (a *assembly) hearEarly(p *parked) {
	if a.suspects(p.origin, p.frames[0]) && p.frames[0].decoded == a.awaited {
		a.awaited = p.frames[len(p.frames)-1].decoded + 1
	}
}

// disowns reports whether a parked run is plainly the earlier encoder's, so that its other bytes say nothing against the copy.
func (a *assembly) disowns(p *parked) bool {
	_, theirs := a.numbered(p.origin)
	return theirs || p.after < a.serial && a.isReplaced(p.from)
}

// compareCopies notes which unfinished copies of a slot have turned out to be of different encoders.
func (t *Track) compareCopies() {
	for i, earlier := range t.unfinished {
		for _, later := range t.unfinished[i+1:] {
			both := min(earlier.filled, later.filled)
			if earlier.ref.Slot != later.ref.Slot || earlier.encoding.digest != later.encoding.digest || slices.Equal(earlier.frames[:both], later.frames[:both]) {
				continue
			}
			if earlier.contradicted = true; !slices.Contains(later.replaced, earlier.opener) {
				next := earlier.frames[earlier.filled-1].decoded + 1
				if len(later.replaced) == 0 || next < later.awaited {
					later.awaited = next
				}
				later.replaced = append(later.replaced, earlier.opener)
			}
		}
	}
}
