package ingest

import (
	"slices"

	"lockstep/internal/outcome"
)

// An encoder that restarts within a slot, or a standby that takes over, may have the same init segment as the one
// before. If they name no run, or the same one, nothing in a chunk says whose it is.
// So one that follows a copy's last frame is taken on trust. That trust
// ends once the slot has been sent two versions of a frame. A chunk must then prove itself, by repeating frames of the copy.

// rivalry is what is known of another encoder's work on a copy's slot.
type rivalry struct {
	opener       Sender
	serial       uint64  // among the track's copies, from 1
	contradicted bool    // other bytes have come for its frames, so what follows may be that encoder's
	replaced     *Sender // if it has other bytes than an earlier copy, who opened that
	awaited      int64   // and then the frame, by its decoding, with which that one's encoder would go on

	writer string // the connection that brought its last frames
	// Another request, or another connection, has carried it on elsewhere than at a sync sample.
	crossesRequests, crossesConnections bool
	unproven                            bool // such a connection repeated none of its frames
}

// noteJoin hears of a chunk with which another request carries the copy on, and whose first frame has that index.
func (a *assembly) noteJoin(r *chunk, index int, from Sender) {
	firstNew := a.filled - index
	if firstNew >= len(r.frames) {
		return
	}
	if !r.frames[firstNew].sync {
		a.unproven = a.unproven || firstNew == 0 && from.Connection != a.writer
		a.crossesRequests = true
		a.crossesConnections = a.crossesConnections || from.Connection != a.writer
	}
	a.writer = from.Connection
}

// joinFlaws returns the flaw of a copy that was joined on trust. A run's name shows that its requests are one encoder's,
// and so does a connection. Neither does once the slot has been sent two versions of a frame, as through a proxy.
func (a *assembly) joinFlaws() outcome.Flaws {
	if a.crossesConnections && a.run == "" || a.crossesRequests && a.hasRival() {
		return outcome.UnprovenJoin
	}
	return 0
}

func (r *rivalry) hasRival() bool { return r.contradicted || r.replaced != nil }

// mayBeMixed reports whether two encoders have sent the slot, and nothing shows that all of the copy is from one.
// It may then not decode, and a gap is better.
func (r *rivalry) mayBeMixed() bool { return r.unproven && r.hasRival() }

// trusts reports whether a request that repeats none of the copy's frames may carry it on.
func (r *rivalry) trusts(from Sender) bool {
	return !r.contradicted && (r.replaced == nil || from == r.opener || from != *r.replaced && from.sameProgram(r.opener))
}

// trustsParked is the same for a chunk that has waited. It may be the earlier encoder's if it is older than the copy,
// whoever sent it, or if it came ahead of its turn on another connection.
func (r *rivalry) trustsParked(p *parked) bool {
	return !r.contradicted && (r.replaced == nil || p.from == r.opener && p.after >= r.serial)
}

// suspects reports whether a request that starts with this frame may be the earlier encoder's last, come late. It must
// not finish the copy: until then the new encoder's own frames can contradict it, and afterwards they cannot.
func (r *rivalry) suspects(from Sender, first frame) bool {
	return r.replaced != nil && from != r.opener && first.decoded == r.awaited
}

// hearEarly notes a chunk that is ahead of the copy. If it is in the earlier encoder's turn, that one's is no longer to come.
func (r *rivalry) hearEarly(p *parked) {
	if r.suspects(p.from, p.frames[0]) {
		r.awaited = p.frames[len(p.frames)-1].decoded + 1
	}
}

// disowns reports whether a parked chunk is plainly the earlier encoder's, so that its other bytes say nothing against the copy.
func (r *rivalry) disowns(p *parked) bool {
	return r.replaced != nil && p.after < r.serial && p.from == *r.replaced && p.from != r.opener
}

// rivals reports whether two copies have other bytes for the same frames, under the same run and encoding.
func (a *assembly) rivals(other *assembly) bool {
	both := min(a.filled, other.filled)
	return a.ref.Slot == other.ref.Slot && a.run == other.run && a.encoding.digest == other.encoding.digest && !slices.Equal(a.frames[:both], other.frames[:both])
}

// compareCopies notes which unfinished copies of a slot have turned out to be of different encoders.
func (t *Track) compareCopies() {
	for i, earlier := range t.unfinished {
		for _, later := range t.unfinished[i+1:] {
			if earlier.rivals(later) {
				earlier.contradicted, later.replaced = true, &earlier.opener
				later.awaited = max(later.awaited, earlier.frames[earlier.filled-1].decoded+1)
			}
		}
	}
}
